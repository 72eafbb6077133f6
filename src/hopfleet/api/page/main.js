import { about, get, isRefusal, isSame, Panel, retryFailed } from "./api.js";
import { drawAs } from "./as.js";
import { drawChanges } from "./changes.js";
import { drawContents } from "./contents.js";
import { byId, html, put, redraw, stat } from "./dom.js";
import { drawEvent, drawEvents, drawMonitoring, drawTimeline, drawWarning, events, followEvents, touchingRouter } from "./events.js";
import { drawRound } from "./fleet.js";
import { count, duration, moment, percent } from "./format.js";
import { PAGE } from "./lists.js";
import { drawChart, drawHottest, drawLoads } from "./load.js";
import { drawOverview } from "./overview.js";
import { drawPath } from "./path.js";
import { followsLatest, go, place, remember } from "./place.js";
import { drawRouter } from "./router.js";
import { drawTrouble } from "./trouble.js";

const POLL_MS = 2000;
const PATIENCE_MS = 8000; // a server that works answers a poll, if only with a refusal, within 6 s

const path = new Panel(byId("path"), drawPath);
const router = new Panel(byId("router"), drawRouter);
const changes = new Panel(byId("changes"), drawChanges);
const contents = new Panel(byId("contents"), drawContents);
const overview = new Panel(byId("overview"), drawOverview);
const system = new Panel(byId("as"), drawAs);
const loads = new Panel(byId("loads"), drawLoads);

const panels = [path, router, changes, contents, overview, system, loads];

let versions = [];
let latest = null; // its number
let shown = null; // the map on the page: its manifest and names
let turn = 0; // of showMap, so that an overtaken call stops
let hasFailed = false; // the last showMap, which the next poll repeats
let heard = null; // when a poll last went well
let hasFleet = false;
let drawn = null; // the events on the page
const warned = {}; // by panel, its subject and the events that have touched that
let gestures = 0;
let suggesting = new AbortController();

/** A map's data goes with its heading, before the next map's is asked for. */
function putAway(why) {
  shown = null;
  for (const panel of panels) panel.clear();
  put(byId("summary"));
  byId("map").hidden = true;
  put(byId("no-map"), why).hidden = false;
}

/** `settle` is called whenever a panel has taken its size. */
async function showMap(mine, settle) {
  if (!versions.length) return;
  const version = followsLatest() ? latest : Number(place().map);
  byId("version").value = followsLatest() ? "" : version;
  if (!versions.includes(version)) return putAway(`Map ${place().map} is not kept here. Choose another above.`);
  remember({ map: version });
  if (shown?.manifest.version !== version) {
    putAway(`Loading map ${version}…`);
    const manifest = await get(`maps/${version}`);
    if (!manifest) throw new Error(`map ${version} is no longer kept`);
    const names = await about(manifest)("names");
    if (mine !== turn) return;
    shown = { manifest, names };
    drawMap(shown);
  }
  const { manifest, names } = shown;
  if (!followsLatest() && (place().id ?? manifest.id) !== manifest.id) {
    byId("version").selectedIndex = -1;
    return putAway(`This link is to another map ${version} than the one kept here. Choose one above.`);
  }
  remember({ id: manifest.id });
  byId("map").hidden = false;
  byId("no-map").hidden = true;
  const ask = about(manifest);
  const { vantage = names.vantages[0], target = names.prefixes[0], router: named, far } = place();
  preset("path-form", { vantage, target });
  const route = path.show({ manifest, vantage, target }, (signal) =>
    ask("path", { vantage, target, explain: true }, signal).catch((error) =>
      error.isMistake ? error : Promise.reject(error),
    ),
  );
  warnOf(mine, "path", [manifest.id, vantage, target], () => ask("path", { vantage, target }));
  const lists = contents.show({ manifest }, (signal) =>
    Promise.all(["watched", "unfinished", "unseen"].map((list) => ask(list, { limit: 0 }, signal))),
  );
  loads.show({ manifest }, async (signal) => manifest.loads.length > 0 && ask("loads", { limit: 0 }, signal));
  for (const panel of [route, lists, showOverview(manifest), showAs(manifest), showChanges(manifest)]) panel.then(settle);

  const hops = (named ? null : await route)?.hops?.filter((hop) => hop.addresses.length) ?? [];
  const name = named ?? hops[hops.length >> 1]?.interfaces[0].router;
  if (mine !== turn) return;
  preset("router-form", { router: name ?? "" });
  const around = name && router.show({ manifest, name, far }, (signal) => ask("neighbourhood", { router: name }, signal));
  warnOf(mine, "router", [manifest.id, name], async () => ({ events: around ? touchingRouter(manifest, await around) : [] }));
  if (around) around.then(settle);
  else router.clear();
}

/** Beside a panel, which keeps its answer while events come. A warning stands until the panel's
 * subject changes, or the server says that it no longer applies. */
async function warnOf(mine, panel, subject, ask) {
  const show = (found, isSure) => {
    warned[panel] = { subject, found };
    put(byId(`${panel}-events`), drawWarning(found, panel, isSure));
  };
  if (!isSame(warned[panel]?.subject, subject)) show([], true);
  const unsure = (error) => ({ events: [], events_unknown: panel === "path" && !error.isMistake });
  const answer = events.length ? await ask().catch(unsure) : { events };
  if (mine !== turn) return;
  const { found } = warned[panel];
  show(answer.events_unknown && found.length > answer.events.length ? found : answer.events, !answer.events_unknown);
}

function showOverview(manifest) {
  return overview.show({ manifest }, async (signal) => ({
    overview: await about(manifest)("overview", {}, signal),
    changes: about(manifest)("diff", { limit: PAGE }, signal).catch(() => null), // its own panel complains
  }));
}

async function showAs(manifest) {
  const { as = "" } = place();
  preset("as-form", { as });
  const asn = as.replace(/^AS\s*/i, "");
  async function ask(signal) {
    if (!/^\d+$/.test(asn) || asn >= 2 ** 32) throw new Error(`${as} is not a plain 32-bit AS number.`);
    return about(manifest)("as", { asn: Number(asn), limit: PAGE }, signal);
  }
  return as ? system.show({ manifest, as }, ask) : system.clear();
}

function showChanges(manifest) {
  const { only_vantage = "", only_target = "", only_router = "" } = place();
  preset("changes-form", { only_vantage, only_target, only_router });
  const only = { vantage: only_vantage, target: only_target, router: only_router };
  return changes.show({ manifest, only }, (signal) => about(manifest)("diff", { ...only, limit: PAGE }, signal));
}

function drawMap({ manifest, names }) {
  put(
    byId("summary"),
    stat(moment(manifest.finished), `took ${duration(manifest.finished - manifest.started)}`),
    stat(percent(manifest.traced / manifest.targets), `of ${count(manifest.targets)} targets traced`),
    stat(count(manifest.links), "links"),
    stat(count(manifest.routers), "routers"),
    stat(count(manifest.probes), "probes"),
    manifest.estimate && manifest.traced > 0 && accuracy(manifest),
    manifest.side && html("span", { class: "chip warn" }, `side map, with ${manifest.held_back.replace("all but", "only")}`),
    manifest.partial && html("span", { class: "chip warn" }, "partial"),
    manifest.loads.some(({ dropping }) => dropping) && html("span", { class: "chip bad" }, "routers dropped replies"),
  );
  for (const list of ["vantages", "routers", "prefixes"]) suggest(list, names[list]);
}

/** The manifest's is of all targets, and takes the paths of unfinished ones for wrong. */
function accuracy({ estimate, targets, traced }) {
  const [low, high] = ["low", "high"].map((end) => Math.min(1, (estimate.path_accuracy[end] * targets) / traced));
  return stat(`${percent(low)} to ${percent(high)}`, `of their paths right, by ${count(estimate.pairs)} sampled`);
}

const suggest = (list, values) => put(byId(list), values.map((value) => html("option", { value })));

/** There are too many targets to offer all, so the offer follows what is typed. */
async function suggestPrefixes({ target: input }) {
  const match = input.value;
  suggesting.abort();
  suggesting = new AbortController();
  const names = await about(shown.manifest)("names", { match }, suggesting.signal).catch(() => null);
  if (names && input.value === match) suggest("prefixes", names.prefixes);
}

/** As defaults, which leave alone whatever the user is typing. */
function preset(form, values) {
  for (const [name, value] of Object.entries(values)) byId(form)[name].defaultValue = value;
}

async function followMaps(signal) {
  // In this order, so that the list holds the latest.
  const newest = (await get("maps/latest", {}, signal))?.version;
  const found = newest ? (await get("maps", {}, signal)).versions : [];
  const before = shown?.manifest;
  const now = before && (await get(`maps/${before.version}`, {}, signal));
  const isReplaced = shown && shown.manifest === before && !isSame(before, now);
  if (isReplaced) putAway("");
  if (!found.length) putAway("The first map appears here when its round ends.");
  if (!isReplaced && !hasFailed && newest === latest && isSame(found, versions)) return;
  [versions, latest] = [found, newest];
  put(
    byId("version"),
    html("option", { value: "" }, `Map ${latest}, latest`),
    found.map((value) => html("option", { value }, `Map ${value}`)).reverse(),
  ).hidden = !found.length;
  showMapOrRetry();
}

/** Not awaited: a map can take long to open, and polls must go on. The next one tries again. */
function showMapOrRetry(settle = () => {}) {
  const mine = ++turn;
  hasFailed = false;
  put(byId("event"), drawEvent(place().event));
  showMap(mine, () => mine === turn && settle()).catch((error) => {
    if (mine !== turn) return;
    hasFailed = true;
    warn(error);
  });
}

async function followFleet(signal) {
  const [status, history] = await Promise.all([get("status", {}, signal), get("history", {}, signal)]);
  hasFleet = Boolean(status);
  byId("fleet").hidden = !status;
  if (!status) return;
  put(byId("round"), drawRound(status));
  redraw(byId("hottest"), drawHottest(status, history));
  put(byId("chart"), drawChart(status, history, byId("chart").clientWidth));
}

async function showEvents(signal) {
  put(byId("monitoring"), drawMonitoring(await followEvents(signal)));
  byId("events").hidden = !(events.length || hasFleet);
  const scrolled = byId("timeline").firstChild?.scrollTop;
  redraw(byId("timeline"), drawTimeline(hasFleet ? Date.now() / 1000 : 0));
  if (scrolled) byId("timeline").firstChild?.scrollTo(0, scrolled);
  if (drawn === events) return;
  drawn = events;
  put(byId("event-list"), drawEvents());
  if (events.length) showMapOrRetry();
}

function warn(error) {
  put(byId("trouble"), error && drawTrouble(error, heard, hasFleet)).hidden = !error;
  byId("fleet").classList.toggle("stale", Boolean(error));
  if (error) put(byId("monitoring"));
  if (isRefusal(error)) byId("fleet").hidden = byId("no-map").hidden = true;
}

async function poll() {
  if (!document.hidden) {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const outcomes = await Promise.allSettled([followMaps(signal), followFleet(signal), showEvents(signal)]);
    const failure = outcomes.find((outcome) => outcome.reason);
    if (!failure) heard = Date.now() / 1000;
    if (!failure && !byId("trouble").hidden) {
      retryFailed();
      showMapOrRetry();
    }
    warn(failure?.reason);
  }
  setTimeout(poll, POLL_MS);
}

function reveal(section) {
  const { top } = section.getBoundingClientRect();
  if (top < 0 || top > innerHeight / 2) section.scrollIntoView();
}

/** A slow panel must not pull the page back from where the user has gone since. */
function untilUserScrolls(scroll) {
  const before = gestures;
  return () => before === gestures && scroll();
}

for (const kind of ["wheel", "touchmove", "keydown", "pointerdown"]) addEventListener(kind, () => gestures++);
for (const form of document.forms) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    go(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])));
  });
}
for (const input of document.querySelectorAll("[list=prefixes]")) {
  input.addEventListener("input", suggestPrefixes);
}
byId("version").addEventListener("change", (event) => go({ map: event.target.value, id: "" }));
addEventListener("go", ({ detail: panel }) => {
  const form = byId(`${panel}-form`);
  form?.reset();
  showMapOrRetry(untilUserScrolls(() => panel && reveal(byId(panel).closest("section"))));
});
history.scrollRestoration = "manual"; // the browser's comes before the panels are filled
addEventListener("popstate", ({ state }) => {
  // An earlier entry keeps its map, and has its own folds and pages open.
  if (place().map && Number(place().map) !== latest) remember({}, false);
  for (const panel of panels) panel.clear();
  for (const form of document.forms) form.reset();
  put(byId("event-list"), drawEvents());
  showMapOrRetry(untilUserScrolls(() => scrollTo(0, state?.scrollY ?? scrollY)));
});
poll();
