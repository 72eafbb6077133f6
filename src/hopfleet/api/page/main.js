import { get, Panel } from "./api.js";
import { drawChanges, drawGaps } from "./changes.js";
import { byId, html, put, stat } from "./dom.js";
import { drawRound } from "./fleet.js";
import { count, duration, moment, percent } from "./format.js";
import { drawChart, drawHottest } from "./load.js";
import { drawPath } from "./path.js";
import { go, place } from "./place.js";
import { drawRouter } from "./router.js";

const POLL_MS = 2000;
const ROWS = 50;

const path = new Panel(byId("path"), drawPath);
const router = new Panel(byId("router"), drawRouter);
const changes = new Panel(byId("changes"), drawChanges);
const gaps = new Panel(byId("gaps"), drawGaps);

let versions = [];
let shown = null; // the map on the page: its manifest and names
let turn = 0; // of showMap, so that an overtaken call stops

async function showMap() {
  const mine = ++turn;
  const wanted = Number(place().map);
  const version = versions.includes(wanted) ? wanted : versions.at(-1);
  if (!version) return;
  // Every question names the version, so the page never mixes two rounds.
  const ask = (question, query) => get(`maps/${version}/${question}`, query);
  if (shown?.manifest.version !== version) {
    const [manifest, names] = await Promise.all([get(`maps/${version}`), ask("names")]);
    if (mine !== turn) return;
    shown = { manifest, names };
    drawMap(shown);
  }
  byId("version").value = version === wanted ? version : "";
  const { vantage = shown.names.vantages[0], target = shown.names.prefixes[0] } = place();
  preset("path-form", { vantage, target });
  const route = ask("path", { vantage, target, explain: true });
  path.show({ version, vantage, target }, () => route);
  gaps.show({ version }, () => Promise.all([ask("unfinished", { limit: ROWS }), ask("unseen")]));
  changes.show({ version }, () => ask("diff", { limit: ROWS }));

  const hops = (await route.catch(() => null))?.hops.filter((hop) => hop.addresses.length) ?? [];
  const name = place().router ?? hops[hops.length >> 1]?.interfaces[0].router;
  if (mine !== turn || !name) return;
  preset("router-form", { router: name });
  router.show({ version, name }, () => ask("neighbourhood", { router: name }));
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
  for (const [list, values] of Object.entries(names)) {
    put(byId(list), values.map((value) => html("option", { value })));
  }
  byId("map").hidden = byId("version").hidden = false;
}

/** As defaults, which leave alone whatever the user is typing. */
function preset(form, values) {
  for (const [name, value] of Object.entries(values)) byId(form)[name].defaultValue = value;
}

async function followMaps() {
  const found = (await get("maps")).versions;
  byId("no-map").hidden = found.length > 0;
  if (String(found) === String(versions) && shown) return;
  versions = found;
  put(
    byId("version"),
    html("option", { value: "" }, `Map ${found.at(-1)}, latest`),
    found.map((value) => html("option", { value }, `Map ${value}`)).reverse(),
  );
  await showMap();
}

async function followFleet() {
  const [status, history] = await Promise.all([get("status"), get("history")]);
  byId("fleet").hidden = !status;
  if (!status) return;
  put(byId("round"), drawRound(status));
  put(byId("hottest"), drawHottest(status, history));
  put(byId("chart"), drawChart(status, history, byId("chart").clientWidth));
}

async function poll() {
  if (!document.hidden) {
    const outcomes = await Promise.allSettled([followMaps(), followFleet()]);
    const failure = outcomes.find((outcome) => outcome.reason);
    put(byId("trouble"), `Not up to date: ${failure?.reason.message}`).hidden = !failure;
  }
  setTimeout(poll, POLL_MS);
}

for (const form of document.forms) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    go(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])));
    showMap(); // the same question again is a retry
  });
}
byId("version").addEventListener("change", (event) => go({ map: event.target.value }));
addEventListener("hashchange", () => {
  for (const form of document.forms) form.reset();
  showMap();
});
poll();
