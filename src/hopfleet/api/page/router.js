// A router between its upstream and downstream neighbours, and the paths that cross it.

import { about, fold } from "./api.js";
import { drawCrossing } from "./crossing.js";
import { elastic, html, remark, stat, svg } from "./dom.js";
import { count, milliseconds, plural } from "./format.js";
import { among, PAGE, tabs } from "./lists.js";
import { interfaceLink, toRouter } from "./place.js";

const MAX_DRAWN = 12; // on each side

export function drawRouter({ manifest, name, far }, router) {
  const upstream = neighbours(router.incoming, "near");
  const downstream = neighbours(router.outgoing, "far");
  const [question, subject] = far ? ["link", { near: name, far }] : ["router", { router: name }];
  const ask = (page, signal) => about(manifest)(`crossing/${question}`, { ...subject, ...page }, signal);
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
    html("div", { class: "centre address" }, router.router),
    html("div", { class: "neighbours" }, names(upstream), fans(upstream, downstream), names(downstream)),
    fold("router.links", "Interfaces and links", () => router, listing),
    fold(
      "router.drain",
      `What draining ${far ? `its link to ${far}` : "it"} would touch`,
      (signal) => ask({ limit: PAGE }, signal),
      (traffic) => drawCrossing(traffic, ask),
      Boolean(far),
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

const isDirect = (links) => links.some((link) => !link.gap && !link.doubt);

function names(routers) {
  const more = routers.length - MAX_DRAWN;
  const name = ({ address, router, router_asn: asn, links }) => {
    const doubt = !isDirect(links) && "doubtful or across silent hops";
    const title = [asn && `AS${asn}`, plural(links.length, "link"), doubt].filter(Boolean).join(", ");
    return html("a", { class: "address", title, ...toRouter(address) }, router);
  };
  return html(
    "div",
    { class: "even" },
    routers.slice(0, MAX_DRAWN).map(name),
    more > 0 && html("small", {}, `and ${count(more)} more`),
  );
}

/** The names on each side share the height evenly, so places are percentages. */
function fans(upstream, downstream) {
  const ends = (routers, x) =>
    routers.slice(0, MAX_DRAWN).map(({ links }, n) => {
      return { links, x, y: (100 * (n + 0.5)) / Math.min(routers.length, MAX_DRAWN + 1) };
    });
  const all = [...ends(upstream, 2), ...ends(downstream, 98)];
  const curve = ({ links, x, y }) =>
    svg("path", {
      class: isDirect(links) ? "link" : "link indirect",
      "stroke-width": Math.min(5, 0.6 + 0.6 * links.length),
      d: `M${x} ${y}C${x / 2 + 25} ${y} ${x / 2 + 25} 50 50 50`,
    });
  const dot = (kind, x, y, r) => svg("circle", { class: kind, cx: `${x}%`, cy: `${y}%`, r });
  return elastic(all.map(curve), [
    all.map(({ x, y }) => dot("node measured", x, y, 3.5)),
    dot("halo", 50, 50, 17),
    dot("node measured", 50, 50, 9),
  ]);
}

function listing({ interfaces, incoming, outgoing }) {
  const links = (label, items) => ({
    label,
    total: items.length,
    headings: ["From", "To", "doubt", ">silent hops between", ">one way", ""],
    load: among(
      items,
      ({ near, far }) => [near.address, near.router, far.address, far.router, far.label],
      ({ near, far, gap, doubt, delay_ms: delay }) => [
        interfaceLink(near),
        [html("span", { class: "address" }, far.address), far.name && html("small", {}, ` ${far.name}`), remark(far.label)],
        doubt,
        gap,
        delay === null ? html("small", {}, "unknown") : milliseconds(delay),
        html("a", toRouter(near.address, far.address), "drain"),
      ],
    ),
  });
  const own = {
    label: "interfaces",
    total: interfaces.length,
    headings: ["Address", "AS"],
    load: among(
      interfaces,
      ({ address, label }) => [address, label],
      ({ address, asn, label }) => [[html("span", { class: "address" }, address), remark(label)], asn && `AS${asn}`],
    ),
  };
  return tabs("router.links", [own, links("links in", incoming), links("links out", outgoing)]);
}
