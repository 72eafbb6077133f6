"""The operator's own tables: vantages, the router inventory, and pairs to look up."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from hopfleet.core import addresses
from hopfleet.core.addresses import Address
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Prefix, Router, Vantage
from hopfleet.core.labels import vantage_key
from hopfleet.inputs.fields import (
    IPv4Error,
    parse_name,
    parse_number,
    parse_prefix,
    quote,
    skip_ipv4,
    split_prefix,
)
from hopfleet.inputs.source import Source, opened
from hopfleet.inputs.table import ADDRESS_NAMES, Table

MAX_VANTAGES = 10_000
MAX_INTERFACES = 2_000_000
MAX_BUDGET = 1e9

_VANTAGES = {"name": ("vantage", "agent"), "address": ADDRESS_NAMES, "gateway": ()}
_INVENTORY = {
    "router": ("hostname", "router name", "host", "device", "device name", "device/vm"),
    "address": ("ipv6", "ipv6 address"),
    "rate": ("rate limit", "pps"),
    "burst": ("burst size",),
    "toward": ("towards",),
    "after": (),
    "per source": ("persource", "per vantage"),
}
_TRUTHS = dict.fromkeys(["true", "yes", "y", "1", "x"], True)
_TRUTHS |= dict.fromkeys(["false", "no", "n", "0"], False)
# NetBox's `Parent` is an address's device, but an interface's parent interface. Its `Name` may be
# an interface's. LibreNMS's `ip` is the address by which a device is polled.
_INVENTORY_SPARE = (
    {"router": ("parent", "sysname"), "address": ("ipv6 compressed",)},
    {"router": ("name",), "address": (*ADDRESS_NAMES, "ip addresses", "addresses")},
)
# Headings of an export from an address database, which has every address that is in use anywhere.
_EXPORTED = {"parent", "device/vm", "assigned", "interface", "vrf", "role", "tenant", "dns name"}
_EXPORTED |= {"ip addresses", "ifname", "port id", "ipv6 prefixlen", "ipv6 compressed"}
_LABELS = ("interface", "ifname"), ("label", "description", "ifalias")
_LISTED = re.compile(r"[^\s,;|]+")  # one of several values in a cell
_LIMIT_WORD = re.compile(r"rate|pps|limit|burst")
_GATEWAY = re.compile(r"(\[[0-9a-f:.]+\]|[\w.-]+):(\d{1,5})", re.ASCII | re.IGNORECASE)


def read_vantages(path: Path, labels: dict[str, str] | None = None) -> tuple[Vantage, ...]:
    by_name: dict[str, Vantage] = {}
    by_address: dict[Address, Vantage] = {}
    with opened(path, labels) as source:
        table = Table(source, _VANTAGES, ("name", "address"), spare=[{"name": ("hostname",)}])
        for name, address, gateway in table.rows():
            vantage = Vantage(_vantage_name(name), split_prefix(address)[0], _gateway(gateway))
            if by_name.setdefault(vantage.name, vantage) != vantage:
                raise ValueError(f"vantage {vantage.name!r} is listed again with other values")
            if (other := by_address.setdefault(vantage.address, vantage)) != vantage:
                raise ValueError(f"vantage {other.name!r} already has {address.strip()}")
            source.label(vantage_key(vantage.name), table.label("label"))
            if len(by_name) > MAX_VANTAGES:
                raise ValueError(f"more than {MAX_VANTAGES:,} vantages")
    if not by_name:
        raise InputError(f"{path}: no vantages")
    return tuple(by_name.values())


def _vantage_name(text: str) -> str:
    name = parse_name(text, "vantage")
    if "/" in name or name[0] in ".-":
        raise ValueError(f"vantage {name!r} must not hold '/', nor begin with '.' or '-'")
    return name


def _gateway(text: str) -> str | None:
    text = text.strip()
    match = _GATEWAY.fullmatch(text)
    if text and not (match and 0 < int(match[2]) <= 0xFFFF):
        raise ValueError(f"gateway {quote(text)} is neither host:port nor [IPv6 address]:port")
    return text or None


def read_inventory(
    path: Path, default: Budget | None = None, labels: dict[str, str] | None = None
) -> tuple[Router, ...]:
    """A router's rate and burst may stand in any of its rows. Without them it gets `default`."""
    default = default or Budget()
    owners: dict[Address, str] = {}
    limits: dict[tuple[str, str], float] = {}
    per_source: dict[str, bool] = {}
    spellings: dict[str, str] = {}
    shifted: dict[tuple[str, str], int] = {}  # lines whose limit may be in the wrong column
    prefixes: dict[str, dict[Prefix, None]] = {}
    before: dict[str, dict[str, int]] = {}  # with their lines
    shared: dict[Address, dict[str, int]] = {}  # the same, for the further routers that have one
    bare: dict[str, int] = {}  # and for routers with a row that has no address
    with opened(path, labels) as source:
        table = Table(source, _INVENTORY, ("router", "address"), spare=_INVENTORY_SPARE)
        is_export = not _EXPORTED.isdisjoint(table.header)
        # A limit under another heading would be replaced by the default, and then overrun.
        ignored = [each for each in table.ignored if each != "label"]
        for heading in ignored if -1 in table.places[:4] else ():
            if _LIMIT_WORD.search(heading):
                raise ValueError(f"name the column {heading!r} rate or burst, or unlike both")
            source.notes[f"columns not read as rate or burst ({', '.join(ignored)})"] += 1
        for cell, text, rate, burst, toward, after, apart in table.rows():
            if is_export and not (cell + rate + burst).strip() and _is_unassigned(table):
                source.notes["addresses skipped that belong to no device"] += 1
                continue
            name = parse_name(cell, "router")
            name = spellings.setdefault(_folded(name), name)
            for word in _LISTED.findall(toward):
                with suppress(IPv4Error):
                    prefixes.setdefault(name, {})[parse_prefix(word)] = None
            for word in _LISTED.findall(after) if ":" in after else filter(None, [after.strip()]):
                before.setdefault(name, {})[word] = source.position
            for column, value in ("rate", _limit(rate, "rate")), ("burst", _burst(burst)):
                if value and (earlier := limits.setdefault((name, column), value)) != value:
                    raise ValueError(f"router {name!r} already has the {column} {earlier:g}")
                if not value and table.separator == "\t" and _number_follows(table, column):
                    shifted.setdefault((name, column), source.position)
            if apart := apart.strip():
                if (is_apart := _TRUTHS.get(apart.lower())) is None:
                    raise ValueError(f"per_source {quote(apart)} is neither true nor false")
                if per_source.setdefault(name, is_apart) != is_apart:
                    raise ValueError(f"router {name!r} already has another per_source")
            if is_export and not text.strip():
                source.notes["rows without an address skipped"] += 1
                bare.setdefault(name, source.position)
                continue
            label = ": ".join(filter(None, (table.label(*each) for each in _LABELS)))
            for address in _interfaces(text, source, table):
                if label:
                    source.label(addresses.text(address), label)
                if (owner := owners.setdefault(address, name)) != name:
                    if not is_export:
                        raise ValueError(f"router {owner!r} already has {addresses.text(address)}")
                    shared.setdefault(address, {owner: source.position})[name] = source.position
            if len(owners) > MAX_INTERFACES:
                raise ValueError(f"more than {MAX_INTERFACES:,} interfaces")

        def budget(name: str) -> Budget:
            burst = limits.get((name, "burst"), default.burst)
            return Budget(limits.get((name, "rate"), default.rate), int(burst))

        def is_tight(name: str) -> bool:
            return budget(name).rate < default.rate or budget(name).burst < default.burst

        # An address that is skipped gets the default budget, which a tight router has no room for.
        for address, names in shared.items():
            for name, source.position in names.items():
                if is_tight(name):
                    raise ValueError(
                        f"several routers have {addresses.text(address)}, and {name!r} is tight; "
                        "list it only under the one that answers from it"
                    )
            del owners[address]
            source.notes["addresses skipped that several routers have"] += 1
        listed = set(owners.values())
        for name, source.position in bare.items():
            if name not in listed and is_tight(name):
                raise ValueError(f"router {name!r} has a limit, but no address")
        if not owners:
            source.notes["IPv6 interfaces listed"] = 0
        for (name, column), source.position in shifted.items():
            if (name, column) not in limits:
                raise ValueError(
                    f"the {column} is empty, or a tab too many precedes it; fill it in"
                )
        interfaces: dict[str, list[Address]] = {}
        for address, name in owners.items():
            interfaces.setdefault(name, []).append(address)
        follows: dict[str, list[Address]] = {}
        for name, words in before.items():
            for word, source.position in words.items():
                own = interfaces.get(spellings.get(_folded(word), ""))
                if not prefixes.get(name):
                    raise ValueError(f"router {name!r} has after, so it needs toward too")
                if not own and ":" not in word:
                    raise ValueError(
                        f"after {quote(word)} is no IPv6 address, and no listed router"
                    )
                follows.setdefault(name, []).extend(own or [split_prefix(word)[0]])

    return tuple(
        Router(
            name,
            tuple(own),
            budget(name),
            (*prefixes.get(name, ()),),
            (*follows.get(name, ()),),
            per_source.get(name, False),
        )
        for name, own in interfaces.items()
    )


def _is_unassigned(table: Table) -> bool:
    """Of a row without a router. In a sheet, an interface's router may stand in a merged cell."""
    heading, cells = (
        table.header[table.places[0]],
        dict(zip(table.header, table.cells, strict=False)),
    )
    return heading in ("parent", "device/vm") or not cells.get("interface", "").strip()


def _interfaces(cell: str, source: Source, table: Table) -> Iterator[Address]:
    """The addresses in a cell that can name a router."""
    words = _LISTED.findall(cell) or [cell]
    for word in words:
        try:
            address = split_prefix(word)[0]
        except IPv4Error:
            skip_ipv4(source, () if words[1:] else table.cells)
            continue
        if addresses.is_identity(address) or addresses.is_unique_local(address):
            yield address
        else:
            source.notes["addresses skipped that name no single router"] += 1


def _folded(name: str) -> str:
    return " ".join(name.casefold().split())


def _number_follows(table: Table, column: str) -> bool:
    """People align columns with several tabs, which look like one."""
    at = table.places[list(_INVENTORY).index(column)]
    return " ".join(table.cells[at:]).lstrip()[:1].isdigit()


def _limit(text: str, what: str) -> float | None:
    value = parse_number(text, what)
    if value is not None and not 0 < value <= MAX_BUDGET:
        raise ValueError(f"{what} {quote(text.strip())} must be above 0, up to {MAX_BUDGET:,.0f}")
    return value


def _burst(text: str) -> float | None:
    burst = _limit(text, "burst")
    if burst and not burst.is_integer():
        raise ValueError(f"burst {burst:g} is not a whole number")
    return burst
