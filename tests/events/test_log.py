from itertools import islice

import pytest

from hopfleet.core.events import Kind, Witness
from hopfleet.events import log
from hopfleet.events.log import EventLog, LogEntry, Query
from hopfleet.events.reading import read_events
from tests.support.events import change


def filled(count, **fields):
    kept = EventLog(**fields)
    for n in range(count):
        kept.apply(LogEntry(kept.news([change(n, at=100 + n)])))
    return kept


def test_the_log_and_the_webhooks_queue_are_bounded(monkeypatch):
    monkeypatch.setattr(log, "MAX_KEPT", 5)
    monkeypatch.setattr(log, "MAX_OPEN", 7)
    kept = filled(12, delivered=3)
    assert [each.id for each in kept.events] == [8, 9, 10, 11, 12]
    assert (kept.backlog, kept.dropped, len(kept.open)) == (5, 4, 7)
    assert not kept.news([change(5, at=999)]), "an open event outlasts the log"

    warnings = []
    read = read_events(lambda query, _: kept.page(query), Query(3, limit=2), warn=warnings.append)
    assert list(read) == kept.events
    assert warnings == ["events 4 to 7 are no longer kept"]


def test_a_page_goes_by_id_and_by_time():
    def ids(**query):
        return [each.id for each in filled(5).page(Query(**query)).events]

    assert ids(after=2, limit=2) == [3, 4]
    assert ids(since=103) == [4, 5]
    assert ids(after=99) == []


def test_an_event_that_is_older_than_its_subjects_last_is_not_saved():
    kept = filled(1)
    kept.apply(LogEntry(kept.news([change(0, "", at=200)])))
    assert not kept.news([change(0, at=101)])
    assert kept.news([change(0, at=201)])


def test_a_monitor_is_told_all_of_what_is_open_or_has_changed_lately():
    kept = filled(3)
    kept.apply(LogEntry(kept.news([change(0, "", at=200), change(1, "", at=300)])))
    assert [each.id for each in kept.history(250 + log.FOR_GOOD_S)] == [2, 3, 5]


def test_origins_that_join_a_shared_event_are_saved_without_another():
    def lost(n):
        witnesses = (Witness("v", f"3fff:{n}::1", 0, 5, "2001:db8::1"),)
        return change("reach past x", at=100 + n, kind=Kind.UNREACHABLE, witnesses=witnesses)

    kept, saved = EventLog(), [b""]
    for reported in [lost(0), lost(1)], [lost(0), lost(2)]:
        kept.apply(entry := kept.entry_for(reported))
        saved.append(log.encoded(entry))
    for each in kept, EventLog.replayed(saved), EventLog.replayed([log.encoded(kept)]):
        assert [len(it.witnesses) for it in (*each.events, *each.history(0))] == [1, 3]
    kept.apply(kept.entry_for([lost(3), change("reach past x", "", at=200, kind=Kind.REACHABLE)]))
    assert not kept.joined
    told = EventLog.replayed([log.encoded(kept)]).history(0)
    assert [len(each.witnesses) for each in told] == [3, 0], "each of them may relapse"


def test_a_new_map_ends_no_outage():
    kept = filled(1)
    kept.apply(LogEntry(kept.news([change("route", "by x", at=100, kind=Kind.REROUTED)])))
    counts = [len(kept.standing(mapped_at)) for mapped_at in (50, 150, 150 + log.FOR_GOOD_S)]
    assert counts == [2, 1, 0]


@pytest.mark.parametrize("since_restore", [1, 3, 5])
def test_a_reader_misses_nothing_across_a_restore(since_restore):
    kept, warnings = filled(5), []
    read = read_events(lambda query, _: kept.page(query), Query(), warn=warnings.append)
    assert len(list(islice(read, 5))) == 5
    kept = filled(2)
    kept.apply(LogEntry(kept.news([change(-n - 1, at=500) for n in range(since_restore)])))
    assert list(read) == kept.events[2:]
    assert "put back to a backup" in warnings[0]
