"""What a map's words mean. The commands and the web page both say it so."""

from hopfleet.core import loads

DROPPING = {"share": loads.DROPPING_SHARE, "least": loads.DROPPING_LEAST}
PARTIAL = "which is partial"
BORROWED = ", as seen from another vantage"
UNTIED = "it is unlisted and gives no alias signal, so the map cannot tell of its other addresses"
UNDECIDED = "whose only other branch is across such an alias"
UNSEEN = "that lead into that AS, or are silent between two ASes"
SCOPES = {"prefix": "this prefix", "tree": "its tree", "other_trees": "other trees"}
ENDINGS = {
    "reached": "the target answered",
    "dark": "nothing answers after the last hop",
    "unreachable": "a router called the target unreachable",
    "packet_too_big": "a router called the probe too big",
    "loop": "the path loops",
    "no_reply": "no router answered",
    "hop_limit": "the path was still going on at the last hop limit tried",
    "blocked": "it is on the blocklist",
    "no_vantage": "no agent was alive",
    "inconclusive": "its answers disagreed, or its agents were lost",
    "abandoned": "the planner kept failing on it, or used up its probes",
    "unstable": "its route or its answers would not hold still",
    "ambiguous": "the packets fit two last hops",
    "cancelled": "the round was cancelled before its turn",
    "no_result": "the round ended before its turn",
    "withdrawn": "no target covers it",
}
BASES = {
    "quoted": "the target's own answer puts it right behind the last hop",
    "agreed": "several vantages end at the last hop",
    "single": "only one vantage is known to end at the last hop",
    "likely": "two readings fit, and the signs favour the first",
    "disputed": "other vantages end elsewhere, and may have got further",
    "ambiguous": "two readings fit, and no probe could tell",
    "unstable": "its path ended here only for a while, or was still in doubt",
}
# Destination Unreachable, by code (RFC 4443, 3.1).
UNREACHABLE = {
    0: "no route",
    1: "administratively prohibited",
    2: "beyond the source's scope",
    3: "address unreachable",
    4: "port unreachable",
    5: "source address refused",
    6: "reject route",
}
KINDS = {
    "path": "no old way is left",
    "branch": "a branch went or came",
    "ending": "it ends otherwise",
    "latency": "its round trip differs",
    "unconfirmed": "the maps cannot tell",
}
CAUSES = {
    "link_down": "link down, or routed round",
    "link_up": "link up, or newly preferred",
    "router_down": "router down, or routed round",
    "router_up": "router up, or newly preferred",
}
