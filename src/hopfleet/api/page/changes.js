// What differs from the map before.

import { about } from "./api.js";
import { html, note } from "./dom.js";
import { count, milliseconds, plural } from "./format.js";
import { tabs } from "./lists.js";
import { interfaceLink, pathLink, routerLink } from "./place.js";
import { CAUSES, coded, KINDS, whichIsPartial } from "./words.js";

const wire = ({ near, far, gap }) => html("div", {}, interfaceLink(near), " > ", "* > ".repeat(gap), interfaceLink(far));

const links = (label, name, meaning) => ({
  label,
  meaning,
  headings: ["From", "To", ">silent hops between"],
  pick: (diff) => [diff[name].count, diff[name].links],
  row: ({ near, far, gap }) => [interfaceLink(near), interfaceLink(far), gap],
});

const reroutes = (label, total, pick, meaning, isProved) => ({
  label,
  meaning,
  total,
  headings: ["After", isProved ? "Was, and now" : "In the old map, and in this", "For example", ">paths"],
  pick,
  row: ({ at, before, after, vantage, prefix, pairs, proof, gap_before, gap_after, ends }) => [
    at ? interfaceLink(at) : "the vantage",
    [
      html(isProved ? "del" : "div", { class: "address" }, "* ".repeat(gap_before), ends === "before" ? "the end" : before.address),
      html("div", { title: proof ? proofText(proof) : "" }, "* ".repeat(gap_after), ends === "after" ? "the end" : [routerLink(after.address), after.name && html("small", {}, ` ${after.name}`)]),
    ],
    pathLink(prefix, { vantage }),
    count(pairs),
  ],
});

// `pick` gives a list's length and one page of it. Its tab shows that length, or else `total`.
const LISTS = [
  {
    label: "causes",
    meaning: "Links and routers that went out of use, or into it, and that the other changes follow from.",
    headings: ["What", "Links", ">paths moved"],
    pick: (diff) => [diff.cause_count, diff.causes.map((cause) => ({ ...cause, sides: diff.sides }))],
    row: ({ kind, links, alternatives, moved, sides }) => [
      html("span", { class: `chip ${kind.endsWith("down") ? "warn" : "good"}` }, CAUSES[kind]),
      alternatives.length > 0 && Object.keys(sides ?? {}).length > 0
        ? [note("one of these, which a side map cannot tell apart:"), links.map(wire), alternatives.map(wire)]
        : [links.map(wire), alternatives.length > 0 && note("or else, on just the same paths:"), alternatives.map(wire)],
      count(moved.pairs),
    ],
  },
  {
    label: "end otherwise",
    meaning: "Prefixes with another ending. Dark means that nothing answers after the last hop.",
    headings: ["Prefix", "Before", "Now"],
    pick: (diff) => [
      diff.ending_count,
      diff.endings.flatMap((kind) => kind.prefixes.map((prefix) => ({ ...kind, prefix }))),
    ],
    row: (each) => [pathLink(each.prefix), coded(each.before, each.code_before), coded(each.after, each.code_after)],
  },
  {
    label: "paths changed",
    meaning: Object.entries(KINDS).map((each) => each.join(": ")).join("; "),
    headings: ["Vantage", "Prefix", "Changes"],
    pick: (diff) => [diff.changed.pairs, diff.changed_pairs],
    row: ({ vantage, prefix, changes, ...times }) => [
      vantage,
      pathLink(prefix, { vantage }),
      changes.map((kind) => (kind === "latency" ? timesText(times) : kind)).join(", "),
    ],
  },
  reroutes(
    "paths rerouted",
    "pairs_rerouted",
    (diff) => [diff.reroute_count, diff.reroutes],
    "Paths that probes show to have moved, by where their ways part.",
    true,
  ),
  {
    label: "prefixes moved",
    meaning: "Their last router is another one.",
    headings: ["Prefix", "Last hop before", "Now"],
    pick: (diff) => [diff.moved_count, diff.moved],
    row: ({ prefix, before, after }) => [
      pathLink(prefix),
      html("span", { class: "address" }, before.address),
      interfaceLink(after),
    ],
  },
  links("links gone", "gone", "The links of the causes: they are down, or routed round."),
  links("lost their traffic", "bypassed", "Links that probably still work, but that no path takes now."),
  links("links appeared", "appeared", "Links that were not in use before."),
  reroutes(
    "unconfirmed",
    "pairs_unconfirmed",
    (diff) => [diff.unconfirmed_count, diff.unconfirmed],
    "The maps show other ways, but no probe shows a change. Most are two branches of one balancer.",
  ),
  links("first seen", "first_seen", "Links that the earlier round may just have missed."),
  links("not looked at", "not_looked_at", "Links that this round may just have missed."),
];

export const timesText = ({ rtt_ms_before: before, rtt_ms_after: after }) =>
  `${milliseconds(before)}, now ${milliseconds(after)}`;

export const proofText = ({ vantage, prefix, hop, before, after }) =>
  `${vantage}'s probe to hop ${hop} toward ${prefix} was answered by ${before}, and now by ${after}.`;

export function drawChanges({ manifest, only }, diff) {
  if (!diff) return note("There is no earlier map to compare with.");
  const lists = LISTS.map(({ pick, row, ...list }) => ({
    ...list,
    fixed: true, // the form above filters them all
    total: diff[list.total] ?? pick(diff)[0],
    async load({ limit, offset }, signal) {
      const query = { ...only, since: diff.old, limit, offset };
      const [total, items] = pick(offset ? await about(manifest)("diff", query, signal) : diff);
      return { total, rows: items.map(row) };
    },
  }));
  return [
    tabs("changes", lists),
    note(
      `Since map ${diff.old}, with ${plural(diff.pairs_compared + diff.pairs_unknown, diff.sampled ? "sampled path" : "path")} compared`,
      diff.pairs_unknown > 0 && `, ${count(diff.pairs_unknown)} of them only in part, as some hops are unknown`,
      diff.pairs_by_change.unconfirmed > 0 && `. More may have changed than is listed: the evidence for ${plural(diff.pairs_by_change.unconfirmed, "path")} is too thin`,
      ". Targets: ",
      `${count(diff.targets_added)} added, ${count(diff.targets_removed)} removed, `,
      `${count(diff.newly_traced)} newly traced, ${count(diff.newly_unfinished)} newly unfinished.`,
      Object.entries(diff.sides).map(([version, of]) => ` Map ${version} is a side map of ${of}, so nothing else is compared.`),
      diff.partial.map((version) => ` Changes may be missing from map ${version}, ${whichIsPartial(diff.why_partial[version])}.`),
      diff.vantages_added.length > 0 && ` Vantages added: ${diff.vantages_added.join(", ")}.`,
      diff.vantages_removed.length > 0 && ` Vantages removed: ${diff.vantages_removed.join(", ")}.`,
    ),
  ];
}
