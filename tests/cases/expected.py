"""The claims that today's fleet does not yet meet, for a case's shape or for one seed of it."""

FAILING = {
    # The search stops with a few of a bundle's eight links unseen.
    "hub_with_a_shared_fragment_counter": {"in_bundles": "right_answer"},
    # The link into the router that resets hop limits is missed with its vantage.
    "one_vantage_sees_nothing_past_its_upstream": {"resets_hop_limit": "right_answer"},
    # Flows to other addresses of the prefix are refused, and a few branches go unseen.
    "only_the_listed_address_is_routed": {"rejected": "right_answer"},
    # A limit that nobody listed is learned only by overdrawing it, in this case and all below.
    "tight_limits_are_remembered": {
        "for_all": "within_budget",
        "for_each_source": "within_budget",
    },
    "unlisted_core_is_tight": {
        "also_upstream": "right_answer within_budget",
        "whole_path": "within_budget",
    },
    "unlisted_edges_are_tight": {"for_each_source": "within_budget", "for_all": "within_budget"},
    "unreachables_have_a_limit_of_their_own": {
        "mixed": "within_budget",
        "whole_sites": "within_budget",
    },
}
