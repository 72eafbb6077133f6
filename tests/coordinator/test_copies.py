"""Which replica's files count, and that no block or cut is lost on the way."""

import asyncio
import dataclasses
import hashlib
from contextlib import suppress

import msgspec
import pytest

from hopfleet.coordinator.inputs import copies, loading
from hopfleet.coordinator.replicas.stored_set import store_newcomers
from hopfleet.core.errors import InputError
from hopfleet.core.job import Standing
from tests.support.loaders import FILES, NAMES, TOML, Loaders

P, Q = "3fff:1::/32", "3fff:2::/32"
BARE = {"fleet.toml": TOML}
OLD = BARE | FILES


@pytest.fixture
def new_fleet(tmp_path, monkeypatch):
    return lambda files_on=NAMES: Loaders(tmp_path, monkeypatch, files_on)


@pytest.fixture
def fleet(new_fleet):
    (fleet := new_fleet()).start()
    return fleet


@pytest.fixture
def behind(fleet):
    """P is blocked, and only a's files say so."""
    fleet.block("a", P)
    assert fleet.reload().source == "a"
    return fleet


def refusal(action, *arguments):
    with pytest.raises(InputError) as caught:
        action(*arguments)
    return str(caught.value)


def test_the_first_round_needs_one_copy_and_no_other(new_fleet):
    fleet = new_fleet("b")
    fleet.write("c", {"vantages.csv": FILES["vantages.csv"]})  # for an agent
    fleet.down = {"c"}
    assert "c did not answer" in refusal(fleet.start)
    fleet.down = set()
    fleet.write("a", FILES | {"blocklist.txt": P})
    assert "differ from each other in blocklist" in refusal(fleet.start)
    fleet.replace("a", BARE)
    assert fleet.start().source == "b"


def test_a_round_takes_an_edit_only_if_every_copy_has_it(fleet):
    fleet.edit("a", "targets.txt", P, Q)
    assert "round reload" in refusal(fleet.start)
    fleet.edit("c", "targets.txt", P, Q)
    fleet.down = {"b"}
    assert fleet.start().source == "a"


def test_an_edit_of_the_schedule_alone_is_an_edit(fleet):
    fleet.edit("b", "fleet.toml", "[job]", "keep_maps = 2\n[job]")
    assert "round reload" in refusal(fleet.start)
    assert fleet.reload().source == "b" and fleet.job.schedule.keep_maps == 2


def test_edits_that_differ_are_refused(fleet):
    fleet.block("a", P), fleet.block("b", Q)
    assert "a, b differ" in refusal(fleet.reload)
    fleet.write("b", FILES | {"targets.txt": Q})
    assert "(blocklist on a; targets on b)" in refusal(fleet.reload)


def test_copies_that_were_left_behind_are_not_used(behind):
    assert behind.reload()[2:4] == (None, ("The files on b, c are out of date, and not used.",))
    behind.down = {"a"}
    assert behind.start().source is None and behind.blocks(P)
    assert "a did not answer" in refusal(behind.reload)


@pytest.mark.parametrize(("file", "text"), [("blocklist.txt", Q), ("targets.txt", Q)])
@pytest.mark.parametrize("others", ["as they are", "down", "without files"])
def test_an_edit_of_an_outdated_copy_is_refused(behind, file, text, others):
    behind.write("bc", {file: text})
    if others == "down":
        behind.down = {"a"}
    elif others == "without files":
        behind.replace("a", BARE)
    assert "were out of date in blocklist" in refusal(behind.reload)
    assert refusal(behind.start) and behind.blocks(P)
    assert "unblock 3fff:1::/32" in behind.reload("b").notes[0]
    assert not behind.blocks(P)


def test_a_replaced_replica_brings_no_old_files_back(behind):
    behind.replace("a", OLD)
    assert "out of date in blocklist" in refusal(behind.reload)
    assert behind.start().source is None and behind.blocks(P)
    behind.block("a", Q)
    assert "would unblock 3fff:1::/32" in refusal(behind.reload)
    behind.block("a", P)
    assert behind.reload().source == "a" and behind.blocks(Q)


@pytest.mark.parametrize("files", [BARE, OLD])
def test_a_lift_does_not_make_a_laxer_leftover_suspect(fleet, files):
    fleet.edit("a", "fleet.toml", "0.5", "0.4")
    fleet.block("a", P)
    fleet.reload()
    fleet.edit("a", "fleet.toml", "0.4", "0.45")
    assert "raise share" in fleet.reload().notes[0]
    fleet.replace("b", files)
    assert fleet.start().source is None and fleet.job.settings.share == 0.45


def test_a_replaced_replica_brings_no_old_targets_back(fleet):
    fleet.write("a", {"targets.txt": f"{P}\n{Q}"})
    fleet.reload()
    fleet.replace("a", OLD)
    assert "out of date in targets" in refusal(fleet.reload)
    fleet.start()
    assert len(fleet.job.targets) == 2


@pytest.mark.parametrize(
    ("file", "old", "new", "lift"),
    [
        ("blocklist.txt", "3fff:f::/32", "", "unblock 3fff:f::/32"),
        ("blocklist.txt", "/32", "/33", "unblock 3fff:f::/32"),
        ("routers.csv", FILES["routers.csv"], FILES["routers.csv"].replace("50", "51"), "of core"),
        ("routers.csv", "core,2001:db8:c::2", "edge,2001:db8:c::2", "raise the budget of core"),
        ("routers.csv", "rate\n", "rate\nedge,2001:db8:e::1,101\n", "raise the budget of edge"),
        ("fleet.toml", "share = 0.5", "share = 0.6", "raise share to 0.6"),
        ("fleet.toml", "share = 0.5", "burst = 11", "raise the default budget"),
        ("fleet.toml", 'blocklist = "blocklist.txt"', "", "unblock"),
    ],
)
def test_only_a_reload_lifts_anything_and_says_so(fleet, file, old, new, lift):
    fleet.edit(NAMES, file, old, new)
    assert lift in refusal(fleet.start)
    assert lift in fleet.reload().notes[0]
    fleet.start()


def test_only_a_reload_turns_packet_too_big_on(fleet):
    fleet.edit(NAMES, "fleet.toml", "share = 0.5", "packet_too_big = false")
    fleet.start()
    fleet.write(NAMES, BARE)
    assert "turn packet_too_big on" in refusal(fleet.start)


def test_a_block_that_is_written_in_pieces_lifts_nothing(fleet):
    fleet.write(NAMES, {"blocklist.txt": "3fff:f::/33\n3fff:f:8000::/34\n3fff:f:c000::/34"})
    assert fleet.start().source


def test_an_edit_can_be_taken_back(behind):
    behind.write("a", FILES)
    assert "round reload" in refusal(behind.start)
    assert behind.reload().source == "a" and not behind.blocks(P)


def test_a_copy_that_was_brought_up_to_date_takes_the_next_edit(fleet):
    fleet.edit("a", "fleet.toml", "0.5", "0.9")
    fleet.reload()
    fleet.write("bc", fleet.files("a"))
    fleet.block("b", P)
    assert fleet.reload().source == "b" and fleet.blocks(P)


def test_a_cut_back_to_an_earlier_value_is_not_taken_for_an_old_copy(fleet):
    fleet.edit("a", "fleet.toml", "0.5", "0.9")
    fleet.reload()
    fleet.write("bc", fleet.files("a"))
    fleet.edit("b", "fleet.toml", "0.9", "0.5")
    assert refusal(fleet.start)
    assert fleet.reload().source == "b" and fleet.job.settings.share == 0.5


def test_a_setting_on_a_replica_without_files_is_not_ignored(new_fleet):
    (fleet := new_fleet("a")).start()
    fleet.edit("b", "fleet.toml", "0.5", "0.2")
    for action in fleet.reload, fleet.start:
        assert "(share on b); make them all on a" in refusal(action)
    fleet.edit("a", "fleet.toml", "0.5", "0.2")
    fleet.reload()
    assert fleet.job.settings.share == 0.2


def test_files_that_cannot_be_read_are_an_error(new_fleet):
    (fleet := new_fleet("ab")).start()
    for file in FILES:  # no mode keeps root out
        (fleet.root / "b" / file).unlink()
        (fleet.root / "b" / file).mkdir()
    for action in fleet.reload, fleet.start:
        assert "on b: " in (said := refusal(action)) and "targets.txt: cannot be read" in said
    fleet.block("a", P)
    assert fleet.reload("a").source == "a" and fleet.blocks(P)


def test_files_that_have_gone_are_not_taken_for_unedited(fleet):
    for file in FILES:
        (fleet.root / "b" / file).unlink()
    assert "the input files on b are missing" in refusal(fleet.reload)
    fleet.start()


def test_a_round_does_not_start_while_a_file_is_written(fleet, monkeypatch):
    fleet.edit(NAMES, "blocklist.txt", "\n", f"\n{Q}\n")
    monkeypatch.setattr(loading, "SETTLE_S", 3600)
    sleep = asyncio.sleep

    async def write_on(seconds):
        assert seconds > 3000
        fleet.block(NAMES, P)
        await sleep(0)

    monkeypatch.setattr(asyncio, "sleep", write_on)
    assert "still being written" in refusal(fleet.start)


@pytest.mark.parametrize(("file", "line"), [("blocklist.txt", P), ("targets.txt", Q)])
def test_nor_while_its_writer_stalls_for_however_long(new_fleet, file, line):
    (fleet := new_fleet("b")).start()
    with (fleet.root / "b" / file).open("a") as writer:
        print(line, file=writer, flush=True)
        assert "still being written" in refusal(fleet.start)
        print("3fff:3::/32", file=writer)
    assert fleet.start().source == "b"


def test_a_reload_vouches_for_a_file_that_is_kept_open(fleet):
    with (fleet.root / "b" / "blocklist.txt").open("a") as writer:
        print(P, file=writer, flush=True)
        assert fleet.reload().source == "b" and fleet.blocks(P)
        assert fleet.start().source is None


@pytest.mark.parametrize(
    ("file", "text", "waits"),
    [
        ("blocklist.txt", "", False),
        ("targets.txt", "no prefix", False),
        ("blocklist.txt", P, True),
        ("fleet.toml", TOML.replace("0.5", "0.1"), True),
    ],
    ids=["a lift", "bad targets", "a block", "a cut"],
)
def test_after_a_restart_only_a_stricter_edit_holds_probing_up(fleet, file, text, waits):
    fleet.write("b", {file: text})
    fleet.state = msgspec.structs.replace(fleet.state, unchecked=True)
    if waits:
        assert "only the files on b were edited" in refusal(fleet.resume)
    else:
        assert fleet.resume().source is None and fleet.blocks("3fff:f::/32")


def test_a_restored_round_goes_by_the_replicas_files(fleet):
    backup = fleet.backup()
    fleet.restore(backup)
    assert fleet.confirm().source and not fleet.blocks(P)
    fleet.block(NAMES, P)
    fleet.reload()
    fleet.restore(backup)
    assert fleet.confirm().source and fleet.blocks(P)


def test_a_restored_round_waits_for_the_one_replica_with_the_edit(fleet):
    backup = fleet.backup()
    fleet.block("c", P)
    fleet.reload()
    fleet.restore(backup)
    fleet.down = {"c"}
    assert "c did not answer" in refusal(fleet.confirm)
    fleet.down = set()
    assert "a, c differ in blocklist" in refusal(fleet.confirm)
    assert fleet.confirm("c").source == "c" and fleet.blocks(P)


def test_a_reload_reaches_the_job_that_a_failed_start_left(fleet):
    recorded = fleet.state
    fleet.start()
    begun, fleet.state = fleet.state, recorded
    fleet.block("a", P)
    fleet.reload()
    fleet.state, fleet.down = msgspec.structs.replace(begun, unchecked=True), {"a"}
    fleet.resume()
    assert fleet.blocks(P)


def test_a_lost_control_store_waits_for_no_replica(fleet):
    fleet.state, fleet.down = msgspec.structs.replace(fleet.state, unchecked=True), {"c"}
    assert fleet.resume().source is None


def test_a_reload_ends_when_the_stored_job_is_lost(behind):
    behind.jobs.lost.add(behind.job.standing.whole)
    assert behind.start().source == "a" and behind.blocks(P)
    behind.jobs.lost.add(behind.jobs.saved[2])
    assert "the job of round 2 is lost" in refusal(behind.reload)
    assert "differ from each other" in refusal(behind.start)
    assert behind.reload("a").source == "a" and behind.blocks(P)


@pytest.mark.parametrize("is_edited", [False, True])
def test_inputs_that_an_earlier_release_stored_stay_in_force(behind, is_edited):
    def old_fingerprint(name):
        config = behind.config(name)
        job = msgspec.structs.asdict(config.job)
        del job["monitor"], job["own_asn"]  # that release had no such settings
        for part in copies.FILES:
            job[part] = job[part] and hashlib.sha256(job[part].read_bytes()).hexdigest()
        return hashlib.sha256(msgspec.json.encode([job, config.schedule])).hexdigest()

    seen = {name: old_fingerprint(name) for name in NAMES}
    job = dataclasses.replace(behind.job, standing=Standing(seen["a"], behind.job.schedule, seen))
    asyncio.run(behind.jobs.save_job(1, job, 1))
    if is_edited:
        behind.write("a", {"targets.txt": f"{P}\n{Q}"})
    assert behind.reload().source == ("a" if is_edited else None)
    behind.write("b", {"blocklist.txt": Q})
    assert "out of date" in refusal(behind.reload)
    behind.replace("b", BARE)
    behind.start()
    assert behind.blocks(P) and len(behind.job.targets) == 1 + is_edited


@pytest.mark.parametrize(
    ("names", "file", "text", "waits"),
    [
        (NAMES, "blocklist.txt", "", False),
        ("a", "targets.txt", Q, False),
        ("a", "blocklist.txt", P, True),
    ],
)
def test_an_upgrade_halts_a_round_only_for_a_stricter_edit(fleet, names, file, text, waits):
    mark = fleet.job.standing.fingerprint
    standing = Standing(mark, fleet.job.schedule, dict.fromkeys(NAMES, mark))
    asyncio.run(fleet.jobs.save_job(1, dataclasses.replace(fleet.job, standing=standing), 1))
    fleet.write(names, {file: text})
    fleet.state = msgspec.structs.replace(fleet.state, unchecked=True)
    if waits:
        assert "only the files on a were edited" in refusal(fleet.resume)
    else:
        assert fleet.resume().source is None and fleet.blocks("3fff:f::/32")


@pytest.mark.parametrize("files_on", ["c", NAMES])
def test_disks_that_went_back_unseen_lose_no_block_of_an_absent_replica(new_fleet, files_on):
    go_back_past_a_block(fleet := new_fleet(files_on))
    assert fleet.state.unchecked or (files_on == NAMES and fleet.agent_blocks(P))


def go_back_past_a_block(fleet):
    fleet.start()
    jobs, state = fleet.backup()
    fleet.block("c", P)
    fleet.reload()
    fleet.jobs.saved, fleet.state = jobs, msgspec.structs.replace(state, unchecked=True)
    fleet.down = {"c"}
    with suppress(InputError):
        fleet.resume()


def test_a_rounds_start_does_not_pass_the_wait_for_the_only_files(new_fleet):
    (fleet := new_fleet("c")).start()
    fleet.state, fleet.down = msgspec.structs.replace(fleet.state, unchecked=True), {"c"}
    assert "c did not answer" in refusal(fleet.start)


def test_a_start_that_goes_on_without_a_replica_leaves_its_files_to_be_read(fleet):
    fleet.state, fleet.down = msgspec.structs.replace(fleet.state, unchecked=True), {"c"}
    assert fleet.start().unread == ("c",)


@pytest.mark.parametrize("is_restored", [False, True])
def test_after_an_upgrade_a_restart_is_told_from_a_restore_and_edits_stay(fleet, is_restored):
    mark = fleet.job.standing.fingerprint
    standing = Standing(mark, fleet.job.schedule, dict.fromkeys(NAMES, mark))
    asyncio.run(fleet.jobs.save_job(1, dataclasses.replace(fleet.job, standing=standing), 1))
    fleet.write("a", {"targets.txt": Q})
    fleet.state = msgspec.structs.replace(fleet.state, unchecked=True)
    fleet.resume()
    fleet.state, fleet.down = msgspec.structs.replace(fleet.state, unchecked=True), {"c"}
    if is_restored:
        fleet.restore(fleet.backup())
        assert "c did not answer" in refusal(fleet.confirm)
    else:
        assert fleet.resume().source is None
        assert fleet.reload().source == "a"


def test_a_reload_without_an_edit_stores_the_same_job(behind):
    def whole():
        behind.reload()
        return asyncio.run(behind.jobs.staged_job(behind.job.standing.whole)).standing

    assert whole() == whole()


@pytest.mark.parametrize(
    ("edited", "source", "taken"), [("abc", None, "a"), ("b", "b", "b"), ("c", None, "c")]
)
def test_a_reload_waits_for_a_frozen_replica_only_if_the_edit_may_be_there(
    fleet, edited, source, taken
):
    fleet.block(edited, P)
    fleet.silent, fleet.late_s = {"c"}, {"c": 0.5 if taken == "c" else 9}
    loaded = fleet.reload(source)
    assert loaded.source == taken and fleet.blocks(P)
    assert loaded.unread == (() if taken == "c" else ("c",))
    assert ("The files on c could not be read." in loaded.notes) == (taken != "c")


def test_but_always_for_one_that_is_only_slow_or_behind_a_detour(fleet):
    fleet.block("a", P)
    fleet.block("c", Q)
    fleet.late_s = {"c": 2.5}
    assert "differ from each other" in refusal(fleet.reload)


def test_a_block_on_a_newcomer_counts_before_the_leader_has_restarted(fleet):
    more = "".join(f'[[replica]]\nname = "{name}"\nhost = "{name}.invalid"\n' for name in "de")
    for name in "de":
        fleet.replace(name, FILES | {"fleet.toml": TOML + more})
    store_newcomers(fleet.config("a"), "a", fleet.config("d").replicas)
    fleet.block("d", P)
    assert fleet.reload().source == "d" and fleet.blocks(P)
