"""One answer from the pages of its long lists."""

from typing import Any

from msgspec.structs import astuple

from hopfleet.core.errors import HopfleetError
from hopfleet.maps import answers


def extend(whole: object, page: object) -> int:
    """Add the next page to an answer. Returns the length of that page's longest list."""
    for ours, more in zip(_lists(whole), _lists(page), strict=True):
        if more and more[:1] == ours[:1]:
            raise HopfleetError("this server ignores `offset`: upgrade it, or lower the limit")
        ours.extend(more)
    lengths = list(map(len, _lists(page)))
    if isinstance(page, answers.Diff):  # these share one page
        lengths.append(sum(len(each.prefixes) for each in page.endings))
    return max(lengths)


def _lists(answer: object) -> list[list[Any]]:
    """Those that `offset` moves through."""
    match answer:
        case answers.Traffic(sole=sole, way_round=way_round):
            parts = sole, *astuple(way_round)
            own: list[list[Any]] = [answer.vantages, answer.prefixes, answer.origins]
            own += [answer.stranded] if isinstance(answer, answers.Drain) else []
            return own + [each for part in parts for each in _lists(part)]
        case answers.Users():
            return [answer.vantages, answer.prefixes, answer.origins]
        case answers.Diff():
            links = (each for each in astuple(answer) if isinstance(each, answers.LinkChanges))
            return [
                *(answer.causes, answer.moved, answer.changed_pairs),
                *(answer.reroutes, answer.unconfirmed, *_lists(answer.changed)),
                *(each.links for each in links),
                *(each.prefixes for each in answer.endings),
            ]
        case answers.AutonomousSystem():
            return [answer.neighbours]
        case answers.Watched():
            return [answer.paths]
        case answers.Unfinished():
            return [answer.targets]
        case answers.Loads():
            return [answer.routers]
    raise TypeError(f"{type(answer).__name__} has no pages")
