"""The claims that today's fleet does not yet meet, for a case's shape or for one seed of it."""

FAILING = {
    # A limit that nobody listed is learned only by overdrawing it, in this case and all below.
    "tight_limits_are_remembered": {
        "for_all": "within_budget",
        "for_each_source": "within_budget",
    },
    "unlisted_core_is_tight": {
        "also_upstream": "within_budget",
        "whole_path": "within_budget",
    },
    "unlisted_edges_are_tight": {"for_each_source": "within_budget", "for_all": "within_budget"},
    "unreachables_have_a_limit_of_their_own": {
        "mixed": "within_budget",
        "whole_sites": "within_budget",
    },
}
