// One path over the kept maps.

import { proofText } from "./changes.js";
import { html, note, table } from "./dom.js";
import { clock, milliseconds, moment, plural } from "./format.js";
import { leadsTo, routerLink } from "./place.js";

const CHANGES = {
  first: ["", "earliest"],
  same: ["good", "same hops"],
  rerouted: ["bad", "rerouted"],
  unconfirmed: ["warn", "differs, unconfirmed"],
  unknown: ["warn", "partly unknown"],
  absent: ["", "not in this map"],
};

export const drawHistory = ({ versions }) =>
  html("ol", { class: "history" }, versions.map(entry));

function entry({ version, started, finished, change, proof, measurements }) {
  const [mood, words] = CHANGES[change];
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
      html("small", {}, `${moment(started)} to ${clock(finished)}`),
      html("span", { class: `chip ${mood}` }, words),
    ),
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
