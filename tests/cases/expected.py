"""The claims that today's fleet does not yet meet, on at least one shape or seed of a case."""

_MAP = "nothing_false right_answer"
_ALL = "nothing_false right_answer within_budget"

FAILING = {
    "hub_with_a_shared_fragment_counter": "right_answer",
    "one_vantage_sees_nothing_past_its_upstream": "right_answer",
    "only_the_listed_address_is_routed": "right_answer",
    "routes_change_in_mid_round": _MAP,
    "tight_limits_are_remembered": "right_answer within_budget",
    "unlisted_core_is_tight": _ALL,
    "unlisted_edges_are_tight": _ALL,
    "unreachables_have_a_limit_of_their_own": _ALL,
}
