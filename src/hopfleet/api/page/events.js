// Changes of the network: a timeline, a list, and a warning beside whatever one has touched.

import { get } from "./api.js";
import { html, note, remark, svg, table } from "./dom.js";
import { clock, count, duration, milliseconds, moment, plural } from "./format.js";
import { among, paged } from "./lists.js";
import { asLink, leadsTo, pathLink, routerLink } from "./place.js";

const USUAL_LANES = 8;
const MAX_LANES = 200;
const LANE = 22; // pixels
const MAX_WARNINGS = 5;

/** All that the fleet keeps, oldest first. It is replaced whenever it changes. */
export let events = [];

/** Says whether a monitor is at work, and from which vantages it cannot watch. */
export async function followEvents(signal) {
  for (;;) {
    // The last is asked for again: another fleet, or one put back to a backup, has the same ids.
    const last = events.at(-1);
    const page = await get("events", { after: last ? last.id - 1 : 0 }, signal);
    const news = page.events.slice(last ? 1 : 0);
    if (last && JSON.stringify(page.events[0]) !== JSON.stringify(last)) events = [];
    else if (news.length) events = [...events.filter(({ id }) => id >= page.oldest), ...news];
    else return page;
  }
}

export function drawMonitoring({ monitoring, unwatched = {}, maintenance = [] }) {
  const blind = Object.entries(unwatched).map(([vantage, why]) => `${vantage} (${why})`);
  return [
    html("span", { class: monitoring ? "chip good" : "chip" }, monitoring ? "monitoring" : "not monitoring"),
    monitoring && blind.length > 0 && [" ", html("span", { class: "chip warn", title: blind.join(", ") }, `but not from ${plural(blind.length, "vantage")}`)],
    maintenance.map(({ routers, links, since, until, note: why, by }) => {
      const subject = [...routers, ...links.map((ends) => ends.join(" <> "))].join(", ");
      const title = [why, `from ${moment(since)}`, `by ${by}`].filter(Boolean).join(", ");
      return [" ", html("span", { class: "chip", title }, `maintenance of ${subject} until ${moment(until)}`)];
    }),
  ];
}

const isFailure = ({ kind, state }) => ["link_down", "router_down", "unreachable"].includes(kind) || state === "lossy";
const mood = (event) => (isFailure(event) && !event.planned ? "bad" : event.state ? "warn" : "good");
const label = ({ kind, state }) => (kind === "loss" && !state ? "loss ended" : kind.replace("_", " "));
const chip = (event) => html("a", { class: `chip ${mood(event)}`, ...leadsTo({ event: event.id }) }, label(event));

const named = ({ routers = {} }, address) => routerLink(address, routers[address] ?? address);
const labelOf = ({ labels = {} }, key) => Object.hasOwn(labels, key) && remark(labels[key]);

/** Only the far interface lies on the link. */
const wire = (event, { near, far }) => [named(event, near), " → ", named(event, far), labelOf(event, far)];

/** An older event names only one link. */
const linksOf = ({ links = [], near, far }) => (links.length ? links : [{ near, far }]);

function where(event) {
  const { router, near, far, asn, prefix, vantage, rtt_before_ms: before, rtt_after_ms: after, loss, flapping, may_be_idle: idle } = event;
  const parts = [
    router && [routerLink(router), html("small", {}, " and its links")],
    prefix ? [pathLink(prefix, vantage ? { vantage } : {}), labelOf(event, prefix)] : asn && [asLink(asn), labelOf(event, `AS${asn}`)],
    vantage && [`from ${vantage}`, labelOf(event, vantage)],
    near && !router && [(prefix || asn) && "at ", named(event, near)],
    far && !router && ["→ ", named(event, far), labelOf(event, far)],
    before !== null && after !== null && `${milliseconds(before)} to ${milliseconds(after)}`,
    loss > 0 && `loses ${Math.round(100 * loss)}%`,
    event.planned && html("span", { class: "chip" }, "planned"),
    event.overdue && html("span", { class: "chip bad" }, "its maintenance is over"),
    flapping && html("span", { class: "chip warn" }, "flapping"),
    idle && html("span", { class: "chip warn" }, "or only idle"),
  ];
  return parts.filter(Boolean).map((part) => [part, " "]);
}

/** The subjects that get a lane: all that are still not as before, failures first, and then the latest. */
function lanesOf(all) {
  const latest = [...Map.groupBy(all, ({ subject }) => subject).values()].sort((a, b) => b.at(-1).id - a.at(-1).id);
  const [bad, warn, good] = ["bad", "warn", "good"].map((each) => latest.filter((its) => mood(its.at(-1)) === each));
  const lanes = [...bad, ...warn, ...good].slice(0, Math.min(MAX_LANES, Math.max(USUAL_LANES, bad.length + warn.length)));
  return { lanes, failures: bad.length, changes: warn.length, hidden: latest.length - lanes.length };
}

/** Each lane has a bar for as long as its subject was not as before. */
export function drawTimeline(now) {
  if (!events.length) return null;
  const { lanes, failures, changes, hidden } = lanesOf(events);
  const last = Math.max(now, events.at(-1).confirmed);
  const first = Math.min(last - 60, ...lanes.map(([event]) => event.last_normal || event.first_seen));
  const x = (time) => `${1 + (98 * (time - first)) / (last - first)}%`;
  function lane(its) {
    const y = LANE / 2;
    const line = (kind, from, to) => svg("line", { class: kind, x1: x(from), x2: x(to), y1: y, y2: y });
    const mark = (event) =>
      svg(
        "a",
        leadsTo({ event: event.id }),
        svg("title", {}, `${clock(event.first_seen)}, ${label(event)}: ${event.subject}`),
        svg("circle", { class: mood(event), cx: x(event.first_seen), cy: y, r: 5.5 }),
      );
    const lasted = (event, n) => event.state && line(`lasted ${mood(event)}`, event.first_seen, its[n + 1]?.first_seen ?? last);
    return [
      html("div", { class: "subject", title: its[0].subject }, chip(its.at(-1)), " ", where(its.at(-1))),
      svg("svg", { width: "100%", height: LANE }, line("lane", first, last), its.map(lasted), its.map(mark)),
    ];
  }
  const open = `Open: ${plural(failures, "failure")}, ${plural(changes, "other change")}.`;
  return [
    html("div", { class: "lanes", role: "group", "aria-label": "Timeline" }, lanes.map(lane)),
    html(
      "div",
      { class: "lanes" },
      html("small", {}, open, hidden > 0 && ` ${plural(hidden, "more subject is", "more subjects are")} only in the list.`),
      html("small", { class: "axis" }, [first, last].map((time) => html("span", {}, moment(time)))),
    ),
  ];
}

const wordsOf = (event) => [
  ...linksOf(event).flatMap(Object.values).map((address) => event.routers?.[address]),
  ...(event.asns ?? []).map((asn) => `AS${asn}`),
  ...Object.values(event.labels ?? {}),
];

export function drawEvents() {
  if (!events.length) return note("None so far.");
  return paged("events", {
    headings: [">id", "First seen", "What", "Where", ">paths"],
    load: among(
      [...events].reverse(),
      (each) => [label(each), each.router, ...linksOf(each).flatMap(Object.values), each.prefix, each.vantage, each.asn && `AS${each.asn}`, ...wordsOf(each)],
      (each) => [each.id, moment(each.first_seen), chip(each), where(each), count(each.paths)],
    ),
  });
}

export function drawEvent(id) {
  const event = events.find((each) => each.id === Number(id));
  if (!event) return id && note(`Event ${id} is not kept here.`);
  const { example, last_normal: normal, first_seen: seen, confirmed } = event;
  return [
    html("h3", {}, `Event ${event.id}`, chip(event), html("span", {}, where(event))),
    note(
      `Normal at ${clock(normal)}, changed at ${clock(seen)}, confirmed ${duration(confirmed - seen)} later. `,
      `It touches ${plural(event.paths, "path")} of map ${event.map}, `,
      `from ${plural(event.vantages, "vantage")} to ${plural(event.prefixes, "prefix", "prefixes")}.`,
    ),
    event.kind === "link_unused" && note("Its traffic has left it, but it was shown to work."),
    event.loss > 0 && note("The loss begins at this link and goes on at the hops past it, so it is no router's limit on replies."),
    event.links?.length > 1 && note("Its links:", event.links.map((each) => html("div", {}, wire(event, each)))),
    event.alternatives?.length > 0 && note("Or else, by the same packets:", event.alternatives.map((each) => html("div", {}, wire(event, each)))),
    example && drawExample(event, example),
  ];
}

function drawExample(event, { vantage, prefix, before, after }) {
  const cell = (hops, n, others, kind) =>
    hops[n] ? html("span", { class: others.includes(hops[n]) ? "" : `chip ${kind}` }, named(event, hops[n])) : n < hops.length && (hops === after ? "*" : "?");
  const rows = Array.from({ length: Math.max(before.length, after.length) }, (_, n) => [
    n + 1,
    cell(before, n, after, "bad"),
    cell(after, n, before[n] ? before : after, "warn"), // beside an unknown hop, none is new
  ]);
  return [note(`Measured from ${vantage} to `, pathLink(prefix, { vantage })), table([">hop", "Before", "After"], rows)];
}

export const drawWarning = (touching, what, isSure) =>
  (touching.length > 0 || !isSure) &&
  html(
    "div",
    { class: "touched", role: "status" },
    touching.length > 0 && `${plural(touching.length, "event has", "events have")} touched this ${what} since it was mapped. `,
    !isSure && `The fleet cannot tell just now whether ${touching.length ? "more have" : `events have touched this ${what}`}.`,
    touching.slice(-MAX_WARNINGS).map((each) => html("div", {}, clock(each.first_seen), " ", chip(each), " ", where(each))),
  );

/** An event names a router by the address at which its own flows entered that. */
export function touchingRouter(manifest, { interfaces, aliases }) {
  const own = new Set([...interfaces.map(({ address }) => address), ...aliases]);
  const isHere = ({ near, far }) => own.has(near) || own.has(far);
  return events.filter((event) => event.confirmed >= manifest.started && linksOf(event).some(isHere));
}
