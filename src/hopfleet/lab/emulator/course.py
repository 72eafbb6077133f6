"""A running network: it undergoes its planned changes and those asked for, and logs them."""

import math
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import cached_property
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator._forwarding import Forwarder
from hopfleet.lab.emulator.changes import Change, Kind, Transient
from hopfleet.lab.emulator.churn import plan_of
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.patches import Patch, Patched
from hopfleet.lab.emulator.tables import ALL_ROUTES, TROUBLE, Table

CHANGE_S = 1.0  # after a route changes, in which probes that were under way may still arrive


class Former:
    """The network as it was CHANGE_S ago, which tells the probes that a change has diverted."""

    def __init__(self, network: Network) -> None:
        self.pending: deque[tuple[float, Patch, Table]] = deque()  # when due, and the troubles
        self._patched = Patched(network)
        self._forwarder = self._patched.network.forwarder

    def forwarder(self, now_s: float) -> Forwarder:
        while self.pending and self.pending[0][0] <= now_s:
            _, patch, troubles = self.pending.popleft()
            self._patched.apply(patch)
            self._forwarder = self._patched.network.troubled_forwarder(troubles)
        return self._forwarder


class Course:
    """Working out a change can take a second. So a host does that beside its probes, and gives
    the `lock` that holds them off, and the `clock` that tells when the change took effect."""

    def __init__(
        self,
        network: Network,
        lock: AbstractContextManager[object] | None = None,
        clock: Callable[[], float] | None = None,
    ) -> None:
        self.network = network  # as it is now
        self.walk = network.forwarder.walk
        lossy = np.flatnonzero(network.lossy_edges).tolist()
        self.losses = dict.fromkeys(lossy, network.shape.link_loss)  # by edge
        self.log: list[Change] = []
        self.moments_s: list[float] = []  # at which forwarding changed
        self.fresh_until_s = -math.inf  # until when `former` differs
        self.began_s = math.inf  # from when the plan counts
        self._lock, self._clock = lock or nullcontext(), clock
        self._plan = plan_of(network)
        self._next = next(self._plan, None)
        self._unsettled: list[Change] = []  # the first to settle first

    @property
    def due_s(self) -> float:
        planned_s = self.began_s + self._next.at_s if self._next else math.inf
        return min([planned_s, *(each.settled_s for each in self._unsettled)])

    def advance(self, now_s: float) -> None:
        while (due_s := self.due_s) <= now_s:
            if self._unsettled and self._unsettled[0].settled_s == due_s:
                change = self._unsettled.pop(0)
                self._commit(self._patched.patch_for(change) if _waits(change) else [], due_s)
            elif planned := self._next:
                self._next = next(self._plan, None)
                self.change(planned, due_s)

    def change(self, change: Change, now_s: float) -> Change:
        """Return it as it is logged. It overtakes an unsettled one of its subject."""
        patch = self._patched.patch_for(change)
        change = replace(change, at_s=self._clock() if self._clock else now_s)
        if change.kind is Kind.LOSS:
            self._set_loss(change)
        else:
            self._reroute(change, patch, now_s)
        self.log.append(change)
        return change

    def _set_loss(self, change: Change) -> None:
        if not len(edges := np.flatnonzero(self.network.edges["link"] == change.subject)):
            raise InputError(f"this network has no link {change.subject}")
        if not 0 <= change.loss <= 1:
            raise InputError(f"a link cannot lose {change.loss:.0%} of its packets")
        losses = self.losses | dict.fromkeys(edges.tolist(), change.loss)
        self.losses = {edge: loss for edge, loss in losses.items() if loss}

    def _reroute(self, change: Change, patch: Patch, now_s: float) -> None:
        subject = change.is_of_link, change.subject
        self._unsettled = [it for it in self._unsettled if (it.is_of_link, it.subject) != subject]
        if change.transient:
            self._unsettled = sorted([*self._unsettled, change], key=attrgetter("settled_s"))
        self._commit([] if _waits(change) else patch, now_s)

    @cached_property
    def former(self) -> Former:
        return Former(self.network)

    @cached_property
    def _patched(self) -> Patched:
        return Patched(self.network)

    def _commit(self, patch: Patch, now_s: float) -> None:
        network = self._patched.network
        troubles = np.zeros(len(network.edges), TROUBLE)
        for each in self._unsettled:
            route = ALL_ROUTES if each.is_of_link else each.subject
            troubles[_troubled(network, each)] = route, [None, *Transient].index(each.transient)
        former = self.former  # its tables are copied without the lock
        with self._lock:
            self._patched.apply(patch)
            self.network, self.walk = network, network.troubled_forwarder(troubles).walk
            self.moments_s.append(self._clock() if self._clock else now_s)
            self.fresh_until_s = self.moments_s[-1] + CHANGE_S
            former.pending.append((self.fresh_until_s, patch, troubles))


def _waits(change: Change) -> bool:
    return change.routed_s > change.at_s


def _troubled(network: Network, change: Change) -> Table:
    """By edge: whether it is the link, or leads into the class's origin."""
    edges, domains = network.edges, network.routers["domain"]
    if change.is_of_link:
        return np.asarray(edges["link"] == change.subject)
    origin = network.routes["domain"][change.subject]
    return np.asarray((domains[edges["far"]] == origin) & (domains[edges["near"]] != origin))
