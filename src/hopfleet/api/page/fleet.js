// The round's progress, and the health of agents and replicas.

import { bar, html, note, stat } from "./dom.js";
import { clock, count, duration, moment, percent } from "./format.js";

const MAX_NAMED = 8;
// The figures come from the shards, which run only while a round probes.
const NO_FIGURES = {
  probing: "Waiting for the shards' first report.",
  publishing: "Probing is over, and the map is being built.",
};

export const drawRound = (status) => [
  status.round ? running(status.round, status.time) : idle(status),
  status.problem && html("p", { class: "note error" }, status.problem),
  agents(status.agents),
  html("h3", {}, "Replicas"),
  html("div", { class: "chips" }, status.replicas.map(replica)),
  status.workers.length > 0 && [html("h3", {}, "Workers"), html("div", { class: "chips" }, status.workers.map(replica))],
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
    round.side && note(`A side map of ${round.side}.`),
    round.remark && note(`It is ${round.remark}.`),
    round.targets > 0 ? figures(round) : note(NO_FIGURES[round.phase] ?? NO_FIGURES.probing),
  ];
}

const figures = (round) =>
  html(
    "div",
    { class: "stats" },
    stat(count(round.targets_done), `of ${count(round.targets)} last hops`),
    stat(count(round.probes), "probes"),
    stat(count(round.probes_per_s), "a second"),
    stat(count(round.waiting), "deferred"),
  );

const idle = ({ next_round: next, paused, time, side_version: side, version }) => [
  html("h2", {}, "Between rounds", paused && html("span", { class: "chip warn" }, "paused")),
  note(next ? `The next starts in ${duration(next - time)}, ${moment(next)}.` : "None is scheduled."),
  side > version && note(`Map ${side} is a side map, so map ${version} stays the latest.`),
];

function agents(all) {
  if (!all.length) return null;
  const down = all.filter(({ alive }) => !alive);
  const mood = ({ alive, deaf, trouble }) => (alive ? (deaf || trouble ? "warn" : "good") : "bad");
  return [
    html("h3", {}, "Agents", html("small", {}, `${all.length - down.length} of ${all.length} up`)),
    html(
      "div",
      { class: all.length > 100 ? "agents many" : "agents" },
      all.map((agent) => html("i", { class: mood(agent), title: [agent.name, agent.trouble].filter(Boolean).join(": ") })),
    ),
    named("Down", down),
    named("Hearing no replies", all.filter(({ deaf }) => deaf)),
    named("In other trouble", all.filter(({ alive, deaf, trouble }) => alive && !deaf && trouble)),
  ];
}

function named(label, agents) {
  const names = agents.slice(0, MAX_NAMED).map(({ name }) => name);
  const more = agents.length > MAX_NAMED && ` and ${agents.length - MAX_NAMED} more`;
  return agents.length > 0 && note(`${label}: ${names.join(", ")}`, more);
}

function replica({ name, state, leader, shards, release, disk_free_bytes: free, disk_bytes: size }) {
  const mood = { up: "good", "catching up": "warn", slow: "warn" }[state] ?? "bad";
  const work = shards.length ? `runs shards ${shards.join(", ")}` : "runs no shard";
  const title = [work, size && `${percent(free / size)} of its disk is free`, release && `release ${release}`].filter(Boolean).join("; ");
  return html("span", { class: `chip ${mood}`, title }, `${name} ${leader && state === "up" ? "leads" : state}`);
}
