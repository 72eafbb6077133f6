"""Processes of this code and of the last release understand each other.

`python -m tests.net.test_messages` records the messages of a new release.
"""

import importlib
import json
import pkgutil
from itertools import product
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

import hopfleet
from hopfleet.control.role_lease import Holder
from hopfleet.coordinator.state import Seat, State
from hopfleet.net import Method

RELEASED = Path(__file__).parents[1] / "data" / "messages.json"
# Agents of the last release carry on when these are refused.
WITHDRAWN = "swap", "revocations"
# These may hold kinds of event that it cannot read. CHANGELOG.md says how to upgrade.
WIDENED = ["events.Event.kind", "events.Monitoring.open", "events.Monitoring.totals"]


def shape(kind, structs):
    """As text. Structs go by their names, and are added to `structs`."""
    if isinstance(kind, inspect.StructType):
        name = f"{kind.cls.__module__.rpartition('.')[2]}.{kind.cls.__name__}"
        fields = [[f.encode_name, shape(f.type, structs), f.required] for f in kind.fields]
        structs[name] = [kind.array_like, fields]
        return name
    if isinstance(kind, inspect.EnumType):
        return "|".join(str(each.value) for each in kind.cls)
    parts = []
    for value in msgspec.structs.astuple(kind):
        for each in value if isinstance(value, tuple) else [value]:
            if isinstance(part := getattr(each, "type", each), inspect.Type):
                parts.append(shape(part, structs))
    name = type(kind).__name__.removesuffix("Type").lower()
    return f"{name} ( {' '.join(parts)} )" if parts else name


def shapes(types):
    structs = {}
    found = {name: shape(inspect.type_info(each), structs) for name, each in sorted(types.items())}
    return {"messages": found, "structs": dict(sorted(structs.items()))}


def current():
    """Those of calls, and what is in the control store."""
    types = {"state": State, "holder": Holder, "seat": Seat}
    for module in pkgutil.walk_packages(hopfleet.__path__, "hopfleet."):
        if not module.name.endswith("__main__"):
            for each in vars(importlib.import_module(module.name)).values():
                if isinstance(each, Method):
                    types.setdefault(f"{each.name} request", each.decode_request.__self__.type)
                    types.setdefault(f"{each.name} reply", each.decode_reply.__self__.type)
    return shapes(types)


def breaches(old, new):
    """Only a field with a default may come or go, and in an array only at its end."""

    def compare(place, was, now):
        if len(words := was.split()) != len(now.split()):
            yield f"{place} was {was}, and is {now}"
        for one, other in zip(words, now.split(), strict=False):
            if one in old["structs"] and other in new["structs"]:
                yield from compare_structs(other, old["structs"][one], new["structs"][other])
            elif one != other:
                yield f"{place} was {was}, and is {now}"

    def compare_structs(name, *both):
        was, now = (
            {n if is_array else field[0]: field for n, field in enumerate(fields)}
            for is_array, fields in both
        )
        for key, (field, kind, is_required) in (was | now).items():
            if key in was and key in now and was[key][0] == field:
                yield from compare(f"{name}.{field}", was[key][1], kind)
            elif is_required or (key in was and key in now):
                yield f"{name}.{field} has come, gone or moved"

    found = (compare(n, was, new["messages"].get(n, "gone")) for n, was in old["messages"].items())
    return sorted({breach for some in found for breach in some})


def test_the_messages_have_only_grown_since_the_last_release():
    released = json.loads(RELEASED.read_text())
    assert len(released["messages"]) > 80
    for name, part in product(WITHDRAWN, ("request", "reply")):
        released["messages"].pop(f"{name} {part}", None)
    assert [each.split()[0] for each in breaches(released, current())] == WIDENED


@pytest.mark.parametrize(
    ("fields", "is_array", "is_safe"),
    [
        ([("a", int), ("b", int, 0), ("c", str, "")], True, True),
        ([("a", int), ("c", int, 0), ("b", int, 0)], False, True),
        ([("a", int), ("c", int, 0), ("b", int, 0)], True, False),
        ([("a", int), ("c", int), ("b", int, 0)], False, False),
        ([("a", list[int]), ("b", int, 0)], False, False),
    ],
)
def test_only_a_change_that_both_sides_can_read_passes(fields, is_array, is_safe):
    old, new = (
        shapes({"call": list[msgspec.defstruct("Message", each, array_like=is_array)]})
        for each in ([("a", int), ("b", int, 0)], fields)
    )
    assert (not breaches(old, new)) == is_safe


if __name__ == "__main__":
    rows = (
        f'"{part}": {{\n' + ",\n".join(f'"{k}": {json.dumps(v)}' for k, v in each.items()) + "\n}"
        for part, each in current().items()
    )
    RELEASED.write_text("{" + ",\n".join(rows) + "}\n")
