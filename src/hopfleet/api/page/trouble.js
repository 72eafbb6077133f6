// The warning that the page's figures are no longer current.

import { isRefusal } from "./api.js";
import { html } from "./dom.js";
import { clock } from "./format.js";

/** `heard` is the Unix time of the last whole answer, if there was one. */
export function drawTrouble(error, heard, hadFleet) {
  const since = heard && ` The figures below are from ${clock(heard)}.`;
  if (error.name === "TimeoutError") return ["Not up to date: the server does not answer.", since];
  if (!isRefusal(error)) return [`Not up to date: ${error.message}.`, since];
  if (!hadFleet) return ["The server has stopped, or cannot be reached.", since];
  return [
    "The fleet has stopped, or cannot be reached. ",
    html("code", {}, "hopfleet map"),
    " stops when its map is done. To see the map here, give its --state directory to ",
    html("code", {}, `hopfleet serve --listen ${location.host} --state DIR`),
    ".",
  ];
}
