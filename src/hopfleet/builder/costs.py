"""What each of the planner's steps cost: its probes, and its replies from the busiest hub."""

from collections import Counter, defaultdict

import numpy as np
import pyarrow as pa

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import NONE, Array, to_numpy
from hopfleet.core.probes import Outcome
from hopfleet.mapfile.manifest import Cost

_UNSENT = Outcome.NOT_SENT, Outcome.LATE  # rows that stand for no further probe
_ERRORS = Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG


class Costs:
    def __init__(self, book: AddressBook) -> None:
        self._book = book
        # For each part and step: its probes, who sent errors, and how many. Threads append.
        self._parts: list[tuple[str, int, Array, Array]] = []

    def hear(self, hops: pa.Table) -> None:
        steps, senders = (
            column.combine_chunks().dictionary_encode()
            for column in (hops["step"].fill_null("unknown"), hops["responder"])
        )
        ids = np.append(self._book.ids(senders.dictionary), NONE)
        sender, step = to_numpy(senders.indices.fill_null(len(ids) - 1)), to_numpy(steps.indices)
        outcome = to_numpy(hops["outcome"])
        is_sent, is_error = ~np.isin(outcome, _UNSENT), np.isin(outcome, _ERRORS)
        for number, name in enumerate(steps.dictionary.to_pylist()):
            is_own = step == number
            errors = np.bincount(sender[is_own & is_error], minlength=len(ids))
            some = np.flatnonzero((errors > 0) & (ids != NONE))
            self._parts.append((name, int((is_own & is_sent).sum()), ids[some], errors[some]))

    def by_step(self, router: Array) -> dict[str, Cost]:
        """The most probes first. `router` is by address. The census does not count toward which
        is the hub, or that would be the largest last hop."""
        probes = Counter[str]()
        errors = defaultdict[str, Array](lambda: np.zeros(len(router) + 1, np.int64))
        for name, sent, senders, counts in self._parts:
            probes[name] += sent
            np.add.at(errors[name], router[senders], counts)
        hub = np.argmax(sum(each for name, each in errors.items() if name != "census"))
        ranked = sorted((+probes).items(), key=lambda each: (-each[1], each[0]))
        return {name: Cost(sent, int(errors[name][hub])) for name, sent in ranked}
