"""Inputs that an earlier release stored are read again, by today's rules."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from hopfleet.coordinator import config
from hopfleet.core.errors import InputError
from hopfleet.inputs import parse_prefix
from tests.support.loaders import NAMES, Loaders

P, Q = "3fff:1::/32", "3fff:2::/32"
RANGE = "3fff:1:: - 3fff:1::ffff\n"


@pytest.fixture
def upgraded(tmp_path, monkeypatch):
    def make(blocklist, read_as):
        fleet, load = Loaders(tmp_path, monkeypatch), config.load_job
        fleet.write(NAMES, {"blocklist.txt": blocklist})

        def misread(targets, vantages, routers, _blocklist, *rest):
            job = load(targets, vantages, routers, None, *rest)
            return dataclasses.replace(job, blocklist=tuple(map(parse_prefix, read_as)))

        with monkeypatch.context() as earlier:
            earlier.setattr(config, "load_job", misread)
            fleet.start()
        old = fleet.job.standing
        standing = type(old)(old.fingerprint, old.schedule, parts=old.parts, seen=old.seen)
        asyncio.run(fleet.jobs.save_job(1, dataclasses.replace(fleet.job, standing=standing), 1))
        fleet.state = replace(fleet.state, unchecked=True)  # all replicas have restarted
        return fleet

    return make


@pytest.mark.parametrize("step", ["resume", "reload", "start"])
def test_a_file_that_is_now_refused_stops_the_fleet_until_it_is_mended(upgraded, step):
    fleet = upgraded(RANGE, ["3fff:1::/128"])
    with pytest.raises(InputError, match=r"blocklist\.txt.*1"):
        getattr(fleet, step)()
    fleet.write(NAMES, {"blocklist.txt": P})
    getattr(fleet, step)()
    assert fleet.blocks("3fff:1::5/128")


@pytest.mark.parametrize("step", ["resume", "reload", "start"])
def test_a_block_that_was_overlooked_comes_into_force_and_is_read_only_once(upgraded, step):
    fleet = upgraded(f"{P}\n{Q}\n", [Q])
    assert getattr(fleet, step)().source == "a"
    assert fleet.blocks(P)
    assert fleet.start().source is None


def test_only_a_reload_lifts_what_was_blocked_by_mistake(upgraded):
    fleet = upgraded(Q, [P, Q])
    fleet.resume()
    with pytest.raises(InputError, match="would unblock 3fff:1::/32"):
        fleet.start()
    assert fleet.blocks(P)
    fleet.reload()
    fleet.start()
    assert not fleet.blocks(P)


def test_the_stored_inputs_serve_while_no_replica_has_their_files(upgraded):
    fleet = upgraded(f"{P}\n{Q}\n", [Q])
    for name in "bc":
        fleet.replace(name, {"fleet.toml": fleet.files(name)["fleet.toml"]})
    fleet.state, fleet.down = replace(fleet.state, unchecked=False), {"a"}
    assert fleet.start().source is None
    fleet.down = set()
    fleet.start()
    assert fleet.blocks(P)
