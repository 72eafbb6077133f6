// One path over the kept maps.

import { proofText, timesText } from "./changes.js";
import { html, note, table } from "./dom.js";
import { clock, milliseconds, moment, plural } from "./format.js";
import { leadsTo, routerLink } from "./place.js";
import { endingOf } from "./words.js";

const CHANGES = {
  first: ["", "earliest"],
  same: ["good", "same hops"],
  rerouted: ["bad", "rerouted"],
  unconfirmed: ["warn", "differs, unconfirmed"],
  unknown: ["warn", "partly unknown"],
  absent: ["", "not in this map"],
};

export const drawHistory = ({ versions, prefix }) =>
  html("ol", { class: "history" }, versions.map((each) => entry(each, prefix)));

const chip = ([mood, words]) => html("span", { class: `chip ${mood}` }, words);

const through = (words, addresses) =>
  addresses.length > 0 && note(words, html("span", { class: "address" }, addresses.join(" ")));

function entry(found, prefix) {
  const { version, started, finished, change, changes, proof, route, lost, gained, measurements } = found;
  const chips = [
    (change !== "same" || !changes.length) && CHANGES[change],
    change === "rerouted" && changes.includes("unconfirmed") && ["warn", "more may differ"],
    changes.includes("ending") && ["bad", "another ending"],
    changes.includes("latency") && ["warn", timesText(found)],
  ];
  const replies = measurements.map(({ hop, address, rtt_ms: rtt }) => [
    hop,
    routerLink(address),
    milliseconds(rtt),
  ]);
  return html(
    "li",
    {},
    html(
      "h3",
      {},
      html("a", leadsTo({ map: version }), `Map ${version}`),
      html("small", {}, `${moment(started)} to ${clock(finished)}`, found.partial && ", partial"),
      chips.filter(Boolean).map(chip),
    ),
    route && route.prefix !== prefix && note(`By the target ${route.prefix}.`),
    route && note("Ending: ", endingOf(route), "."),
    through("No longer through ", lost),
    through("Now through ", gained),
    through("Not seen this time, and perhaps only missed: ", found.only_before),
    through("Not seen last time, and perhaps only missed: ", found.only_now),
    proof && note(proofText(proof)),
    replies.length > 0 &&
      html(
        "details",
        {},
        html("summary", {}, `${plural(replies.length, "reply", "replies")} to this pair`),
        html("div", { class: "scroll" }, table([">hop", "From", ">time"], replies)),
      ),
  );
}
