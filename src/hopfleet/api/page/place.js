// What is being looked at lives in the URL's fragment, so a view can be bookmarked or sent on.
//
// The fragment names the map, by number and id. That a tab follows the latest one is kept in its
// history entry, which a reload keeps and a copied link does not. Names with a dot, such as `router.drain`,
// say which folds, tabs and pages of a panel are open.

import { html } from "./dom.js";

export const place = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

export const followsLatest = () => history.state?.follows ?? !place().map;

const PANELS = {
  vantage: "path",
  target: "path",
  router: "router",
  far: "router",
  as: "as",
  event: "event",
  only_vantage: "changes",
  only_target: "changes",
  only_router: "changes",
};

/** A panel that gets another question starts with nothing open. */
function fragment(changes) {
  const now = place();
  const asked = Object.keys(changes).filter((name) => String(changes[name] || "") !== (now[name] ?? ""));
  const isLeft = (name) => asked.some((each) => name.startsWith(`${PANELS[each]}.`));
  if (asked.includes("map")) delete now.id;
  const kept = Object.entries({ ...now, ...changes }).filter(([name, value]) => value && !isLeft(name));
  return `#${new URLSearchParams(kept)}`;
}

/** The event `go` names the panel that was asked, if one was. */
export function go(changes) {
  const follows = "map" in changes ? !changes.map : followsLatest();
  const isRetry = fragment(changes) === location.hash;
  history.replaceState({ ...history.state, scrollY }, "");
  history[isRetry ? "replaceState" : "pushState"]({ follows }, "", fragment(changes));
  const panels = Object.keys(changes).map((name) => PANELS[name]);
  dispatchEvent(new CustomEvent("go", { detail: panels.find(Boolean) }));
}

/** Put what is on the page already into the address bar, and the whole place into every link. */
export function remember(changes, follows = followsLatest()) {
  history.replaceState({ ...history.state, follows }, "", fragment(changes));
  for (const link of document.querySelectorAll("[data-changes]")) {
    link.setAttribute("href", fragment(JSON.parse(link.dataset.changes)));
  }
}

/** Attributes that make an `a` element change one part of the place and keep the rest. */
export const leadsTo = (changes) => ({
  href: fragment(changes),
  "data-changes": JSON.stringify(changes),
  onclick(event) {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    go(changes);
  },
});

export const toRouter = (router, far = "") => leadsTo({ router, far });

export const routerLink = (router, text = router) =>
  html("a", { class: "address", title: router, ...toRouter(router) }, text);

export const interfaceLink = ({ address, name }) => routerLink(address, name ?? address);

export const asLink = (asn) => html("a", { class: "as", ...leadsTo({ as: `AS${asn}` }) }, `AS${asn}`);

export const vantageLink = (vantage) => html("a", leadsTo({ vantage }), vantage);

export const pathLink = (target, changes = {}) =>
  html("a", { class: "address", ...leadsTo({ target, ...changes }) }, target);
