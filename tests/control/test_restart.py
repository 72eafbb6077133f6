import itertools

import pytest

from hopfleet.control.restart import Disk, NoSafeRestart, plan_restart
from hopfleet.control.wal import UNREADABLE, LogEnd


def log(term, index, cluster=7):
    return LogEnd(cluster, term, index)


def plan(*logs, learner="", crashed=""):
    named = zip("abcde", logs, strict=False)
    return plan_restart({n: Disk(n, end, n in learner, n in crashed) for n, end in named})


@pytest.mark.parametrize("size", [1, 3, 5])
def test_a_bare_majority_starts_and_has_the_most_advanced_log(size):
    for logs in itertools.product([None, log(2, 90), log(3, 5), log(3, 6)], repeat=size):
        held = [end for end in logs if end]
        for crashed in "", "a", "bc":
            if len(held) > size // 2:
                chosen = plan(*logs, crashed=crashed)
                assert len(chosen.visits) == size // 2 + 1 and not chosen.new_cluster
                kept = [logs["abcde".index(name)] for name in chosen.visits - chosen.blank]
                assert max(kept) == max(held)
            elif held:
                with pytest.raises(NoSafeRestart, match=f"only {len(held)} of {size}"):
                    plan(*logs, crashed=crashed)


def test_a_cluster_is_new_only_if_none_ever_had_a_leader():
    assert plan(None, None, None).new_cluster
    assert plan(None, log(1, 3), None).visits == set("abc")
    assert not plan(log(1, 3), log(1, 3), None).new_cluster  # as a restored backup looks
    with pytest.raises(NoSafeRestart):
        plan(*[log(0, 0, UNREADABLE)] * 3)


def test_learners_crashes_and_other_clusters_are_passed_over():
    assert plan(log(2, 9), log(2, 9), log(2, 8), learner="a").visits == set("bc")
    assert plan(log(2, 9), log(2, 9), log(2, 8), crashed="a").visits == set("bc")
    assert plan(log(9, 9, cluster=8), log(2, 9), log(2, 8)).visits == set("bc")
    assert "a" in plan(log(2, 10), log(2, 9), log(2, 8), learner="a").visits


def test_only_a_disk_that_adds_nothing_is_emptied_to_stand_in_for_a_learner():
    for spare in None, log(2, 8):
        chosen = plan(log(2, 9), log(2, 9), spare, learner="a")
        assert (chosen.visits, chosen.blank) == (set("bc"), set("c"))
    assert plan(None, log(2, 9), None, learner="a").blank == {"c"}
    assert plan(log(2, 5), log(2, 9), None, crashed="a").blank == {"c"}
    assert not plan(log(2, 9), log(2, 9), log(2, 9), learner="a").blank
    assert not plan(log(2, 8), log(2, 9), log(2, 9), learner="a", crashed="c").blank


@pytest.mark.parametrize("witnesses", ["a", "b", "ab"])
def test_members_that_cannot_reach_each_other_are_not_started_as_the_majority(witnesses):
    cuts = {n: frozenset("ab") - {n} if n in witnesses else frozenset() for n in "abc"}
    for logs in itertools.product([log(2, 90), log(3, 5), log(3, 6)], repeat=3):
        disks = {n: Disk(n, end, cut_from=cuts[n]) for n, end in zip("abc", logs, strict=True)}
        chosen = plan_restart(disks)
        assert len(chosen.visits) == 2 and "c" in chosen.visits
        assert max(disks[name].log for name in chosen.visits - chosen.blank) == max(logs)
        assert plan_restart(disks | {"c": Disk("c", logs[2])}) == plan(*logs)  # an earlier release


def test_a_member_that_has_failed_is_not_emptied_to_stand_in_for_another():
    for logs in itertools.product([log(2, 90), log(3, 5)], repeat=3):
        named = zip("abc", logs, strict=True)
        disks = {n: Disk(n, end, crashed=True, cut_from=frozenset()) for n, end in named}
        assert not plan_restart(disks).blank


def test_one_that_has_failed_may_run_on_a_copy_only_if_none_can_stand_in():
    same = [log(2, 9)] * 3
    assert plan(*same, crashed="b").irreplaceable is None
    assert plan(log(2, 10), *same[1:], crashed="abc").irreplaceable == "a"
    assert plan(None, *same[1:], learner="a", crashed="b").irreplaceable == "b"
    assert plan(log(2, 9), crashed="a").irreplaceable is None  # no write would be on a disk
