// A graph on a canvas, laid out and drawn by Cytoscape.js.

const SERIES = ["#1596a5", "#7d62d6", "#4682dd", "#d4589a", "#8a9a2b", "#9a6b4b"];
const drawn = new Set();

/** Nodes have an `id` and a `group`, and edges a `source`, a `target` and `isSlow`. Both have a
 * `weight` and a `text`. Gives `mark(ids, kind, text)`, for a change at one node or between two. */
export async function drawGraph(container, { nodes, edges, onPoint, onChoose }) {
  const { default: cytoscape } = await import("./vendor/cytoscape-3.35.1.min.js");
  for (const old of drawn) if (!old.container().isConnected) drawn.delete(old), old.destroy();
  const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
  const shared = [...Map.groupBy(nodes, (node) => node.group)].filter(([group, all]) => group && all.length > 1);
  const fills = new Map(shared.map(([group], n) => [group, SERIES[n]]));
  const fill = ({ group }) => fills.get(group) ?? colour(fills.size ? "faint" : "accent");
  const graph = cytoscape({
    container,
    elements: [
      ...sized(nodes, 10, 46).map((node, n) => ({ data: { ...node, fill: fill(node) }, position: spiral(n) })),
      ...sized(edges, 1, 9).map((edge) => ({ data: edge, classes: edge.isSlow ? "slow" : "" })),
    ],
    style: styles(colour),
    layout: { name: "cose", animate: false, nodeDimensionsIncludeLabels: true, nodeRepulsion: 40000, idealEdgeLength: 40 },
    userZoomingEnabled: false, // the wheel scrolls the page
    autounselectify: true,
  });
  drawn.add(graph);
  const fit = () => spreadOver(graph, container);
  fit();
  graph.on("resize", fit);
  graph.on("mouseover", "node, edge", ({ target }) => onPoint(target.data("text")));
  graph.on("tap", "node, edge", ({ target }) => onChoose(target.data(target.isNode() ? "id" : "source")));

  /** What has changed may be too little used to be drawn, or be gone. */
  function mark(ids, kind, text) {
    const beside = ids.map((id) => graph.$id(id)).find((node) => node.length)?.position() ?? { x: 90, y: 60 };
    const [source, target] = [...new Set(ids)].map((id) => {
      const { x, y } = spiral(graph.nodes().length, 45);
      const node = { data: { id, size: 10, fill: colour("faint"), text: id }, position: { x: beside.x + x, y: beside.y + y } };
      return graph.$id(id).length ? graph.$id(id) : graph.add(node);
    });
    if (target && !source.edgesWith(target).length) {
      graph.add({ data: { source: source.id(), target: target.id(), size: 3, text: `${source.id()} <> ${target.id()}` } });
    }
    const marked = target ? source.edgesWith(target) : source;
    if (marked && !marked.hasClass(kind)) marked.addClass(kind).data("text", `${marked.data("text")}; ${text}`);
  }
  return { mark };
}

/** Areas, or squared widths, go by weight. */
function sized(items, least, most) {
  const heaviest = Math.max(1, ...items.map(({ weight }) => weight));
  return items.map((item) => ({ ...item, size: Math.max(least, most * Math.sqrt(item.weight / heaviest)) }));
}

/** A fixed start, with the busiest in the middle, gives one map the same picture each time. */
const spiral = (n, radius = 60 * Math.sqrt(n)) => ({ x: radius * Math.cos(2.4 * n), y: radius * Math.sin(2.4 * n) });

/** Zooming to fit would shrink the labels, and leave most of a wide canvas empty. */
function spreadOver(graph, { clientWidth, clientHeight }) {
  const scale = (axis, room, margin) => {
    const values = graph.nodes().map((node) => node.position(axis));
    const [least, most] = [Math.min(...values), Math.max(...values)];
    return (node) => margin + (room - 2 * margin) * (most > least ? (node.position(axis) - least) / (most - least) : 0.5);
  };
  const [x, y] = [scale("x", clientWidth, Math.min(90, clientWidth / 6)), scale("y", clientHeight, 45)];
  if (clientWidth) graph.reset().nodes().positions((node) => ({ x: x(node), y: y(node) }));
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
    edge: { width: "data(size)", "line-color": colour("faint"), opacity: 0.35 },
    "edge.slow": { "line-color": colour("warn"), opacity: 0.8 },
    "edge.up": { "line-color": colour("good"), "line-style": "dashed", opacity: 1, width: 4 },
    "edge.down": { "line-color": colour("bad"), "line-style": "dashed", opacity: 1, width: 4 },
    "node.up": { "border-color": colour("good"), "border-width": 4 },
    "node.down": { "border-color": colour("bad"), "border-width": 4 },
  }).map(([selector, style]) => ({ selector, style }));
