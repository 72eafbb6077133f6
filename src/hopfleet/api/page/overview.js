// The busiest ASes or routers, as a graph and as a list, with what has changed among them.

import { html, note, put, table } from "./dom.js";
import { count, exact, milliseconds, percent, plural } from "./format.js";
import { drawGraph } from "./graph.js";
import { go, leadsTo, place, remember } from "./place.js";
import { CAUSES } from "./words.js";

const SLOW_MS = 25; // one way: about an ocean
const MOST_CAUSES = 8; // of changes, that are marked: those that moved the most paths

const VIEWS = {
  ases: {
    label: "ASes",
    heading: "AS",
    nameOf: ({ router_asn: asn }) => asn && `AS${asn}`,
    placeOf: (name) => ({ as: name }),
  },
  routers: {
    label: "Core routers",
    heading: "Router",
    nameOf: ({ router }) => router,
    placeOf: (name) => ({ router: name, far: "" }),
  },
};

/** `changes` is a promise of the map's diff, which may take long, or of nothing. */
export function drawOverview(_, { overview, changes }) {
  const body = html("div", { class: "glance" });
  const buttons = Object.entries(VIEWS).map(([view, { label }]) =>
    html("button", { value: view, onclick: () => (remember({ "overview.view": view }), open(view)) }, label),
  );
  function open(view) {
    for (const button of buttons) button.setAttribute("aria-pressed", button.value === view);
    put(body, drawView(VIEWS[view], overview[view], overview.pairs, changes));
  }
  const linked = Object.keys(VIEWS).find((view) => view === place()["overview.view"]);
  open(linked ?? (overview.ases.edges.length ? "ases" : "routers"));
  return [html("div", { class: "views" }, buttons), body];
}

function drawView({ heading, nameOf, placeOf }, { nodes, edges, exact: isExact }, total, changes) {
  if (!nodes.length) return note("This map knows none.");
  const paths = (pairs) => `${isExact ? "" : "about "}${plural(pairs, "path")}`;
  const caption = note("Size is by paths, and a router's colour by its AS. Point at anything for its figures, and click it for more.");
  const canvas = html("div", { class: "graph", role: "img", "aria-label": "The list beside it, as a graph" });
  const graph = drawGraph(canvas, {
    nodes: nodes.map(({ name, asn, pairs }) => {
      const words = new Set([name, asn && `AS${asn}`, paths(pairs)]);
      return { id: name, group: asn, weight: pairs, text: [...words].filter(Boolean).join(", ") };
    }),
    edges: edges.map(({ a, b, pairs, delay_ms: ms, untimed }) => {
      const others = untimed ? `, and ${plural(untimed, "link")} of unknown delay` : "";
      const delay = ms === null ? "delay unknown" : `up to ${milliseconds(ms)} one way${others}`;
      const pace = ms >= SLOW_MS ? "slow" : ms === null || untimed ? "untimed" : "quick";
      return { source: a, target: b, weight: pairs, pace, text: `${a} <> ${b}, ${paths(pairs)}, ${delay}` };
    }),
    onPoint: (text) => put(caption, text),
    onChoose: (name) => go(placeOf(name)),
  });
  const marks = ({ old, causes }) =>
    causes.slice(0, MOST_CAUSES).flatMap(({ kind, links, moved }) =>
      links.map(({ near, far }) => ({
        ids: [near, far].map(nameOf).filter(Boolean),
        kind: kind.endsWith("down") ? "down" : "up",
        text: `since map ${old}, a ${CAUSES[kind]}: it moved ${percent(moved.share)} of the paths`,
      })),
    );
  Promise.all([graph, changes]).then(([mark, diff]) => diff && canvas.isConnected && mark(marks(diff)));
  const row = ({ name, pairs }) => [
    html("a", { class: "address", ...leadsTo(placeOf(name)) }, name),
    html("span", { title: exact(pairs) }, count(pairs)),
    percent(pairs / total),
  ];
  const keys = {
    quick: `under ${SLOW_MS} ms one way`,
    slow: `${SLOW_MS} ms or more`,
    untimed: "has a link of unknown delay",
    down: `has a ${CAUSES.link_down}`,
    up: `has a ${CAUSES.link_up}`,
  };
  const legend = Object.entries(keys).map(([kind, text]) => html("span", {}, html("i", { class: `dash ${kind}` }), text));
  return [
    html("div", {}, canvas, html("div", { class: "legend" }, legend), caption),
    html("div", { class: "scroll" }, table([heading, isExact ? ">paths" : ">paths, about", ">of all"], nodes.map(row))),
  ];
}
