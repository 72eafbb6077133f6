"""No part of a file is passed over in silence."""

import bz2
import gzip
import lzma
import random
import struct
from itertools import pairwise

import pytest
from xopen import xopen

from hopfleet.core.errors import InputError
from hopfleet.inputs import parse_prefix, read_blocklist, read_targets

FIRST, LAST = "2001:db8:200::", "2001:0DB8:020F:FFFF:FFFF:FFFF:FFFF:FFFF"
A, B = "2001:db8:a::/48", "2001:db8:b::/48"
BOTH = parse_prefix(A), parse_prefix(B)


@pytest.mark.parametrize("read", [read_blocklist, read_targets])
@pytest.mark.parametrize("first", [FIRST, f"{FIRST}1", f"{FIRST}/48", f"{FIRST} 48"])
@pytest.mark.parametrize("last", [LAST, "2001:db8:20f::ff"])
@pytest.mark.parametrize("mark", [" - ", " .. ", " ->", " — ", " TO ", " and ", " (until:", "-"])
def test_a_second_address_is_refused(saved, read, first, mark, last):
    with pytest.raises(InputError, match=r"input.txt, line 2: "):
        read(saved(f"{A}\n{first}{mark}{last}\n"))


@pytest.mark.parametrize(
    "content",
    [
        f"address,end\n{FIRST}1,{LAST}",
        f"prefix,note\n{A},and {B}",
        f"prefix,note\n192.0.2.0/24,and {B}",
        f"network,bits\n{FIRST},48",
        f"{A}\n{FIRST} / 48",
        f"{A}\n{FIRST} prefixlen 48",
        f"{A}\n{FIRST}",
    ],
)
def test_a_blocklist_that_may_mean_more_is_refused(saved, content):
    with pytest.raises(InputError, match=r"input.txt, line 2: "):
        read_blocklist(saved(content))


@pytest.mark.parametrize(
    "content",
    [
        f"{A} told by 2001:db8:a::7 at 12:30:05\n{B} see std::map 00:11:22:aa:bb:cc # {LAST}",
        f"prefix,reporter\n{A},2001:db8:a::7\n{B},",
        "network,length\n2001:db8:a::,48\n2001:db8:b::,48",
        "2001:db8:a::\t48\t64500\n2001:db8:b::\t48\t64501",
    ],
)
def test_a_harmless_remark_is_read(saved, content):
    assert read_blocklist(saved(content)) == BOTH


@pytest.fixture(params=["gz", "bz2", "xz", "zst"])
def streams(request, tmp_path):
    """A name, and two streams for it, as parallel compressors and `cat` make them."""
    path, packed = tmp_path / f"part.{request.param}", []
    for prefix in A, B:
        with xopen(path, "wt", threads=0) as file:
            print(prefix, file=file)
        packed.append(path.read_bytes())
    return path.name, *packed


def test_a_damaged_archive_is_read_whole_or_refused(saved, streams):
    name, first, second = streams
    whole = first + second
    assert read_blocklist(saved(whole, name)) == read_blocklist(saved(whole)) == BOTH
    spoiled = [whole[:at] for at in range(len(whole)) if at != len(first)]
    spoiled += [
        whole[:at] + bytes([whole[at] ^ 0xFF]) + whole[at + 1 :] for at in range(len(whole))
    ]
    spoiled += [first + f"{B}\n".encode()]
    if not name.endswith("gz"):  # whose format allows zeros at the end
        spoiled.append(first + bytes(len(second)))
    for content in spoiled:
        try:
            blocked = read_blocklist(saved(content, name))
        except InputError:
            continue
        assert blocked == BOTH, content


def test_padding_between_xz_streams_hides_nothing(saved):
    content = bytes(4).join(lzma.compress(f"{prefix}\n".encode()) for prefix in (A, B))
    assert read_blocklist(saved(content, "list.xz")) == BOTH


@pytest.mark.parametrize("codec", [bz2, gzip, lzma])
def test_streams_may_end_anywhere_in_a_large_file(saved, codec):
    draw = random.Random(1)
    text = "".join(f"3fff:{n:x}:{draw.getrandbits(16):x}::/48\n" for n in range(30_000)).encode()
    cuts = [0, 0, *sorted(draw.sample(range(len(text)), 6)), len(text)]
    content = b"".join(codec.compress(text[a:b]) for a, b in pairwise(cuts))
    assert len(read_targets(saved(content))) == 30_000


def test_a_file_that_ends_in_zeros_is_refused(saved):
    """As a crash or a broken download leaves it."""
    route = bytes(4) + b"\x30" + parse_prefix(A).network[:6] + bytes(2)
    dump = struct.pack("!IHHI", 1, 13, 4, len(route)) + route
    assert read_blocklist(saved(dump)) == BOTH[:1]
    with pytest.raises(InputError, match="record 2: "):
        read_blocklist(saved(dump + bytes(24)))
    with pytest.raises(InputError, match=r"line 2: .* zero bytes"):
        read_blocklist(saved(f"{A}\n# asked by".encode() + bytes(24)))


@pytest.mark.parametrize("inner", ["2001:db8:a:5::8000/113", "2001:db8:a:5::/64"])
def test_a_named_address_is_not_varied_into_anothers_space(saved, inner):
    named = f"prefix,address\n{A},2001:db8:a:5::1\n{B},2001:db8:b:5::1\n"
    assert read_targets(saved(f"{named}{inner},")).free_bits[[0, 2]].tolist() == [0, 16]
    assert read_targets(saved(named), [parse_prefix(inner)]).free_bits.tolist() == [0, 16]


@pytest.mark.parametrize("length", ["", "NaN", "about 48", "129"])
def test_a_network_whose_length_is_spoiled_is_refused(saved, length):
    with pytest.raises(InputError, match="line 2: "):
        read_targets(saved(f"2001:db8:a::\t48\t64500\n2001:db8:b::\t{length}\t64501"))


@pytest.mark.parametrize("read", [read_blocklist, read_targets])
@pytest.mark.parametrize("rest", ["/ 64", "prefixlen 64", "mask: 64", "(/64)", "and its /64"])
def test_a_length_among_the_remarks_is_refused(saved, read, rest):
    with pytest.raises(InputError, match="line 2: "):
        read(saved(f"{A}\n{FIRST}1 {rest}"))


def test_a_length_is_not_lost_in_another_column(saved):
    assert read_blocklist(saved(f"ip,prefix_len\n{FIRST}1,64")) == (parse_prefix(f"{FIRST}/64"),)
    with pytest.raises(InputError, match="line 2: "):
        read_blocklist(saved(f"ip,scope\n{FIRST}1,/64"))
    assert read_blocklist(saved(f"{FIRST}1 ticket 12, 2027/01/07, 24/7"))[0].length == 128
