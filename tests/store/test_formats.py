import itertools
import zlib

import msgspec
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopfleet.core.errors import InputError
from hopfleet.store import Corrupt, batches, segments
from hopfleet.store.disk import Disk
from hopfleet.store.protocol import Held
from hopfleet.store.quorum import covers_all_saved
from tests.support.store import batch, flip_bit, numbers

PAYLOADS = [(0, b"first"), (1, b""), (2, b"third")]


def test_any_flipped_bit_costs_exactly_one_record(tmp_path):
    path = tmp_path / "segment"
    offsets = segments.append(path, PAYLOADS)
    for position in range(path.stat().st_size):
        flip_bit(path, position)
        hit = max(sequence for sequence, offset in offsets.items() if offset <= position)
        assert segments.scan(path) == {each: offsets[each] for each in offsets if each != hit}
        with pytest.raises(Corrupt):
            next(segments.read(path, [(hit, offsets[hit])]))
        flip_bit(path, position)


def test_appending_goes_on_after_any_torn_write(tmp_path):
    path = tmp_path / "segment"
    offsets = segments.append(path, PAYLOADS)
    whole = path.read_bytes()
    for size in range(offsets[2], len(whole)):
        path.write_bytes(whole[:size])
        segments.append(path, [(3, b"fourth")])
        assert segments.scan(path) == {0: offsets[0], 1: offsets[1], 3: size}


@pytest.mark.parametrize("size", [*range(65_530, 65_545), 200_000])
def test_a_record_is_found_after_a_long_stretch_of_zeros(tmp_path, size):
    path = tmp_path / "segment"
    path.write_bytes(bytes(size))
    segments.append(path, PAYLOADS[:1])
    assert segments.scan(path) == {0: size}


def test_records_under_another_name_do_not_count(tmp_path):
    segments.append(tmp_path / "one", PAYLOADS)
    assert segments.scan((tmp_path / "one").rename(tmp_path / "other")) == {}


@pytest.mark.parametrize(("limit", "count"), [(1, 4), (1 << 20, 1)])
def test_neighbouring_batches_are_joined_in_order(monkeypatch, limit, count):
    monkeypatch.setattr(batches, "JOINED_BYTES", limit)
    labels = pa.table({"labels": [[1, 2], None, [], [3]]})
    saved = [batch(n) | ({"labels": labels.slice(n - 1, 2)} if n % 2 else {}) for n in range(4)]
    found = list(map(batches.decode, batches.gather(map(batches.encode, saved), None)))
    assert (len(found), numbers(found)) == (count, [0, 1, 2, 3])
    assert pa.concat_tables(each["labels"] for each in found if "labels" in each) == labels


def test_batches_say_that_the_second_release_cannot_read_them():
    """It would take a row that withdraws a tree's steps for one of those steps."""
    number, tables = msgspec.msgpack.decode(batches.encode(batch(7)))

    def read(number):
        payloads = [msgspec.msgpack.encode([number, tables])]
        return numbers(map(batches.decode, batches.gather(payloads, None)))

    assert number > 5
    assert read(5) == read(number) == [7]
    for other in 4, number + 1:
        with pytest.raises(InputError, match=f"format {other}"):
            read(other)


def test_a_directory_from_a_later_release_is_refused(tmp_path):
    (tmp_path / "state").write_bytes(zlib.crc32(b"\x02").to_bytes(4) + b"\x02")
    with pytest.raises(InputError, match="format 2"):
        Disk(tmp_path)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 20)), st.lists(st.integers(0, 20)))
def test_held_is_a_set(ours, theirs):
    a, b = Held(), Held()
    for held, sequences in (a, ours), (b, theirs):
        for sequence in sequences:
            held.add(sequence)
    assert a.beyond(b) == sorted(set(ours) - set(theirs))


@pytest.mark.parametrize("replicas", [1, 3, 5])
def test_catching_up_waits_exactly_while_a_saved_batch_could_be_missed(replicas):
    majority = replicas // 2 + 1
    for heard in range(1, replicas + 1):
        for doubtful in range(heard + 1):
            could_miss = any(
                all(holder >= heard or holder in lost for holder in holders)
                for holders in itertools.combinations(range(replicas), majority)
                for lost in itertools.combinations(range(doubtful), min(doubtful, majority - 1))
            )
            assert covers_all_saved(replicas, heard, doubtful) == (not could_miss)
