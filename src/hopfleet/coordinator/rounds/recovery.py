"""Squares the fleet's record with the result store.

Neither control store can tell that its record is old: it may be a restored snapshot, or its last
leader may have died between two writes. So no leader believes it unchecked.
"""

import asyncio
import logging
import secrets
from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.history import History, Memory, count_of, last_editions
from hopfleet.mapfile.manifest import Manifest, read_manifest
from hopfleet.store import Descent, Highest, Lost, NotKept, Store

SCHEDULE_S = 5.0  # to read it again; a job may have to wait for the replica with its last copy
EPOCHS_LOST = 1_000  # a round takes one for each start of a shard

log = logging.getLogger(__name__)


async def fence_loaders(store: Store, epoch: int, used: int = 0) -> None:
    """An earlier leader may still be at work, and would begin a round that nobody knows of."""
    last = (await store.highest()).round
    for round in sorted({last, last + 1, max(last, used) + 1}):
        await store.fence_job(round, epoch)


async def squared(state: State, store: Store, config: Config) -> State:
    highest, before = await store.highest(), state.duty
    state = replace(state, used=max(state.used, highest.used))
    descent = await store.descent()
    state = replace(state, descent=descent if descent.ancestors else Descent())
    used, ended = state.latest_round, state.last_published
    if highest.round and (state.unchecked or not used) and config.only_round is None:
        # These disks may be a backup, while agents hold results of the epochs that followed it.
        # A probe's id is made of its epoch, and the same backup may be restored again.
        await store.skip_to_epoch(highest.epoch + EPOCHS_LOST + secrets.randbelow(EPOCHS_LOST))
    if _is_ahead(state, highest):
        log.error("the replicas have lost round %d. The next one starts afresh.", used)
        state = replace(state, round=None, manifest=None, empty=0, side=0)
        state = replace(state, unchecked=config.source is not None)
    if highest.version > max(state.last_whole, state.side):
        state = await _with_maps(state, store, highest.version)
    if highest.round > max(state.latest_round, ended):
        state = await _with_round(state, store, highest)
        if used and state.phase is Phase.PROBING:  # its job may be from before a reload
            state = replace(state, unchecked=config.source is not None)
    if used > min(state.latest_round, highest.round):
        await store.set_aside(used)  # so that its number outlasts the record too
        is_owed = highest.round > max(highest.version, highest.cancelled, highest.unbuilt)
        state = state.without(used).with_round(is_owed=is_owed)

    if state.phase is not Phase.PUBLISHED and state.latest_round == highest.round:
        if highest.unbuilt == highest.round:
            state = state.without(highest.round)
        elif highest.cancelled == highest.round:
            state = state.with_round(phase=Phase.SEALED, cancelled=True)
        elif highest.sealed:
            state = state.with_round(phase=Phase.SEALED)
        elif state.unchecked and state.round and not state.round.cancelled:
            # The record may be a later backup than the store, and know of work that this lacks.
            state = state.with_round(phase=Phase.PROBING, crashed=(), unbuilt=None)
    if (pause := highest.pause) > state.pause:
        is_unstamped = state.paused and not state.pause.turn  # by an earlier release's leader
        paused = is_unstamped or (pause.on and pause.run == config.run)
        state = replace(state, pause=pause, paused=paused)
    if config.only_round is None and state.round:
        job = None
        with suppress(NotKept, TimeoutError):
            job = await asyncio.wait_for(store.load_job(state.round.number), SCHEDULE_S)
        if job or state.duty != before:  # then an old record's is no longer known to hold
            state = replace(state, schedule=job.schedule if job else None)
    return state if state.duty == before else replace(state, revision=secrets.randbits(63))


async def heeded(store: Store, memories: Collection[Memory]) -> tuple[Highest, tuple[int, ...]]:
    """Also return the editions that only agents know. Only they can tell of snapshots of all disks.

    So one such edition holds the fleet, unless it is from before the last confirmation.
    """
    highest = await store.highest()  # later than the memories, or any new edition would seem lost
    history = History(highest.editions)
    lost = last_editions(each.edition for each in memories if not history.has(each.edition))
    if lost and count_of(lost[-1]) > highest.used and not highest.is_held:
        log.error("agents know of inputs that the replicas' disks lack")
        await store.note_gone_back()
        highest = await store.highest()
    return highest, lost


def _is_ahead(state: State, highest: Highest) -> bool:
    """As after every replica was restored from a backup."""
    if state.round is None or state.round.lost:
        return state.version > highest.version
    if state.phase is Phase.PUBLISHED:
        return state.round.number > highest.version
    return state.round.number > highest.round or state.version > highest.version


async def _with_maps(state: State, store: Store, last: int) -> State:
    running = state.round if state.latest_round > last else None
    manifests: list[Manifest] = []  # from the last one that is not empty
    for version in reversed(await store.versions(last)):
        try:
            async with store.open_map(version) as directory:
                manifests.insert(0, read_manifest(directory))
        except Lost as error:
            log.error("%s", error)
        if manifests and not manifests[0].is_empty:
            break
    for manifest in manifests:
        state = state.published(manifest)
    if not manifests or manifests[-1].version < last:
        state = state.without(last)
    return state.begun(running) if running else state


async def _with_round(state: State, store: Store, highest: Highest) -> State:
    number = highest.round
    try:
        job = await store.load_job(number)
    except Lost as error:
        log.error("%s. The next round starts afresh.", error)
        return state.without(number)
    if job is None and highest.sealed:
        return state.without(number)
    if job is None:  # its loader died, so the one before it is over
        return state.without(number - 1) if number - 1 > state.last_published else state
    return state.begun(Round.of(number, job.settings))
