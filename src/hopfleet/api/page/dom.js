// Building elements. Strings only ever become text nodes or attribute values, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  return put(element, children);
}

/** Replace an element's children. Arrays are flattened; null, false and "" are left out. */
export function put(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/** The same, but a link that had the focus hands it to its successor. */
export function redraw(element, ...children) {
  const { href } = element.contains(document.activeElement) ? document.activeElement : {};
  const links = put(element, children).querySelectorAll("a");
  [...links].find((link) => link.href === href)?.focus({ preventScroll: true });
}

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const note = (...text) => html("p", { class: "note" }, text);

/** An operator's label, after what it names. */
export const remark = (label) => label && html("small", { class: "label" }, ` ${label}`);

export const stat = (value, label) =>
  html("div", { class: "stat" }, html("b", {}, value), html("span", {}, label));

export function bar(share) {
  const level = html("i");
  level.style.width = `${Math.min(100, 100 * share)}%`;
  return html("span", { class: "bar" }, level);
}

/** A drawing that takes the size of its cell. `lines` are in a 100 by 100 box that stretches with
 * it; `marks` keep their shape, and are placed in percent. */
export const elastic = (lines, marks, attributes = {}) =>
  html(
    "div",
    { class: "elastic", ...attributes },
    svg("svg", {}, svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, lines), marks),
  );

/** A heading that begins with ">" marks a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, content, column) =>
    html(tag, { class: headings[column].startsWith(">") ? "number" : "" }, content);
  return html(
    "table",
    {},
    html("tr", {}, headings.map((text, n) => cell("th", text.replace(/^>/, ""), n))),
    rows.map((row) => html("tr", {}, row.map((content, n) => cell("td", content, n)))),
  );
}
