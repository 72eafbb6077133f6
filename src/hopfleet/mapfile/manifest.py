"""The manifest: what a map is, readable without opening anything else."""

import hashlib
import secrets
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core.errors import InputError
from hopfleet.core.job import Focus
from hopfleet.core.loads import Load

FORMAT = 2
MANIFEST = "manifest.json"
OUTAGE_PROBES = 16  # without one reply
ID_DIGITS = 32


class Interval(msgspec.Struct, frozen=True):
    """A share, and its 95% confidence interval."""

    value: float
    low: float
    high: float


class Estimate(msgspec.Struct, frozen=True):
    """How the map fared on `pairs` random pairs, by probes that took no part in making it."""

    pairs: int
    path_accuracy: Interval
    link_coverage: Interval | None


class Cost(msgspec.Struct, frozen=True):
    """Of one step of the planner."""

    probes: int
    hub_replies: int  # of the router that gave most to all steps but the census


class Missing(msgspec.Struct, frozen=True):
    targets: dict[str, int] = {}  # how many are unfinished, by reason
    vantages: dict[str, str] = {}  # by name: no_probes, no_reply, no_path or lost_paths

    @property
    def by_outage(self) -> bool:
        """Whether it is the fleet's doing or its uplinks', so that another round may have it."""
        return bool(self.vantages or self.targets.keys() - {"blocked", "hop_limit", "ambiguous"})

    @property
    def unheard(self) -> set[str]:
        """The vantages that had no part in the round."""
        return {name for name, why in self.vantages.items() if why in ("no_probes", "no_reply")}

    def __str__(self) -> str:
        vantages = Counter(self.vantages.values())
        first = {why: name for name, why in reversed(self.vantages.items())}
        return "; ".join(
            [f"targets with {why}: {count:,}" for why, count in self.targets.items()]
            + [f"vantages with {why}: {n:,}, such as {first[why]}" for why, n in vantages.items()]
        )


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    format: int
    version: int
    id: str = ""  # random. Another fleet, or a restored one, may use the same `version`
    started: float  # Unix time
    finished: float
    probes: int
    partial: bool  # the round was cancelled, or something is `missing` that another may have
    cancelled: bool
    vantages: int
    targets: int
    traced: int
    links: int
    interfaces: int
    routers: int
    estimate: Estimate | None = None
    checksum: int | None = None  # of the list of the other files' checksums, if there is one
    missing: Missing = Missing()
    cancelled_in_outage: bool | msgspec.UnsetType = msgspec.UNSET
    held_back: str | msgspec.UnsetType = msgspec.UNSET  # what it lacks of the last map
    side: Focus | msgspec.UnsetType = msgspec.UNSET  # all that a side map has
    # The seconds after which each equal part of the probes had been sent, without pauses. The last
    # is the round's end.
    course: tuple[float, ...] = ()
    loads: tuple[Load, ...] = ()  # the routers that drop most, or were the busiest
    steps: dict[str, Cost] = {}

    def __post_init__(self) -> None:
        if not self.id:  # an earlier release's map, for which every reader derives the same one
            facts = repr((self.version, self.started, self.finished, self.checksum)).encode()
            msgspec.structs.force_setattr(self, "id", hashlib.sha256(facts).hexdigest()[:ID_DIGITS])

    @property
    def working_s(self) -> float:
        return self.course[-1] if self.course else self.finished - self.started

    @property
    def is_baseline(self) -> bool:
        """Beside an outage's empty map nothing would differ, and a cancelled one hides the changes
        in all that it lacks."""
        return not (self.is_empty or self.cancelled)

    @property
    def is_empty(self) -> bool:
        """Whether an outage left it without a traced target, or without most of what the last map
        had, or it is a side map. It then replaces no other map."""
        if self.held_back:
            return True
        if self.cancelled:
            return self.cancelled_in_outage is True
        return not self.traced and self.missing.by_outage

    @property
    def why_partial(self) -> str | None:
        if not self.partial:
            return None
        said = ["its round was cancelled"] * self.cancelled
        for reasons, of_all, singular, plural in (
            (
                Counter(self.missing.targets),
                f"{self.targets:,} targets",
                "is unfinished",
                "are unfinished",
            ),
            (
                Counter(self.missing.vantages.values()),
                f"{self.vantages:,} vantages",
                "lacks paths",
                "lack paths",
            ),
        ):
            if count := reasons.total():
                each = ", ".join(f"{n:,} {why}" for why, n in reasons.most_common())
                said.append(f"{count:,} of {of_all} {singular if count == 1 else plural} ({each})")
        return "; ".join(said) or None

    @property
    def emptiness(self) -> str:
        """Of one that `is_empty`, to follow its round's name."""
        return f"lacks {self.held_back}" if self.held_back else "traced nothing"

    def as_side(self, focus: Focus) -> "Manifest":
        """It is `held_back` too, which is all that earlier releases' readers know of."""
        return msgspec.structs.replace(self, side=focus, held_back=f"all but {focus}")

    def judged(self) -> "Manifest":
        """A round that was cancelled needs a sign of an outage, or it may only have been short.

        The verdict is stored, so that a map which readers got as the latest stays so.
        """
        is_unheard = len(self.missing.unheard) == self.vantages and self.probes >= OUTAGE_PROBES
        has_sign = is_unheard or self.missing.targets.keys() & {"no_reply", "no_vantage"}
        if self.cancelled and not self.traced and has_sign:
            return msgspec.structs.replace(self, cancelled_in_outage=True)
        return self


def new_id() -> str:
    return secrets.token_hex(ID_DIGITS // 2)


def baseline_among(earlier: Iterable[Manifest]) -> Manifest | None:
    """The map to compare a later one with. The newest come first."""
    cancelled = None
    for manifest in earlier:
        if manifest.is_baseline:
            return manifest
        cancelled = cancelled or (None if manifest.is_empty else manifest)
    return cancelled


def latest_of(manifests: Iterable[Manifest]) -> Manifest | None:
    """The one that readers get as the latest: an empty map only while there is no other."""
    return max(manifests, key=lambda each: (not each.is_empty, each.version), default=None)


class _Stamp(msgspec.Struct):
    format: int


def read_manifest(map_dir: Path) -> Manifest:
    path = map_dir / MANIFEST
    try:
        content = path.read_bytes()
        if (found := msgspec.json.decode(content, type=_Stamp).format) != FORMAT:
            raise InputError(f"{path}: map format {found}, but this hopfleet reads {FORMAT}")
        return msgspec.json.decode(content, type=Manifest)
    except OSError as error:
        raise InputError(f"{map_dir} is not a map: {MANIFEST}: {error.strerror}") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None


def holds(map_dir: Path, manifest: Manifest) -> bool:
    """A delivery removes the manifest first, so files opened before this was true are its map's."""
    with suppress(InputError):
        return read_manifest(map_dir) == manifest
    return False


def write_manifest(map_dir: Path, manifest: Manifest) -> None:
    (map_dir / MANIFEST).write_bytes(msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
