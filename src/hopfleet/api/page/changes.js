// What differs from the map before, and what this map did not reach.

import { html, note, put, stat, table } from "./dom.js";
import { count, plural } from "./format.js";
import { interfaceLink, pathLink, routerLink } from "./place.js";

export function drawChanges(_, diff) {
  if (!diff) return note("There is no earlier map to compare with.");
  const links = (label, { count: total, links }) => ({
    label,
    total,
    headings: ["From", "To", ">gap"],
    rows: links.map(({ near, far, gap }) => [interfaceLink(near), interfaceLink(far), gap]),
  });
  const moved = {
    label: "prefixes moved",
    total: diff.moved_count,
    headings: ["Prefix", "Last hop before", "Now"],
    rows: diff.moved.map((m) => [pathLink(m.prefix), m.before.router, interfaceLink(m.after)]),
  };
  const rerouted = {
    label: "paths rerouted",
    total: diff.pairs_rerouted,
    headings: ["After", "Now through", "For example", ">paths"],
    rows: diff.reroutes.map(({ at, after, vantage, prefix, pairs }) => [
      at ? interfaceLink(at) : "the vantage",
      interfaceLink(after),
      pathLink(prefix, { vantage }),
      count(pairs),
    ]),
  };
  return [
    tabs([
      links("links appeared", diff.appeared),
      links("links gone", diff.gone),
      moved,
      rerouted,
      links("first seen", diff.first_seen),
      links("not looked at", diff.not_looked_at),
    ]),
    note(
      `Since map ${diff.old}, with ${plural(diff.pairs_compared, "path")} compared. Targets: `,
      `${count(diff.targets_added)} added, ${count(diff.targets_removed)} removed, `,
      `${count(diff.newly_traced)} newly traced, ${count(diff.newly_unfinished)} newly unfinished.`,
    ),
  ];
}

export function drawGaps(_, [unfinished, unseen]) {
  const reasons = Object.entries(unfinished.reasons).map(([why, n]) => `${why}: ${count(n)}`);
  return [
    tabs([
      {
        label: "targets unfinished",
        total: unfinished.count,
        headings: ["Prefix", "Reason", "Last hop"],
        rows: unfinished.targets.map(({ prefix, reason, last_hop: last }) => [
          pathLink(prefix),
          reason,
          last && routerLink(last),
        ]),
      },
      {
        label: "inventory routers unseen",
        total: unseen.length,
        headings: ["Router", ">interfaces"],
        rows: unseen.map(({ name, addresses }) => [name, addresses.length]),
      },
    ]),
    reasons.length > 0 && note(`Unfinished targets by reason. ${reasons.join("; ")}.`),
  ];
}

/** Counts that each open their list. The first list with any rows starts open. */
function tabs(lists) {
  const body = html("div", { class: "scroll", role: "tabpanel" });
  const buttons = lists.map(({ label, total }, n) =>
    html("button", { role: "tab", onclick: () => open(n) }, stat(count(total), label)),
  );
  function open(chosen) {
    const { headings, rows } = lists[chosen];
    buttons.forEach((button, n) => button.setAttribute("aria-selected", n === chosen));
    put(body, rows.length > 0 && table(headings, rows));
  }
  open(Math.max(0, lists.findIndex(({ rows }) => rows.length)));
  return [html("div", { class: "tabs", role: "tablist" }, buttons), body];
}
