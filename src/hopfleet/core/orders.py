"""What an operator tells a fleet to do, and its answer."""

from collections.abc import Iterable
from enum import StrEnum

import msgspec

from hopfleet.core.errors import InputError
from hopfleet.core.job import Focus


class Command(StrEnum):
    START = "start"
    PAUSE = "pause"
    RESUME = "resume"
    CANCEL = "cancel"
    RELOAD = "reload"


SAFE_TO_REPEAT = Command.PAUSE, Command.RESUME


class Order(msgspec.Struct, frozen=True):
    command: Command
    by: str = "the operator"  # for the log
    source: str | None = None  # the replica whose files a reload must take as they are
    side: Focus | None = None  # of the round to start


def focus_of(action: str, origins: Iterable[int], vantages: Iterable[str]) -> Focus | None:
    """Each name once. Without any, a round is whole."""
    focus = Focus((*dict.fromkeys(origins),), (*dict.fromkeys(vantages),))
    if focus == Focus():
        return None
    if action != Command.START:
        raise InputError("origins and vantages go with the start of a round")
    if 0 in focus.origins:
        raise InputError("0 is no AS's number")
    return focus


class Difference(msgspec.Struct):
    """Between the rows of one input, as it is in force and as its file has it."""

    part: str
    before: int
    after: int
    added: int
    removed: int
    changed: int
    examples: list[str]  # each after +, - or ~


class Preview(msgspec.Struct):
    """What a reload would do."""

    source: str | None  # the replica whose files it would read, if any were edited
    inputs: list[Difference] = []
    settings: list[str] = []
    notes: tuple[str, ...] = ()  # as in `Obeyed`


class Obeyed(msgspec.Struct):
    round: int  # the latest
    source: str | None = None  # the replica whose files a reload has read, if any were edited
    notes: tuple[str, ...] = ()  # what that lifts, and which copies are out of date
