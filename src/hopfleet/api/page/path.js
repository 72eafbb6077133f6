// A path, one row for each hop. Branches part and meet between rows, because a map's path says
// which addresses lie at a hop and not which of them lead to which at the next.

import { about, complaint, fold } from "./api.js";
import { bar, elastic, html, note, remark, svg } from "./dom.js";
import { milliseconds, plural } from "./format.js";
import { drawHistory } from "./history.js";
import { asLink, pathLink, routerLink, toRouter } from "./place.js";
import { BASES, endingOf, SCOPES } from "./words.js";

// Across a row, in percent.
const SPINE = 10;
const LANE = 16;

const MEANINGS = {
  measured: "answered this vantage toward this prefix",
  inferred: "from other results of this round",
  silent: "never answered this vantage toward this prefix",
  "silent, inferred": "never answered other probes of this round",
  unknown: "not probed, or no answer that settles it",
};

const classOf = (word) => word.replace(",", "");

/** A target that this map lacks has a history all the same. */
export const drawPath = ({ manifest, vantage, target }, route) => [
  route instanceof Error ? complaint(route) : drawRoute(route),
  fold(
    "path.history",
    "When did it change?",
    (signal) => about(manifest)("path/history", { vantage, target }, signal),
    drawHistory,
  ),
];

function drawRoute(route) {
  const slowest = Math.max(...route.hops.map((hop) => hop.rtt_ms ?? 0));
  const stopsShort = route.borrowed && route.hops.at(-1)?.evidence === "unknown";
  const mood = route.status === "traced" && !stopsShort ? "" : "warn";
  return [
    html(
      "ol",
      { class: "hops" },
      end("start", html("b", {}, route.vantage), remark(route.vantage_label)),
      route.hops.map((hop) => row(hop, slowest, hop.hop === route.slowest_hop)),
      end(
        "finish",
        html("b", { class: "address" }, route.prefix),
        route.asn && html("small", {}, `AS${route.asn}`),
        remark(route.label),
        html("span", { class: `chip ${mood}` }, `${route.status}: `, endingOf(route)),
        route.basis && html("small", {}, `basis: ${route.basis} (${BASES[route.basis]})`),
      ),
    ),
    html("div", { class: "legend" }, Object.keys(MEANINGS).map(key), key("likely")),
    route.as_path.length > 0 && html("p", { class: "note as-path" }, "AS path:", route.as_path.map((asn) => [" ", asLink(asn)])),
    route.candidates?.length > 0 &&
      note(`The last hop may be ${route.candidates.join(" or ")}.`),
    route.hops.some((hop) => hop.support?.scope === "other_trees") &&
      note("A hop in amber has an address that was seen only toward prefixes that are routed otherwise."),
    route.like && note("Inferred hops rest on traces toward ", pathLink(route.like), "."),
  ];
}

function row(hop, slowest, addsMost) {
  const reasons = [...hop.because, ...hop.unanswered].map((r) => `\n${r.vantage} → ${r.prefix}, hop ${r.hop}`);
  const word = hop.evidence === "silent" && !hop.met ? "silent, inferred" : hop.evidence;
  const support = hop.support && `${plural(hop.support.flows, "flow")} to ${SCOPES[hop.support.scope]}`;
  const doubt = word === "silent, inferred" && !hop.placed && "at a distance not measured";
  const added = hop.delay_ms !== null && `: ${milliseconds(hop.delay_ms)} one way`;
  const mark = addsMost && html("span", { class: "chip warn" }, "slowest link", added);
  const title = [MEANINGS[word], support].filter(Boolean).join(": ") + reasons.join("");
  return html(
    "li",
    { class: hop.evidence },
    html("span", { class: "number" }, hop.hop),
    branches(hop, classOf(word)),
    html("div", { class: "who even" }, hop.interfaces.map((each, n) => who(each, !n && mark)), doubt && html("small", {}, doubt)),
    html("span", { class: `evidence ${hop.support?.scope ?? ""}`, title }, word),
    hop.rtt_ms !== null && [
      bar(hop.rtt_ms / slowest),
      html("span", { class: "number time" }, milliseconds(hop.rtt_ms)),
    ],
  );
}

const who = ({ address, name, asn, router_asn: owner, label }, mark) =>
  html(
    "div",
    {},
    routerLink(address),
    name && html("b", {}, name),
    remark(label),
    owner && html("small", { title: asn && asn !== owner ? `The address is AS${asn}'s.` : "" }, `AS${owner}`),
    mark,
  );

function branches({ addresses, likely }, kind) {
  const own = addresses.length ? addresses : [null];
  const lane = Math.min(LANE, (100 - 2 * SPINE) / (own.length + likely.length - 1));
  const places = [
    ...own.map((address, n) => ({ address, kind, y: (100 * (n + 0.5)) / own.length })),
    ...likely.map((address) => ({ address, kind: "likely", y: 50 })),
  ]
    .map((place, n) => ({ ...place, x: SPINE + lane * n }))
    .reverse(); // so that the path's own flow is drawn on top
  const bend = 50 / own.length;
  const through = (x) =>
    `M${SPINE} 0C${SPINE} ${bend / 2} ${x} ${bend / 2} ${x} ${bend}V${100 - bend}` +
    `C${x} ${100 - bend / 2} ${SPINE} ${100 - bend / 2} ${SPINE} 100`;
  return elastic(
    places.map(({ x, kind }) => svg("path", { class: `edge ${kind}`, d: through(x) })),
    places.map(({ address, kind, x, y }) =>
      address
        ? svg("a", toRouter(address), svg("title", {}, address), node(kind, x, y))
        : node(kind, x, y),
    ),
    { role: "img", "aria-label": plural(own.length, "branch", "branches") },
  );
}

const node = (kind, x, y) =>
  svg("circle", { class: `node ${kind}`, cx: `${x}%`, cy: `${y}%`, r: kind === "likely" ? 3 : 5 });

const end = (side, ...content) =>
  html(
    "li",
    { class: "end" },
    html("span"),
    elastic(
      svg("path", { class: `edge ${side}`, d: `M${SPINE} 50V${side === "start" ? 100 : 0}` }),
      svg("rect", { x: `${SPINE}%`, y: "50%", width: 12, height: 12, rx: 3 }),
    ),
    html("div", { class: "who even" }, html("div", {}, content)),
  );

const key = (kind) =>
  html(
    "span",
    { title: MEANINGS[kind] ?? "another branch of the balancer, seen toward other prefixes" },
    svg("svg", { width: 14, height: 14 }, node(classOf(kind), 50, 50)),
    kind === "likely" ? "likely branch" : kind,
  );
