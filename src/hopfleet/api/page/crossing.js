// What a drain would touch: the vantages and prefixes whose paths cross a router or a link.

import { html, note, remark, stat } from "./dom.js";
import { count, percent, plural } from "./format.js";
import { tabs } from "./lists.js";
import { asLink, pathLink, routerLink, vantageLink } from "./place.js";
import { UNDECIDED, UNTIED, whichIsPartial } from "./words.js";

const SIDES = [
  ["vantages", "vantage_count", "Vantage", ({ name }) => vantageLink(name)],
  ["prefixes", "prefix_count", "Prefix", ({ name }) => pathLink(name)],
  ["origins", "origin_count", "Origin", ({ asn }) => (asn ? asLink(asn) : "unknown")],
];

/** `ask(page, signal)` gives another page of the same answer. */
export function drawCrossing(traffic, ask) {
  if (!traffic.pairs) return [note("No trace met it, so the map cannot tell what crosses it."), drawDoubts(traffic)];
  const round = traffic.way_round;
  const lists = (suffix, part) =>
    SIDES.map(([items, total, heading, link]) => ({
      label: items + suffix,
      total: part(traffic)[total],
      headings: [heading, ">paths"],
      async load(page, signal) {
        const answer = part(await ask(page, signal));
        const rows = answer[items].map((each) => [[link(each), remark(each.label)], count(each.pairs)]);
        return { total: answer[total], rows };
      },
    }));
  return [
    html(
      "div",
      { class: "stats" },
      stat(count(traffic.pairs), "paths have a branch across it"),
      stat(percent(traffic.share), "of all"),
      traffic.reverse > 0 && stat(count(traffic.reverse), "in the other direction"),
      stat(count(traffic.sole.pairs), "have no other known branch"),
      stat(count(round.not_looked_for.pairs), "of those, none looked for"),
      stat(count(round.seen.pairs), "have a way round that they took"),
      stat(count(round.inferred.pairs), "have only an inferred other branch"),
    ),
    drawDoubts(traffic),
    tabs("router.drain", [...lists("", (answer) => answer), ...lists(", no way round", (answer) => answer.sole)]),
    !traffic.exact && note("From a sample: paths are estimated, and there may be more in each list."),
  ];
}

const drawDoubts = ({ doubts, map, partial, why_partial }) => [
  doubts.untied.map((name) => note(`${name}: ${UNTIED}.`)),
  doubts.aliases.length > 0 &&
    note("Unconfirmed aliases, which count as no way round:", doubts.aliases.map((each) => [" ", routerLink(each)])),
  doubts.sole_undecided > 0 && note(`The map cannot tell of ${plural(doubts.sole_undecided, "stranded path")} ${UNDECIDED}.`),
  doubts.pairs_by_alias > 0 &&
    note(
      `The map cannot tell of ${plural(doubts.pairs_by_alias, "more path")} across such aliases, `,
      `${count(doubts.sole_by_alias)} with no other way.`,
    ),
  drawUnknown({ ...doubts, map, partial, why_partial }),
];

export const drawUnknown = ({ pairs_unknown: pairs, map, partial, why_partial }) => [
  pairs > 0 && note(`The map cannot tell of ${plural(pairs, "path")} with unknown hops.`),
  partial && note(`From map ${map}, ${whichIsPartial(why_partial)}.`),
];
