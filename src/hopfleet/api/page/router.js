// A router between its upstream and downstream neighbours, and the paths that cross it.

import { get, Panel } from "./api.js";
import { html, stat, svg, table } from "./dom.js";
import { count, percent, plural, shorten } from "./format.js";
import { leadsTo, pathLink } from "./place.js";

const WIDTH = 640;
const LABELS = 190; // the width of each column of names
const LINE = 22;
const MAX_DRAWN = 12; // on each side
const MAX_LISTED = 500;
const BUSIEST = 10;

export function drawRouter({ version }, router) {
  const upstream = neighbours(router.incoming, "near");
  const downstream = neighbours(router.outgoing, "far");
  const crossing = new Panel(html("div"), drawCrossing);
  const query = { router: router.interfaces[0]?.address ?? router.router, limit: BUSIEST };
  const askCrossing = () => crossing.show({}, () => get(`maps/${version}/crossing/router`, query));
  return [
    html(
      "div",
      { class: "stats" },
      stat(count(router.interfaces.length), "interfaces"),
      stat(count(upstream.length), "upstream"),
      stat(count(downstream.length), "downstream"),
      stat(count(router.replies), "replies"),
      stat(count(router.last_hop_of), "prefixes end here"),
    ),
    graph(router, upstream, downstream),
    html("details", {}, html("summary", {}, "Interfaces and links"), listing(router)),
    html(
      "details",
      { ontoggle: askCrossing },
      html("summary", {}, "Vantages and prefixes that cross it"),
      crossing.element,
    ),
  ];
}

/** Links gathered by the router at their other end, the best connected first. */
function neighbours(links, side) {
  const byRouter = new Map();
  for (const link of links) {
    const other = link[side];
    if (!byRouter.has(other.router)) byRouter.set(other.router, { ...other, links: [] });
    byRouter.get(other.router).links.push(link);
  }
  return [...byRouter.values()].sort((a, b) => b.links.length - a.links.length);
}

function graph(router, upstream, downstream) {
  const rows = Math.min(MAX_DRAWN + 1, Math.max(upstream.length, downstream.length));
  const height = LINE * Math.max(rows + 1, 5);
  const [cx, cy] = [WIDTH / 2, height / 2];
  const name = shorten(router.router, 26);
  return svg(
    "svg",
    { class: "neighbours", viewBox: `0 0 ${WIDTH} ${height}` },
    fan(upstream, -1, cy),
    fan(downstream, 1, cy),
    svg("path", { class: "leader", d: `M${cx} 18V${cy}` }),
    svg("circle", { class: "halo", cx, cy, r: 17 }),
    svg("circle", { class: "node measured", cx, cy, r: 9 }),
    svg("text", { class: "centre", x: cx, y: 12, "text-anchor": "middle" }, name),
  );
}

/** `direction` is -1 for the left side and 1 for the right. */
function fan(routers, direction, cy) {
  const cx = WIDTH / 2;
  const x = cx + direction * (cx - LABELS);
  const drawn = routers.slice(0, MAX_DRAWN);
  const more = routers.length - drawn.length;
  const y = (n) => cy + LINE * (n - (drawn.length - (more ? 0 : 1)) / 2);
  const anchor = direction < 0 ? "end" : "start";
  const label = (n, text) =>
    svg("text", { x: x + 11 * direction, y: y(n) + 4, "text-anchor": anchor }, text);
  const middle = (x + cx) / 2;
  return [
    drawn.map(({ address, router, asn, links }, n) => {
      const direct = links.some((link) => !link.gap && !link.doubt);
      const about = [router, asn && `AS${asn}`, plural(links.length, "link")].filter(Boolean);
      return svg(
        "a",
        leadsTo({ router: address }),
        svg("title", {}, about.join(", "), !direct && ", uncertain or across silent hops"),
        svg("path", {
          class: direct ? "link" : "link indirect",
          "stroke-width": Math.min(5, 0.6 + 0.6 * links.length),
          d: `M${x} ${y(n)}C${middle} ${y(n)} ${middle} ${cy} ${cx} ${cy}`,
        }),
        svg("circle", { class: "node measured", cx: x, cy: y(n), r: 3.5 }),
        label(n, shorten(router, 26)),
      );
    }),
    more > 0 && label(drawn.length, `and ${count(more)} more`),
  ];
}

function listing({ interfaces, incoming, outgoing }) {
  const text = (address) => html("span", { class: "address" }, address);
  const own = interfaces.slice(0, MAX_LISTED).map(({ address }) => [text(address)]);
  const links = [...incoming, ...outgoing];
  const rows = links
    .slice(0, MAX_LISTED)
    .map(({ near, far, gap, doubt }) => [text(near.address), text(far.address), doubt, gap]);
  return html(
    "div",
    { class: "scroll" },
    table([`${own.length} of ${plural(interfaces.length, "interface")}`], own),
    table([`${rows.length} of ${plural(links.length, "link")}`, "to", "doubt", ">gap"], rows),
  );
}

function drawCrossing(_, traffic) {
  const vantageLink = (vantage) => html("a", leadsTo({ vantage }), vantage);
  const busiest = (heading, shares, link) =>
    table([heading, ">paths"], shares.map(({ name, pairs }) => [link(name), count(pairs)]));
  return [
    html(
      "div",
      { class: "stats" },
      stat(count(traffic.pairs), traffic.exact ? "paths" : "paths, from a sample"),
      stat(percent(traffic.share), "of all"),
      stat(count(traffic.vantage_count), "vantages"),
      stat(count(traffic.prefix_count), "prefixes"),
    ),
    html(
      "div",
      { class: "halves" },
      busiest("Busiest vantages", traffic.vantages, vantageLink),
      busiest("Busiest prefixes", traffic.prefixes, pathLink),
    ),
  ];
}
