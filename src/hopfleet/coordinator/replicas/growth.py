"""Adding two replicas to a running fleet.

1. The operator invites them. Until they have copied the store, and all run, nothing else changes.
2. The first replica accepts them, and the others follow any that has. Each stores that, and from
   then on its votes name the newcomers, so that every caller counts majorities by the longer list.
3. Once most have accepted, no majority of the shorter list can be formed, and the newcomers start.
4. The others restart with the longer list, one at a time, while all are up.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config, Replica
from hopfleet.coordinator.replicas.greetings import Basis, Greeting
from hopfleet.coordinator.replicas.roster import EAGER_S, Roster
from hopfleet.coordinator.replicas.stored_set import names_of, store_newcomers
from hopfleet.coordinator.view import View
from hopfleet.net import Method, Peer, Refused, Role, Server
from hopfleet.store.quorum import NEWCOMERS

LOOK_S = 0.5
STRANDED_S = 30.0  # without a control store: it may be waiting for all to have the longer list

# The answer is what the replica awaits.
INVITE = Method("replica.invite", tuple[Replica, ...], str, callers={Role.OPERATOR})


class Growth:
    """The part of a replica that was there before."""

    def __init__(self, config: Config, roster: Roster) -> None:
        self._config, self._roster, self._name = config, roster, roster.own.name
        self._invited: tuple[Replica, ...] = ()

    def mount(self, server: Server) -> None:
        server.handle(INVITE, self._invite)

    @property
    def accepted(self) -> tuple[Replica, ...]:
        """The longer list, if a growth is under way."""
        return () if self._objection(found := self._roster.own.accepted) else found

    async def accept(self, count_with: Callable[[list[str]], None]) -> NoReturn:
        """Newcomers, once they are invited and ready."""
        while True:
            count_with([each.address for each in self.accepted])
            if (due := self._due()) != self.accepted:
                with suppress(OSError):
                    await asyncio.to_thread(store_newcomers, self._config, self._name, due)
                    self._roster.own = replace(self._roster.own, accepted=due)
                    continue
            await asyncio.sleep(EAGER_S)

    async def until_its_turn(self, view: View) -> None:
        """Return when this replica may restart, or when the fleet stands still until it does."""
        clock, names = asyncio.get_running_loop().time, self._config.names
        read_at = clock()
        while clock() < read_at + STRANDED_S:
            before = *names[: names.index(self._name)], *names_of(self.accepted)[-NEWCOMERS:]
            if self.accepted and all(map(self._started, before)):
                asking = (view.ask(each.address, calls.HEALTH, None) for each in self.accepted)
                if all(each and each.state == "up" for each in await asyncio.gather(*asking)):
                    return
            await asyncio.sleep(LOOK_S)
            if view.mirror.fresh or not any(map(self._started, before)):
                read_at = clock()

    def _started(self, name: str) -> Greeting | None:
        """If it runs with the longer list."""
        other = self._roster.heard.get(name)
        is_running = other and other.basis is Basis.ADMITTED
        return other if other and is_running and other.replicas == names_of(self.accepted) else None

    def _fellows(self) -> list[Greeting]:
        heard = (each for name, each in self._roster.heard.items() if name in self._config.names)
        return list(filter(self._roster.own.is_backed_by, heard))

    def _absent(self) -> list[str]:
        running = {self._name, *(each.name for each in self._fellows())}
        return [name for name in self._config.names if name not in running]

    def _due(self) -> tuple[Replica, ...]:
        """Only the first replica decides, so that two invitations cannot both be accepted."""
        if self.accepted:
            return tuple(map(self._as_it_runs, self.accepted))
        for other in self._fellows():
            if not self._objection(other.accepted):
                return other.accepted
        if self._name != self._config.names[0] or self._absent() or self._slip(self._invited):
            return ()
        names = names_of(self._invited)
        heard = map(self._roster.heard.get, names[-NEWCOMERS:])
        return self._invited if all(g and g.has_copy and g.replicas == names for g in heard) else ()

    def _as_it_runs(self, replica: Replica) -> Replica:
        """It may have been replaced at another host since the list was accepted."""
        running = self._started(replica.name), self._roster.own, *self._fellows()
        listed = next((each.listed for each in running if each and each.name == replica.name), ())
        return next((each for each in listed if each.name == replica.name), replica)

    def _slip(self, wanted: tuple[Replica, ...]) -> str | None:
        """Where a newcomer's own file differs from the invitation, or from this one."""
        for other in filter(None, map(self._roster.heard.get, names_of(wanted)[-NEWCOMERS:])):
            if other.control not in ("", self._config.control):
                return (
                    f"`control` is {self._config.control} on {self._name}, but {other.control} on "
                    f"{other.name}; start the new replicas with the same, and change it afterwards"
                )
            for ours, theirs in zip(wanted[-NEWCOMERS:], other.listed[-NEWCOMERS:], strict=False):
                if ours.name == theirs.name and ours.address != theirs.address:
                    return (
                        f"{ours.name} is at {ours.address} here, but at {theirs.address} in the "
                        f"file that {other.name} was started with; make them alike, and repeat this"
                    )
        return None

    def _objection(self, wanted: tuple[Replica, ...]) -> str | None:
        config = self._config
        if names_of(wanted[:-NEWCOMERS]) != config.names:
            return f"list the fleet's replicas, {', '.join(config.names)}, and then two new ones"
        return None

    def _invite(self, wanted: tuple[Replica, ...], _: Peer) -> str:
        if (names := names_of(wanted)) == self._config.names:
            return ""
        if objection := self._objection(wanted) or (not self.accepted and self._slip(wanted)):
            raise Refused(objection)
        if self._config.control == "etcd" and len(self._config.replicas) == 1:
            raise Refused("a lone etcd cannot take others in: restore a backup on all three")
        new = " and ".join(names_of(self.accepted or wanted)[-NEWCOMERS:])
        if self.accepted and names_of(self.accepted) != names:
            raise Refused(f"{new} are being added already")
        self._invited, self._roster.own = wanted, replace(self._roster.own, invited=names)
        if self.accepted:
            return f"{new} are accepted. Next to restart, once all are up, is {self._name}."
        if absent := " and ".join(self._absent()):
            return f"Nothing changes without {absent}: bring back or replace what is down."
        return f"Start {new} now, with this file. They will first copy the fleet's data."
