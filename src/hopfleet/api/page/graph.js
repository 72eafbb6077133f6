// A graph on a canvas, laid out and drawn by Cytoscape.js.

import cytoscape from "./vendor/cytoscape-3.35.1.min.js";

const SERIES = ["#1596a5", "#7d62d6", "#4682dd", "#d4589a", "#8a9a2b", "#9a6b4b"];
const LABEL_WIDTH = 140; // pixels
const drawn = new Set();

/** Nodes have an `id` and a `group`, and edges a `source`, a `target` and a `pace`. Both have a
 * `weight` and a `text`. Gives a function that marks changes, each at one node or between two. */
export async function drawGraph(container, { nodes, edges, onPoint, onChoose }) {
  await null; // the caller has yet to put the container on the page, which gives it a size
  if (!container.isConnected) return () => {};
  for (const old of drawn) if (!old.container()?.isConnected) drawn.delete(old), old.destroy();
  const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
  const shared = [...Map.groupBy(nodes, (node) => node.group)].filter(([group, all]) => group && all.length > 1);
  const fills = new Map(shared.map(([group], n) => [group, SERIES[n]]));
  const fill = ({ group }) => fills.get(group) ?? colour(fills.size ? "faint" : "accent");
  const graph = cytoscape({
    container,
    elements: [
      ...sized(nodes, 10, 34).map((node) => ({ data: { ...node, fill: fill(node) } })),
      ...sized(edges, 1, 7).map((edge) => ({ data: edge, classes: edge.pace })),
    ],
    style: styles(colour),
    layout: { name: "preset" },
    userZoomingEnabled: false, // the wheel scrolls the page
    autounselectify: true,
  });
  drawn.add(graph);
  arrange(graph);
  graph.on("resize", () => arrange(graph));
  // It remembers where it lies on the page, and the panels above it move that.
  container.addEventListener("pointerenter", () => graph.renderer().invalidateContainerClientCoordsCache());
  graph.on("mouseover", "node, edge", ({ target }) => onPoint(target.data("text")));
  graph.on("tap", "node, edge", ({ target }) => onChoose(target.data(target.isNode() ? "id" : "source")));

  /** What has changed may be too little used to be drawn, or be gone. */
  function mark({ ids, kind, text }) {
    const [source, target] = [...new Set(ids)].map((id) =>
      graph.$id(id).length ? graph.$id(id) : graph.add({ data: { id, size: 10, fill: colour("faint"), text: id } }),
    );
    if (target && !source.edgesWith(target).length) {
      graph.add({ data: { source: source.id(), target: target.id(), size: 3, text: `${source.id()} <> ${target.id()}` } });
    }
    const marked = target ? source.edgesWith(target) : source;
    if (marked && !marked.hasClass(kind)) marked.addClass(kind).data("text", `${marked.data("text")}; ${text}`);
  }
  return (changes) => {
    const before = graph.nodes().length;
    changes.forEach(mark);
    if (graph.nodes().length > before) arrange(graph);
  };
}

/** Areas, or squared widths, go by weight. */
function sized(items, least, most) {
  const heaviest = Math.max(1, ...items.map(({ weight }) => weight));
  return items.map((item) => ({ ...item, size: Math.max(least, most * Math.sqrt(item.weight / heaviest)) }));
}

/** Forces find who belongs near whom. Then each node gets a cell of its own, so that no label is
 * hidden. A fixed start, with the busiest in the middle, gives one map the same picture each time. */
function arrange(graph) {
  const [width, height] = [graph.width(), graph.height()];
  if (!width || graph.destroyed()) return;
  graph.nodes().positions((_, n) => ({ x: 60 * Math.sqrt(n) * Math.cos(2.4 * n), y: 60 * Math.sqrt(n) * Math.sin(2.4 * n) }));
  graph.layout({ name: "cose", animate: false, fit: false, nodeRepulsion: 40000 }).run();
  const along = (axis, nodes) => [...nodes].sort((a, b) => a.position(axis) - b.position(axis));
  const nodes = along("x", graph.nodes());
  const columns = Math.min(Math.max(2, Math.floor(width / LABEL_WIDTH)), Math.ceil(Math.sqrt(2 * nodes.length)));
  const bound = (column) => Math.round((column * nodes.length) / columns);
  for (let column = 0; column < columns; column++) {
    along("y", nodes.slice(bound(column), bound(column + 1))).forEach((node, row, { length }) => {
      const stagger = column % 2 ? 0.75 : 0.35;
      node.position({ x: (width * (column + 0.5)) / columns, y: (height * (row + stagger)) / (length + 0.3) });
    });
  }
  graph.reset();
}

const styles = (colour) =>
  Object.entries({
    node: {
      width: "data(size)",
      height: "data(size)",
      label: "data(id)",
      color: colour("text"),
      "background-color": "data(fill)",
      "font-size": 10,
      "text-valign": "bottom",
      "text-margin-y": 2,
      "text-outline-color": colour("card"),
      "text-outline-width": 2,
    },
    edge: { width: "data(size)", "line-color": colour("faint"), opacity: 0.35, "curve-style": "unbundled-bezier" },
    "edge.slow": { "line-color": colour("warn"), opacity: 0.8 },
    "edge.untimed": { "line-style": "dotted", opacity: 0.9, width: (edge) => Math.max(2, edge.data("size")) },
    "edge.up": { "line-color": colour("good"), "line-style": "dashed", opacity: 1, width: 4 },
    "edge.down": { "line-color": colour("bad"), "line-style": "dashed", opacity: 1, width: 4 },
    "node.up": { "border-color": colour("good"), "border-width": 4 },
    "node.down": { "border-color": colour("bad"), "border-width": 4 },
  }).map(([selector, style]) => ({ selector, style }));
