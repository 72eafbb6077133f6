"""The cases in which a limit that nobody listed is learned only by overdrawing it."""

# By case and shape, the most of those routers' requests that may be dropped: half as much again as
# in the worst seed.
OVERDRAWN = {
    "tight_limits_are_remembered": {"for_all": 0.04, "for_each_source": 0.26},
    "unlisted_core_is_tight": {"also_upstream": 0.21, "whole_path": 0.17},
    "unlisted_edges_are_tight": {"for_each_source": 0.26, "for_all": 0.05},
    "unreachables_have_a_limit_of_their_own": {"mixed": 0.46, "whole_sites": 0.51},
}
