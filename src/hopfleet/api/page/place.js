// What is being looked at lives in the URL's fragment, so a view can be bookmarked or sent on.

import { html } from "./dom.js";

export const place = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

export function go(changes) {
  const kept = Object.entries({ ...place(), ...changes }).filter(([, value]) => value);
  location.hash = new URLSearchParams(kept);
}

/** Attributes that make an `a` element change one part of the place and keep the rest. */
export const leadsTo = (changes) => ({
  href: `#${new URLSearchParams(changes)}`,
  onclick(event) {
    if (event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    go(changes);
  },
});

export const routerLink = (router, text = router) =>
  html("a", { class: "address", title: router, ...leadsTo({ router }) }, text);

export const interfaceLink = ({ address, name }) => routerLink(address, name ?? address);

export const pathLink = (target, changes = {}) =>
  html("a", { class: "address", ...leadsTo({ target, ...changes }) }, target);
