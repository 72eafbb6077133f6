// The hottest routers against their budgets: over time, and now. And all routers' load in a map.

import { about } from "./api.js";
import { bar, html, note, stat, svg, table } from "./dom.js";
import { clock, count, duration, percent } from "./format.js";
import { paged } from "./lists.js";
import { routerLink } from "./place.js";
import { DROPPING } from "./words.js";

const HEIGHT = 220;
const MARGIN = { left: 40, right: 8, top: 16, bottom: 22 };
const MAX_ROWS = 7;

export function drawChart(status, { times, routers }, width) {
  if (times.length < 2) return note("The chart starts with the next samples of a round.");
  const shares = routers.map(({ replies_per_s: loads, rate }) =>
    loads.map((load) => (load === null ? null : load / rate)),
  );
  const top = Math.max(1, ...shares.flat());
  const [first, last] = [times[0], times.at(-1)];
  const right = width - MARGIN.right;
  const x = (time) => MARGIN.left + ((right - MARGIN.left) * (time - first)) / (last - first || 1);
  const y = (share) => MARGIN.top + (HEIGHT - MARGIN.top - MARGIN.bottom) * (1 - share / top);
  const label = (text, x, y, anchor) => svg("text", { x, y, "text-anchor": anchor }, text);
  const rule = (share, kind, text) =>
    svg(
      "g",
      { class: kind },
      svg("line", { x1: MARGIN.left, x2: right, y1: y(share), y2: y(share) }),
      text ? label(text, right, y(share) - 4, "end") : label(percent(share), 34, y(share) + 4, "end"),
    );
  const line = (values) =>
    values
      .map((share, n) => {
        if (share === null) return "";
        return `${n && values[n - 1] !== null ? "L" : "M"}${x(times[n])} ${y(share)}`;
      })
      .join("");
  return svg(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": "Routers' load over the round" },
    [0, 0.25, 0.5, 0.75, 1].map((share) => rule(share, "grid")),
    rule(1, "budget", "budget"),
    status.share < 1 && rule(status.share, "share", "the fleet's share"),
    label(clock(first), MARGIN.left, HEIGHT - 4, "start"),
    label(clock((first + last) / 2), (MARGIN.left + right) / 2, HEIGHT - 4, "middle"),
    label(clock(last), right, HEIGHT - 4, "end"),
    shares.map((values, n) => {
      const title = svg("title", {}, routers[n].name ?? routers[n].identity);
      return svg("path", { class: `series s${n}`, d: line(values) }, title);
    }),
  );
}

const marks = ({ dropping, overrun }) => [
  dropping && [" ", html("span", { class: "chip bad" }, "drops replies")],
  overrun && [" ", html("span", { class: "chip bad" }, "overrun")],
];

const answered = (replies, asked) =>
  html("span", { title: `${count(replies)} of ${count(asked)}` }, asked ? percent(replies / asked) : "");

const peak = ({ peak_per_s: most, rate }) => [most ?? "?", rate && ` / ${rate}`];

export function drawLoads({ manifest }, all) {
  if (!all) return note("This map has no counts.");
  const row = (load) => [[routerLink(load.router), marks(load)], count(load.asked), count(load.answered), peak(load)];
  async function load(page, signal) {
    const { count: total, routers } = await about(manifest)("loads", page, signal);
    return { total, rows: routers.map(row) };
  }
  return [
    html(
      "div",
      { class: "stats" },
      stat(count(all.asked), "asked"),
      stat(percent(all.answered / all.asked), "answered"),
      stat(count(all.dropping), "routers drop"),
      stat(count(all.overrun), "were overrun"),
    ),
    paged("loads", { headings: ["Router", ">asked", ">answered", ">peak / budget"], filter: "a router", load }),
    note("A silence counts only where the router answered another probe of its flow, so it may have dropped more."),
  ];
}

export function drawHottest({ round, version, map_loads: loads }, history) {
  const charted = history.routers.map((router) => router.identity);
  const label = ({ identity, name }) => [
    html("i", { class: `swatch s${charted.indexOf(identity)}` }),
    routerLink(identity, name ?? identity),
  ];
  if (!round) {
    // The chart's routers, as its legend. Those of the map that are in trouble come first.
    const mapped = (load) => [[routerLink(load.router), marks(load)], peak(load), answered(load.answered, load.asked)];
    const drawn = history.routers.map((router) => [
      label(router),
      `${count(Math.max(...router.replies_per_s))} / ${router.rate}`,
      answered(router.answered, router.asked),
    ]);
    const rows = [...loads.filter((load) => load.dropping || load.overrun || !drawn.length).slice(0, MAX_ROWS).map(mapped), ...drawn];
    return rows.length > 0 && table([`In round ${history.round ?? version}`, ">peak / budget", ">answered"], rows);
  }
  const drops = ({ replies, missed }) => missed >= DROPPING.least && missed > DROPPING.share * (replies + missed);
  const first = [...round.hottest].sort((a, b) => drops(b) - drops(a));
  const rows = first.slice(0, MAX_ROWS).map((load) => [
    html(
      "span",
      { title: `${load.interfaces} interfaces, known for ${duration(load.known_s)}` },
      label(load),
      load.backed_off && [" ", html("span", { class: "chip warn" }, "backed off")],
      marks({ dropping: drops(load) }),
    ),
    bar(load.replies_per_s / load.rate),
    `${count(load.replies_per_s)} / ${load.rate}`,
    answered(load.replies, load.replies + load.missed),
    count(load.waiting),
  ]);
  return table(["Now", "", ">load", ">answered", ">deferred"], rows);
}
