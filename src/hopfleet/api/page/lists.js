// Lists of any length: a page at a time, with a filter and the total.
//
// A list is {headings, load, fixed, filter}. `load({match, limit, offset}, signal)` gives
// {total, rows}. A `fixed` list has no filter of its own, and `filter` says what one looks at.
// `id` names the list, or the tabs, in the URL.

import { Panel } from "./api.js";
import { html, note, put, stat, table } from "./dom.js";
import { count, exact } from "./format.js";
import { place, remember } from "./place.js";

export const PAGE = 50;

export function paged(id, { headings, load, fixed, filter = "filter" }) {
  let match = place()[`${id}.match`] ?? "";
  const panel = new Panel(html("div"), (_, { offset, total, rows }) => [
    rows.length > 0 && html("div", { class: "scroll" }, table(headings, rows)),
    pager(offset, rows.length, total),
  ]);
  /** A page that another map had may lie past this one's end. */
  async function page(question, signal) {
    const answer = { ...question, ...(await load(question, signal)) };
    return question.offset && !answer.rows.length ? page({ ...question, offset: 0 }, signal) : answer;
  }
  function show(offset) {
    const question = { match, limit: PAGE, offset };
    panel.show(question, (signal) => page(question, signal));
  }
  function turnTo(offset) {
    remember({ [`${id}.match`]: match, [`${id}.from`]: offset });
    show(offset);
  }
  function pager(offset, shown, total) {
    const button = (label, to, possible) =>
      html("button", { onclick: () => turnTo(to), ...(!possible && { disabled: "" }) }, label);
    return html(
      "div",
      { class: "pager" },
      html("small", {}, shown ? `${exact(offset + 1)}–${exact(offset + shown)} of ${exact(total)}` : "None"),
      total > PAGE && [
        button("Previous", Math.max(0, offset - PAGE), offset > 0),
        button("Next", offset + PAGE, offset + PAGE < total),
      ],
    );
  }
  function oninput(event) {
    match = event.target.value.trim();
    turnTo(0);
  }
  show(Math.max(0, parseInt(place()[`${id}.from`]) || 0));
  const input = { type: "search", placeholder: filter, "aria-label": "Filter", value: match, oninput };
  return html("div", { class: "paged" }, !fixed && html("input", input), panel.element);
}

/** A `load` for items that are all here. The filter looks at `words(item)`. */
export const among = (items, words, row) => ({ match, limit, offset }) => {
  const found = items.filter((item) => words(item).join(" ").toLowerCase().includes(match.toLowerCase()));
  return { total: found.length, rows: found.slice(offset, offset + limit).map(row) };
};

/** Lists with a `label` and a `total`, which open them. The first that has any starts open.
 * Its `meaning`, if it has one, stands above it. */
export function tabs(id, lists) {
  const body = html("div", { role: "tabpanel" });
  const buttons = lists.map(({ label, total }, n) =>
    html("button", { role: "tab", onclick: () => choose(n) }, stat(count(total), label)),
  );
  function choose(n) {
    remember({ [`${id}.tab`]: n + 1, [`${id}.match`]: "", [`${id}.from`]: 0 });
    open(n);
  }
  function open(chosen) {
    buttons.forEach((button, n) => button.setAttribute("aria-selected", n === chosen));
    const { meaning, total } = lists[chosen];
    put(body, meaning && note(meaning), total > 0 && paged(id, lists[chosen]));
  }
  const linked = place()[`${id}.tab`] - 1;
  open(lists[linked] ? linked : Math.max(0, lists.findIndex(({ total }) => total)));
  return [html("div", { class: "tabs", role: "tablist" }, buttons), body];
}
