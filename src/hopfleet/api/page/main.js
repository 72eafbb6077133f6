import { about, get, isRefusal, Panel } from "./api.js";
import { drawChanges } from "./changes.js";
import { drawContents } from "./contents.js";
import { byId, html, put, stat } from "./dom.js";
import { drawRound } from "./fleet.js";
import { count, duration, moment, percent } from "./format.js";
import { PAGE } from "./lists.js";
import { drawChart, drawHottest } from "./load.js";
import { drawPath } from "./path.js";
import { followsLatest, go, place, settleOn } from "./place.js";
import { drawRouter } from "./router.js";
import { drawTrouble } from "./trouble.js";

const POLL_MS = 2000;
const PATIENCE_MS = 8000; // a server that works answers a poll, if only with a refusal, within 6 s

const path = new Panel(byId("path"), drawPath);
const router = new Panel(byId("router"), drawRouter);
const changes = new Panel(byId("changes"), drawChanges);
const contents = new Panel(byId("contents"), drawContents);

let versions = [];
let shown = null; // the map on the page: its manifest and names
let turn = 0; // of showMap, so that an overtaken call stops
let heard = null; // when a poll last went well
let hasFleet = false;

async function showMap() {
  const mine = ++turn;
  if (!versions.length) return;
  const version = followsLatest() ? versions.at(-1) : Number(place().map);
  const isKept = versions.includes(version);
  put(byId("no-map"), `Map ${place().map} is not kept here. Choose another above.`).hidden = isKept;
  byId("version").value = followsLatest() ? "" : version;
  byId("map").hidden = byId("summary").hidden = !isKept;
  if (!isKept) return;
  settleOn(version);
  const ask = about(version);
  if (shown?.manifest.version !== version) {
    const [manifest, names] = await Promise.all([get(`maps/${version}`), ask("names")]);
    if (mine !== turn) return;
    shown = { manifest, names };
    drawMap(shown);
  }
  const { vantage = shown.names.vantages[0], target = shown.names.prefixes[0] } = place();
  preset("path-form", { vantage, target });
  const route = ask("path", { vantage, target, explain: true });
  path.show({ version, vantage, target }, () => route);
  contents.show({ version, manifest: shown.manifest }, () =>
    Promise.all([ask("watched", { limit: 0 }), ask("unfinished", { limit: 0 }), ask("unseen")]),
  );
  showChanges(version);

  const hops = (await route.catch(() => null))?.hops.filter((hop) => hop.addresses.length) ?? [];
  const name = place().router ?? hops[hops.length >> 1]?.interfaces[0].router;
  if (mine !== turn || !name) return;
  preset("router-form", { router: name });
  router.show({ version, name, far: place().far }, () => ask("neighbourhood", { router: name }));
}

function showChanges(version) {
  const { only_vantage = "", only_target = "", only_router = "" } = place();
  preset("changes-form", { only_vantage, only_target, only_router });
  const only = { vantage: only_vantage, target: only_target, router: only_router };
  changes.show({ version, only }, () => about(version)("diff", { ...only, limit: PAGE }));
}

function drawMap({ manifest, names }) {
  const accuracy = manifest.estimate?.path_accuracy.value;
  put(
    byId("summary"),
    stat(moment(manifest.finished), `took ${duration(manifest.finished - manifest.started)}`),
    stat(percent(manifest.traced / manifest.targets), `of ${count(manifest.targets)} targets traced`),
    stat(count(manifest.links), "links"),
    stat(count(manifest.routers), "routers"),
    stat(count(manifest.probes), "probes"),
    accuracy !== undefined && stat(percent(accuracy), "of sampled paths right"),
    manifest.partial && html("span", { class: "chip warn" }, "partial"),
  );
  for (const list of ["vantages", "routers", "prefixes"]) suggest(list, names[list]);
}

const suggest = (list, values) => put(byId(list), values.map((value) => html("option", { value })));

/** There are too many targets to offer all, so the offer follows what is typed. */
async function suggestPrefixes({ target: input }) {
  const match = input.value;
  const names = await about(shown.manifest.version)("names", { match }).catch(() => null);
  if (names && input.value === match) suggest("prefixes", names.prefixes);
}

/** As defaults, which leave alone whatever the user is typing. */
function preset(form, values) {
  for (const [name, value] of Object.entries(values)) byId(form)[name].defaultValue = value;
}

async function followMaps(signal) {
  const found = (await get("maps", {}, signal)).versions;
  if (!found.length) put(byId("no-map"), "The first map appears here when its round ends.").hidden = false;
  if (String(found) === String(versions)) return;
  versions = found;
  put(
    byId("version"),
    html("option", { value: "" }, `Map ${found.at(-1)}, latest`),
    found.map((value) => html("option", { value }, `Map ${value}`)).reverse(),
  ).hidden = !found.length;
  showMapOrRetry();
}

/** Not awaited: a map can take long to open, and polls must go on. The next one tries again. */
function showMapOrRetry() {
  showMap().catch((error) => {
    versions = [];
    warn(error);
  });
}

async function followFleet(signal) {
  const [status, history] = await Promise.all([get("status", {}, signal), get("history", {}, signal)]);
  hasFleet = Boolean(status);
  byId("fleet").hidden = !status;
  if (!status) return;
  put(byId("round"), drawRound(status));
  put(byId("hottest"), drawHottest(status, history));
  put(byId("chart"), drawChart(status, history, byId("chart").clientWidth));
}

function warn(error) {
  put(byId("trouble"), error && drawTrouble(error, heard, hasFleet)).hidden = !error;
  byId("fleet").classList.toggle("stale", Boolean(error));
  if (isRefusal(error)) byId("fleet").hidden = byId("no-map").hidden = true;
}

async function poll() {
  if (!document.hidden) {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const outcomes = await Promise.allSettled([followMaps(signal), followFleet(signal)]);
    const failure = outcomes.find((outcome) => outcome.reason);
    if (!failure) heard = Date.now() / 1000;
    if (!failure && !byId("trouble").hidden) showMapOrRetry(); // for the panels that failed meanwhile
    warn(failure?.reason);
  }
  setTimeout(poll, POLL_MS);
}

for (const form of document.forms) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    go(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])));
  });
}
for (const input of document.querySelectorAll("[list=prefixes]")) {
  input.addEventListener("input", suggestPrefixes);
}
byId("version").addEventListener("change", (event) => go({ map: event.target.value }));
addEventListener("popstate", () => {
  for (const form of document.forms) form.reset();
  showMapOrRetry();
});
poll();
