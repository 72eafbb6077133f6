// What a map holds and what it lacks: targets, watched paths, unseen routers, and its files.

import { about, fold, ROOT } from "./api.js";
import { html, note, remark } from "./dom.js";
import { count, exact, milliseconds, plural } from "./format.js";
import { among, paged, tabs } from "./lists.js";
import { interfaceLink, pathLink, routerLink, vantageLink } from "./place.js";
import { ENDINGS } from "./words.js";

export function drawContents({ manifest }, [watched, unfinished, unseen]) {
  const ask = about(manifest);
  const missing = Object.entries(manifest.missing.vantages);
  const reasons = Object.entries(unfinished.reasons).map(([why, n]) => `${count(n)} ${why} (${ENDINGS[why]})`);
  const asked = (question, total, items, row) => async (page, signal) => {
    const answer = await ask(question, page, signal);
    return { total: answer[total], rows: answer[items].map(row) };
  };
  const untraced = asked("unfinished", "count", "targets", (target) => [
    pathLink(target.prefix),
    target.reason,
    target.last_hop ? routerLink(target.last_hop) : target.candidates.length > 0 && `perhaps ${target.candidates.join(" or ")}`,
  ]);
  const byReason = (page, reason = page.match.toLowerCase()) =>
    Object.hasOwn(unfinished.reasons, reason) ? { ...page, match: "", reason } : page;
  return [
    tabs("contents", [
      {
        label: watched.in_doubt ? `watched, ${count(watched.in_doubt)} in doubt` : "paths watched",
        total: watched.count,
        headings: ["Vantage", "Prefix", "Last hop", ">time", ""],
        filter: "a vantage or a prefix",
        load: asked("watched", "count", "paths", watchedRow),
      },
      {
        label: "targets unfinished",
        total: unfinished.count,
        headings: ["Prefix", "Reason", "Last hop"],
        filter: "a prefix, or a whole reason",
        load: (page, signal) => untraced(byReason(page), signal),
      },
      {
        label: "vantages missing",
        total: missing.length,
        headings: ["Vantage", "Reason"],
        load: among(missing, (row) => row, (row) => row),
      },
      {
        label: "inventory routers unseen",
        total: unseen.length,
        headings: ["Router", ">interfaces"],
        load: among(
          unseen,
          ({ name, addresses }) => [name, ...addresses],
          ({ name, addresses }) => [name, addresses.length],
        ),
      },
      {
        label: "targets in all",
        total: manifest.targets,
        headings: ["Prefix"],
        load: asked("names", "prefix_count", "prefixes", (prefix) => [pathLink(prefix)]),
      },
    ]),
    reasons.length > 0 && note(`Unfinished targets: ${reasons.join("; ")}.`),
    fold("contents.vantages", "Which vantages earn their place?", (signal) => ask("vantages", {}, signal), drawVantages),
    fold("contents.files", "Download this map", (signal) => ask("files", {}, signal), (found) =>
      drawFiles(manifest, found.files),
    ),
  ];
}

function watchedRow({ vantage, prefix, status, ending, unmeasured, basis, last_hop: last, rtt_ms: rtt }) {
  const gaps = unmeasured.length > 0 && `${plural(unmeasured.length, "hop")} unmeasured`;
  const doubt = status === "traced" ? gaps || (ending === "inconclusive" && ending) : ending;
  return [
    vantage,
    pathLink(prefix, { vantage }),
    last && interfaceLink(last),
    rtt !== null && milliseconds(rtt),
    html("span", { class: `chip ${doubt ? "warn" : "good"}`, title: `basis: ${basis ?? "none"}` }, doubt || "measured"),
  ];
}

function drawVantages({ links, vantages }) {
  const row = ({ name, label, missing, only, links: all }) => [[vantageLink(name), remark(label), remark(missing)], exact(only), exact(all)];
  return [
    note(`Of ${plural(links, "link")}, those on one vantage's paths alone would leave the map with it.`),
    paged("contents.vantages", { headings: ["Vantage", ">only its", ">links"], load: among(vantages, ({ name, label }) => [name, label], row) }),
  ];
}

function drawFiles({ version, id }, files) {
  const row = ({ name, bytes }) => [
    html("a", { href: `v1/maps/${id}/files/${name}`, download: "" }, name),
    exact(bytes),
  ];
  return [
    note("All of it: ", html("code", {}, `hopfleet fetch ${version} --api ${ROOT} --out DIR`)),
    paged("contents.files", { headings: ["File", ">bytes"], load: among(files, ({ name }) => [name], row) }),
  ];
}
