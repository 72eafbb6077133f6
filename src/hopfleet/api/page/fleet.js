// The round's progress, and the health of agents and replicas.

import { bar, html, note, stat } from "./dom.js";
import { clock, count, duration, moment, percent } from "./format.js";

const MAX_NAMED = 8;

export const drawRound = (status) => [
  status.round ? running(status.round, status.time) : idle(status),
  status.problem && html("p", { class: "note error" }, status.problem),
  agents(status.agents),
  html("h3", {}, "Replicas"),
  html("div", { class: "chips" }, status.replicas.map(replica)),
];

function running(round, now) {
  const end = round.expected_end;
  return [
    html(
      "h2",
      {},
      `Round ${round.number}`,
      html("span", { class: `chip ${round.phase === "probing" ? "good" : ""}` }, round.phase),
      round.late_s > 0 && html("span", { class: "chip warn" }, `${duration(round.late_s)} late`),
    ),
    html(
      "div",
      { class: "progress" },
      html("b", {}, percent(round.progress)),
      html(
        "span",
        {},
        `${duration(now - round.started)} in`,
        end && `, ends about ${clock(end)} (${duration(end - now)} left)`,
      ),
      bar(round.progress),
    ),
    html(
      "div",
      { class: "stats" },
      stat(count(round.targets_done), `of ${count(round.targets)} targets`),
      stat(count(round.probes), "probes"),
      stat(count(round.probes_per_s), "a second"),
      stat(count(round.waiting), "deferred"),
    ),
  ];
}

const idle = ({ next_round: next, paused, time }) => [
  html("h2", {}, "Between rounds", paused && html("span", { class: "chip warn" }, "paused")),
  note(next ? `The next starts in ${duration(next - time)}, ${moment(next)}.` : "None is scheduled."),
];

function agents(all) {
  if (!all.length) return null;
  const down = all.filter((agent) => !agent.alive).map((agent) => agent.name);
  const more = down.length > MAX_NAMED ? ` and ${down.length - MAX_NAMED} more` : "";
  return [
    html("h3", {}, "Agents", html("small", {}, `${all.length - down.length} of ${all.length} up`)),
    html(
      "div",
      { class: all.length > 100 ? "agents many" : "agents" },
      all.map(({ name, alive }) => html("i", { class: alive ? "good" : "bad", title: name })),
    ),
    down.length > 0 && note(`Down: ${down.slice(0, MAX_NAMED).join(", ")}${more}`),
  ];
}

function replica({ name, state, leader, shards }) {
  const mood = { up: "good", down: "bad", "disk full": "bad" }[state] ?? "warn";
  const title = shards.length ? `runs shards ${shards.join(", ")}` : "runs no shard";
  return html("span", { class: `chip ${mood}`, title }, `${name} ${leader && state === "up" ? "leads" : state}`);
}
