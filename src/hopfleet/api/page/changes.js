// What differs from the map before.

import { about } from "./api.js";
import { html, note } from "./dom.js";
import { count, plural } from "./format.js";
import { tabs } from "./lists.js";
import { interfaceLink, pathLink } from "./place.js";

const links = (label, name) => ({
  label,
  headings: ["From", "To", ">gap"],
  pick: (diff) => [diff[name].count, diff[name].links],
  row: ({ near, far, gap }) => [interfaceLink(near), interfaceLink(far), gap],
});

const reroutes = (label, pairs, pick) => ({
  label,
  pairs,
  headings: ["After", "Now through", "For example", ">paths"],
  pick,
  row: ({ at, after, vantage, prefix, pairs, proof, gap_after: gap }) => [
    at ? interfaceLink(at) : "the vantage",
    html("span", { title: proof ? proofText(proof) : "" }, "* ".repeat(gap), interfaceLink(after)),
    pathLink(prefix, { vantage }),
    count(pairs),
  ],
});

const LISTS = [
  links("links appeared", "appeared"),
  links("links gone", "gone"),
  {
    label: "prefixes moved",
    headings: ["Prefix", "Last hop before", "Now"],
    pick: (diff) => [diff.moved_count, diff.moved],
    row: ({ prefix, before, after }) => [pathLink(prefix), before.router, interfaceLink(after)],
  },
  reroutes("paths rerouted", "pairs_rerouted", (diff) => [diff.reroute_count, diff.reroutes]),
  reroutes("unconfirmed", "pairs_unconfirmed", (diff) => [diff.unconfirmed_count, diff.unconfirmed]),
  links("first seen", "first_seen"),
  links("not looked at", "not_looked_at"),
];

export const proofText = ({ vantage, prefix, hop, before, after }) =>
  `${vantage}'s probe to hop ${hop} toward ${prefix} was answered by ${before}, and now by ${after}.`;

export function drawChanges({ manifest, only }, diff) {
  if (!diff) return note("There is no earlier map to compare with.");
  const lists = LISTS.map(({ pick, row, pairs, ...list }) => ({
    ...list,
    fixed: true, // the form above filters them all
    total: diff[pairs] ?? pick(diff)[0],
    async load({ limit, offset }, signal) {
      const query = { ...only, since: diff.old, limit, offset };
      const [total, items] = pick(offset ? await about(manifest)("diff", query, signal) : diff);
      return { total, rows: items.map(row) };
    },
  }));
  return [
    tabs("changes", lists),
    note(
      `Since map ${diff.old}, with ${plural(diff.pairs_compared, "path")} compared. Targets: `,
      `${count(diff.targets_added)} added, ${count(diff.targets_removed)} removed, `,
      `${count(diff.newly_traced)} newly traced, ${count(diff.newly_unfinished)} newly unfinished.`,
    ),
  ];
}
