// What a map's words mean.

export const ENDINGS = {
  reached: "the target answered",
  dark: "nothing answers after the last hop",
  unreachable: "a router called the target unreachable",
  packet_too_big: "a router called the probe too big",
  loop: "the path loops",
  no_reply: "no router answered",
  hop_limit: "the path was still going on at the last hop limit tried",
  blocked: "it is on the blocklist",
  no_vantage: "no agent was alive",
  abandoned: "the planner kept failing on it, or used up its probes",
  inconclusive: "its answers disagreed, or its agents were lost",
  cancelled: "the round was cancelled before its turn",
  no_result: "the round ended before its turn",
  withdrawn: "no target covers it",
};

export const BASES = {
  quoted: "the target's own answer puts it right behind the last hop",
  agreed: "several vantages end at the last hop",
  single: "only one vantage is known to end at the last hop",
  likely: "two readings fit, and the signs favour the first",
  ambiguous: "two readings fit, and nothing favours either",
};

export const SCOPES = { prefix: "this prefix", tree: "its tree", other_trees: "other trees" };

// Destination Unreachable, by code (RFC 4443, 3.1).
const UNREACHABLE = [
  "no route",
  "administratively prohibited",
  "beyond the source's scope",
  "address unreachable",
  "port unreachable",
  "source address refused",
  "reject route",
];

export const coded = (words, code) => (code === null ? words : `${words} (${UNREACHABLE[code] ?? `code ${code}`})`);
