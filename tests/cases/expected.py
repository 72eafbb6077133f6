"""The claims that today's fleet does not yet meet, on at least one shape or seed of a case."""

_MAP = "nothing_false right_answer"
_ALL = "nothing_false right_answer within_budget"

FAILING = {
    "all_packets_are_lost_for_a_while": _MAP,
    "long_silence": _MAP,
    "one_vantage_sees_nothing_past_its_upstream": _MAP,
    "only_the_listed_address_is_routed": _MAP,
    "router_answers_as_the_destination": _ALL,
    "router_answers_late": _MAP,
    "router_forwards_expired_packets": _MAP,
    "routes_change_in_mid_round": _MAP,
    "sites_share_a_unique_local_address": _MAP,
    "target_answers_from_another_address": _MAP,
    "tight_limits_are_remembered": _ALL,
    "two_routers_of_a_path_share_an_address": _MAP,
    "unlisted_core_is_tight": _ALL,
    "unlisted_edges_are_tight": _ALL,
    "unreachables_have_a_limit_of_their_own": _ALL,
}
