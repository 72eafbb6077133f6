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
