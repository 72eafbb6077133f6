// A path, one row for each hop. Branches part and meet between rows, because a map's path says
// which addresses lie at a hop and not which of them lead to which at the next.

import { bar, html, note, svg } from "./dom.js";
import { plural } from "./format.js";
import { leadsTo, pathLink, routerLink } from "./place.js";

const LINE = 22; // pixels, as in the style sheet
const PAD = 7;
const SPINE = 10;
const WIDTH = 96;
const LANE = 16;

const MEANINGS = {
  measured: "answered this vantage toward this prefix",
  inferred: "from other results of this round",
  silent: "probed again and again, and never answered",
  unknown: "not probed",
};

export function drawPath(_, route) {
  const slowest = Math.max(...route.hops.map((hop) => hop.rtt_ms ?? 0));
  const mood = route.status === "traced" ? "" : "warn";
  return [
    html(
      "ol",
      { class: "hops" },
      end("start", html("b", {}, route.vantage)),
      route.hops.map((hop) => row(hop, slowest)),
      end(
        "finish",
        html("b", { class: "address" }, route.prefix),
        route.asn && html("small", {}, `AS${route.asn}`),
        html("span", { class: `chip ${mood}` }, `${route.status}: ${route.ending}`),
      ),
    ),
    html("div", { class: "legend" }, Object.keys(MEANINGS).map(key), key("likely")),
    route.like && note("Inferred hops rest on traces toward ", pathLink(route.like), "."),
  ];
}

function row(hop, slowest) {
  const reasons = hop.because.map((r) => `\n${r.vantage} → ${r.prefix}, hop ${r.hop}`);
  const title = MEANINGS[hop.evidence] + reasons.join("");
  return html(
    "li",
    { class: hop.evidence },
    html("span", { class: "number" }, hop.hop),
    branches(hop),
    html("div", { class: "who" }, hop.interfaces.map(who)),
    html("span", { class: "evidence", title }, hop.evidence),
    hop.rtt_ms !== null && [
      bar(hop.rtt_ms / slowest),
      html("span", { class: "number" }, `${hop.rtt_ms.toFixed(1)} ms`),
    ],
  );
}

const who = ({ address, name, asn }) =>
  html(
    "div",
    {},
    routerLink(address),
    name && html("b", {}, name),
    asn && html("small", {}, `AS${asn}`),
  );

function branches({ addresses, likely, evidence }) {
  const own = addresses.length ? addresses : [null];
  const height = own.length * LINE + 2 * PAD;
  const lane = Math.min(LANE, (WIDTH - 2 * SPINE) / (own.length + likely.length - 1));
  const places = [
    ...own.map((address, n) => ({ address, kind: evidence, y: PAD + LINE * (n + 0.5) })),
    ...likely.map((address) => ({ address, kind: "likely", y: height / 2 })),
  ]
    .map((place, n) => ({ ...place, x: SPINE + lane * n }))
    .reverse(); // so that the path's own flow is drawn on top
  const bend = LINE / 2 + PAD;
  const through = (x) =>
    `M${SPINE} 0C${SPINE} ${bend / 2} ${x} ${bend / 2} ${x} ${bend}V${height - bend}` +
    `C${x} ${height - bend / 2} ${SPINE} ${height - bend / 2} ${SPINE} ${height}`;
  return svg(
    "svg",
    { width: WIDTH, height, role: "img", "aria-label": plural(own.length, "branch", "branches") },
    places.map(({ x, kind }) => svg("path", { class: `edge ${kind}`, d: through(x) })),
    places.map(({ address, kind, x, y }) =>
      address
        ? svg("a", leadsTo({ router: address }), svg("title", {}, address), node(kind, x, y))
        : node(kind, x, y),
    ),
  );
}

const node = (kind, cx, cy) =>
  svg("circle", { class: `node ${kind}`, cx, cy, r: kind === "likely" ? 3 : 5 });

function end(side, ...content) {
  const height = LINE + 2 * PAD;
  const d = `M${SPINE} ${height / 2}V${side === "start" ? height : 0}`;
  return html(
    "li",
    { class: "end" },
    html("span"),
    svg(
      "svg",
      { width: WIDTH, height },
      svg("path", { class: `edge ${side}`, d }),
      svg("rect", { x: SPINE - 6, y: height / 2 - 6, width: 12, height: 12, rx: 3 }),
    ),
    html("div", { class: "who" }, html("div", {}, content)),
  );
}

const key = (kind) =>
  html(
    "span",
    { title: MEANINGS[kind] ?? "another branch of the balancer, seen toward other prefixes" },
    svg("svg", { width: 14, height: 14 }, node(kind, 7, 7)),
    kind === "likely" ? "likely branch" : kind,
  );
