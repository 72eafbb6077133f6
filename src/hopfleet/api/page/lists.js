// Lists of any length: a page at a time, with a filter and the total.
//
// A list is {headings, load, fixed}. `load({match, limit, offset})` gives {total, rows}, and a
// `fixed` list has no filter of its own.

import { Panel } from "./api.js";
import { html, put, stat, table } from "./dom.js";
import { count, exact } from "./format.js";

export const PAGE = 50;

export function paged({ headings, load, fixed }) {
  let match = "";
  const panel = new Panel(html("div"), ({ offset }, { total, rows }) => [
    rows.length > 0 && html("div", { class: "scroll" }, table(headings, rows)),
    pager(offset, rows.length, total),
  ]);
  function turnTo(offset) {
    const question = { match, limit: PAGE, offset };
    panel.show(question, () => load(question));
  }
  function pager(offset, shown, total) {
    const button = (label, to, possible) =>
      html("button", { onclick: () => turnTo(to), ...(!possible && { disabled: "" }) }, label);
    return html(
      "div",
      { class: "pager" },
      html("small", {}, shown ? `${exact(offset + 1)}–${exact(offset + shown)} of ${exact(total)}` : "None"),
      total > PAGE && [
        button("Previous", offset - PAGE, offset > 0),
        button("Next", offset + PAGE, offset + PAGE < total),
      ],
    );
  }
  function oninput(event) {
    match = event.target.value.trim();
    turnTo(0);
  }
  turnTo(0);
  const filter = { type: "search", placeholder: "filter", "aria-label": "Filter", oninput };
  return html("div", { class: "paged" }, !fixed && html("input", filter), panel.element);
}

/** A `load` for items that are all here. The filter looks at `words(item)`. */
export const among = (items, words, row) => ({ match, limit, offset }) => {
  const found = items.filter((item) => words(item).join(" ").toLowerCase().includes(match.toLowerCase()));
  return { total: found.length, rows: found.slice(offset, offset + limit).map(row) };
};

/** Lists with a `label` and a `total`, which open them. The first that has any starts open. */
export function tabs(lists) {
  const body = html("div", { role: "tabpanel" });
  const buttons = lists.map(({ label, total }, n) =>
    html("button", { role: "tab", onclick: () => open(n) }, stat(count(total), label)),
  );
  function open(chosen) {
    buttons.forEach((button, n) => button.setAttribute("aria-selected", n === chosen));
    put(body, lists[chosen].total > 0 && paged(lists[chosen]));
  }
  open(Math.max(0, lists.findIndex(({ total }) => total)));
  return [html("div", { class: "tabs", role: "tablist" }, buttons), body];
}
