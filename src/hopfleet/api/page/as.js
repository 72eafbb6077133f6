// An AS: its neighbours, and the links to and from each.

import { about } from "./api.js";
import { drawUnknown } from "./crossing.js";
import { html, note, stat } from "./dom.js";
import { count, percent, plural } from "./format.js";
import { paged } from "./lists.js";
import { asLink, interfaceLink, toRouter } from "./place.js";

export function drawAs({ manifest }, answer) {
  async function load({ limit, offset }, signal) {
    const page = await about(manifest)("as", { asn: answer.asn, limit, offset }, signal);
    const rows = page.neighbours.map(({ asn, pairs, exits, entrances }) => [
      asn ? asLink(asn) : "unknown",
      [border(exits, "exit"), border(entrances, "entrance")],
      count(pairs),
    ]);
    return { total: page.neighbour_count, rows };
  }
  return [
    html(
      "div",
      { class: "stats" },
      stat(count(answer.pairs), "paths"),
      stat(percent(answer.share), "of all"),
      stat(count(answer.routers), "routers"),
      stat(count(answer.prefixes), "targets of its own"),
      stat(count(answer.neighbour_count), "neighbours"),
    ),
    drawUnknown(answer),
    paged("as.neighbours", { headings: ["Neighbour", "Links", ">paths"], load, fixed: true }),
    !answer.exact && note("Paths are estimated from a sample."),
  ];
}

function border({ pairs, link_count: total, links }, word) {
  const row = ({ link: { near, far, gap }, pairs }) => {
    const drain = html("a", toRouter(near.address, far.address), plural(pairs, "path"));
    return html("div", {}, interfaceLink(near), " > ", "* > ".repeat(gap), interfaceLink(far), ": ", drain);
  };
  const more = total > links.length && note(`and ${count(total - links.length)} more`);
  return total > 0 && html("details", {}, html("summary", {}, `${plural(total, word)}, ${plural(pairs, "path")}`), links.map(row), more);
}
