import bz2
import gzip
import ipaddress
import lzma
import shutil
import struct
import subprocess
from unittest import mock

import numpy as np
import pytest
from hypothesis import HealthCheck, assume, given, settings
from hypothesis import strategies as st
from xopen import xopen

from hopfleet.core import addresses
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.errors import InputError
from hopfleet.core.job import Prefix
from hopfleet.inputs import parse_prefix, read_blocklist, read_targets, source

seeded = settings(
    derandomize=True, deadline=None, suppress_health_check=list(HealthCheck), max_examples=200
)


def rows(targets):
    return [
        (f"{addresses.text(bytes(network))}/{length}", addresses.text(bytes(address)), bits, asn)
        for network, length, address, bits, asn in zip(*vars(targets).values(), strict=True)
    ]


CLEAN = "prefix,asn\n2001:db8:2::/48,64501\n2001:db8:1::/48,64500\n"
EXPECTED = [
    ("2001:db8:1::/48", "2001:db8:1::1", 16, 64500),
    ("2001:db8:2::/48", "2001:db8:2::1", 16, 64501),
]
DUMP = "TABLE_DUMP2|1700000000|B|2001:db8::1|64496|{}|{}|IGP|2001:db8::1|0|0||NAG||\n"
SPELLINGS = {
    "clean": CLEAN,
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "bom": CLEAN.encode("utf-8-sig"),
    "utf-16": CLEAN.encode("utf-16"),
    "latin-1 comment": b"# K\xf6ln\n" + CLEAN.encode(),
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "aligned": CLEAN.replace(",", "    "),
    "upper case": CLEAN.upper(),
    "title": "Prefix list, by origin\nExported 12:30:00\n\n" + CLEAN,
    "empty rows": CLEAN.replace("\n", "\n,\n \n"),
    "comments": "# ours\n" + CLEAN.replace("64500", "64500  # in Oslo, Norway"),
    "quoted and reversed": '"ASN","Note","Prefix"\n"AS64500","a, # b","2001:db8:1::/48"\n'
    '"64501.0","","2001:db8:2::/48"',
    "length column": "network,length,origin\n2001:db8:1::,48,64500\n2001:db8:2::,48,64501\n",
    "no header": "2001:db8:1::/48 AS64500 Oslo\n2001:db8:2::/48,64501#Rome\n",
    "host bits": CLEAN.replace("1::/", "1::7/"),
    "duplicates": "2001:DB8:1:0::/48\n" + CLEAN[11:] + "2001:db8:1::/48,1\n",
    "unroutable": CLEAN + "::/0\nff02::1\nfe80::/64\n192.0.2.0/24\n",
    "pfx2as": "192.0.2.0\t24\t1\n2001:db8:1::\t48\t64500_1,2\n2001:db8:2::\t48\t64501\n",
    "pfx2as from a data frame": "2001:db8:1::\t48.0\t64500\n2001:db8:2::\t48.0\t64501\n",
    "a space before the length": "2001:db8:1:: /48 64500\n2001:db8:2:: /48 64501\n",
    "bgpdump": DUMP.format("::/0", "64496")
    + DUMP.format("2001:db8:1::/48", "")
    + DUMP.format("2001:db8:1::/48", "64496 {1,2}")
    + DUMP.format("2001:db8:1::/48", "64496 64500") * 2
    + DUMP.format("2001:db8:2::/48", "7|64496 64501").replace("DUMP2", "DUMP2_AP|12")
    + "BGP4MP|1700000000|W|2001:db8::1|64496|2001:db8:3::/48\n",
}


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("2001:db8::1 - 2001:db8::ff", "range"),
        ("2001:db8:1::/48 and 2001:db8:2::/48", "several prefixes"),
    ],
)
def test_no_part_of_a_blocklist_is_dropped_as_a_remark(saved, line, cause):
    with pytest.raises(InputError, match=f"line 2: .*{cause}"):
        read_blocklist(saved(f"2001:db8:3::/48 - asked by phone\n{line}\n"))


def test_a_network_that_lost_its_length_is_reported(saved, caplog):
    read_targets(saved("network,bits\n2001:db8:1::,48\n2001:db8:2::1,\n"))
    assert "taken as single addresses: 1" in caplog.text


@pytest.mark.parametrize("block", [1, 40, source.BLOCK])
@pytest.mark.parametrize("spelling", SPELLINGS)
def test_every_spelling_gives_the_same_targets(saved, spelling, block, monkeypatch):
    monkeypatch.setattr(source, "BLOCK", block)
    assert rows(read_targets(saved(SPELLINGS[spelling]))) == EXPECTED


@pytest.mark.parametrize("suffix", ["gz", "bz2", "xz", "zst"])
def test_a_compressed_file_is_read_whole_or_refused(saved, tmp_path, suffix):
    path = tmp_path / f"targets.{suffix}"
    with xopen(path, "w", threads=0) as file:
        file.write(CLEAN)
    assert rows(read_targets(path)) == EXPECTED
    assert rows(read_targets(saved(path.read_bytes(), "no-suffix"))) == EXPECTED
    with pytest.raises(InputError, match="cannot be read"):
        read_targets(saved(path.read_bytes()[:-3], path.name))


@pytest.mark.parametrize("read", [read_targets, read_blocklist])
def test_a_mixed_list_counts_ipv4_and_locates_a_typo(saved, caplog, read):
    good = "2001:db8::1\r\n\r\n2001:DB8:1::/48 \r\n192.0.2.0/24\r\n"
    assert len(read(saved(good))) == 2
    assert "IPv4 lines skipped: 1" in caplog.text
    with pytest.raises(InputError, match=r"input.txt, line 5: '2001:db8::g' is not an IPv6"):
        read(saved(good + "2001:db8::g\r\n"))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no IPv6 targets"),
        ("192.0.2.1\n", "no IPv6 targets"),
        ("2001:db8:/32\n2001:db8::/48\n", "line 1: '2001:db8:/32' is not"),
        ("2001:db8::/32\nprefix\n", "line 2: 'prefix' is not"),
        ("2001:db8::/129", "line 1: .* needs a length"),
        ("fe80::%eth0/64", "line 1: .* is not an IPv6"),
        ("2001:db8::/48, 2001:db8:1::/48", "line 1: .* where an address belongs"),
        ("prefix,address\n\n2001:db8::/48,2001:db9::1\n2001:db8::/32,", "line 3: .* outside"),
        ("prefix,asn\n2001:db8::/48,64,500", "line 2: 3 fields"),
        ("prefix,asn\n2001:db8::/48,64.500", "line 2: .* ambiguous"),
        ("prefix,asn\n2001:db8::/48,4294967296", "line 2: .* 32-bit"),
        ("pfx,asn\n2001:db8::/48,1", "line 1: .* no column named prefix"),
        ("prefix,address\n2001:db8::/48,192.0.2.1", "line 2: 192.0.2.1 is IPv4"),
        ("prefix,prefix\n", "line 1: two columns"),
        (DUMP.format("2001:db8:1::/48", "1")[:56], "line 1: the line is cut short"),
        pytest.param("x" * 100_000, "line 1: the line is longer", id="endless"),
    ],
)
def test_errors_name_the_place_and_the_cause(saved, content, message):
    with pytest.raises(InputError, match=message):
        read_targets(saved(content))


FORMS = [
    ("", "2001:db8:{n}::/48"),
    ("", "2001:db8:{n}::1"),
    ("", "2001:db8:{n}::\t48\t{n}"),
    ("ip\n", "2001:db8:{n}::1"),
    ("asn;note;prefix;address\n", "{n};x;2001:db8:{n}::/48;2001:db8:{n}::5"),
    ("network,length,address\n", "2001:db8:{n}::,48,"),
]


@settings(seeded, max_examples=1000)
@given(
    st.sampled_from(FORMS),
    st.integers(0, 250),
    st.text('\n,;\t "#/:._1x', max_size=2),
    st.booleans(),
)
def test_whole_blocks_read_like_single_lines(saved, form, at, typed, overtype):
    def outcome(block):
        with mock.patch.object(source, "BLOCK", block):
            try:
                return rows(read_targets(path))
            except InputError as error:
                return str(error)

    header, line = form
    lines = "".join(line.format(n=n) + "\n" for n in range(1, 9))
    assume(header == "" or '"' not in typed)  # an open quote swallows whatever follows
    path = saved(header + lines[:at] + typed + lines[at + overtype :])
    assert outcome(block=30) == outcome(block=10_000)


def test_a_missing_file_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="absent: cannot be read: No such file"):
        read_targets(tmp_path / "absent")


def test_a_named_address_is_kept_and_only_varied_within_its_prefix(saved):
    content = "prefix,address\n2001:db8::/48,\n2001:db8::/48,2001:db8::9\n,2001:db9::5\n"
    assert rows(read_targets(saved(content))) == [
        ("2001:db8::/48", "2001:db8::9", 16, 0),
        ("2001:db9::5/128", "2001:db9::5", 0, 0),
    ]


@pytest.mark.parametrize(
    ("other", "free_bits"),
    [
        ("2001:db8:0:ffff::/64", 16),
        ("2001:db8:0:5::1:0/112", 16),
        ("2001:db8:0:5::8000/113", 0),
        ("2001:db8:0:5::/112", 0),
        ("2001:db8:0:4::/62", 0),
    ],
)
@pytest.mark.parametrize("is_blocked", [False, True])
def test_only_what_meets_its_own_block_fixes_a_named_address(saved, other, free_bits, is_blocked):
    content = "prefix,address\n2001:db8::/48,2001:db8:0:5::1\n2001:db8::/32,\n"
    content += f"{other},\n" * (not is_blocked)
    targets = read_targets(saved(content), [parse_prefix(other)] * is_blocked)
    assert ("2001:db8::/48", "2001:db8:0:5::1", free_bits, 0) in rows(targets)


def test_the_picked_address_avoids_more_specifics_and_blocked_space(saved):
    content = "2001:db8::/32\n2001:db8::/48\n2001:db9::/48\n2001:dba::/127\n"
    blocklist = [parse_prefix("2001:db8:1::/48"), parse_prefix("2001:db9::/32")]
    assert [row[1:3] for row in rows(read_targets(saved(content), blocklist))] == [
        ("2001:db8:2::1", 16),
        ("2001:db8::1", 16),
        ("2001:db9::1", 16),
        ("2001:dba::1", 1),
    ]


BASE = int(ipaddress.IPv6Address("2001:db8::"))
small_prefixes = st.lists(
    st.builds(
        lambda offset, length: ipaddress.IPv6Network((BASE + offset, length), strict=False),
        st.integers(0, 63),
        st.integers(122, 128),
    ),
    max_size=10,
)


@seeded
@given(small_prefixes.filter(bool), small_prefixes)
def test_picks_agree_with_brute_force(saved, networks, blocked):
    blocklist = [parse_prefix(str(network)) for network in blocked]
    targets = rows(read_targets(saved("\n".join(map(str, networks))), blocklist))
    assert [row[0] for row in targets] == [str(network) for network in sorted(set(networks))]
    for prefix, text, bits, _ in targets:
        network, address = ipaddress.IPv6Network(prefix), ipaddress.IPv6Address(text)
        allowed = set(network).difference(*blocked)
        own = allowed.difference(*(n for n in networks if n.prefixlen > network.prefixlen))
        flows = set(ipaddress.IPv6Network((address, 128 - int(bits)), strict=False))
        assert flows <= (own or allowed or set(network))
        if own:
            larger = (n for n in network.subnets(new_prefix=127 - int(bits)) if set(n) <= own)
            assert bits == 128 - network.prefixlen or not any(larger)
        assert address != network.network_address or bits == 0


@seeded
@given(small_prefixes)
def test_the_blocklist_agrees_with_brute_force(networks):
    blocklist = Blocklist(parse_prefix(str(network)) for network in networks)
    everyone = [ipaddress.IPv6Address(BASE + offset) for offset in range(-2, 66)]
    expected = [any(address in network for network in networks) for address in everyone]
    assert [address.packed in blocklist for address in everyone] == expected
    packed = np.array([list(address.packed) for address in everyone], np.uint8)
    assert blocklist.covers(packed).tolist() == expected


def test_a_blocklist_may_block_everything(saved):
    assert read_blocklist(saved("::/0\n")) == (Prefix(bytes(16), 0),)


def record(kind, subtype, body):
    return struct.pack("!IHHI", 1700000000, kind, subtype, len(body)) + body


def as_path(*path, code="I"):
    segment = struct.pack(f"!BB{len(path)}{code}", 2, len(path), *path) if path else b""
    return bytes([0x40, 1, 1, 0, 0x50, 2, 0, len(segment)]) + segment


def rib(group, *paths, subtype=4):
    body = struct.pack("!IBIHH", 0, 48, 0x20010DB8, group, len(paths))
    for path in paths:
        body += bytes(10 if subtype == 10 else 6) + len(path).to_bytes(2) + path
    return record(13, subtype, body)


PEER = addresses.parse("2001:db8::1")
OLD_PATH = as_path(64496, 64503, code="H")
MRT = b"".join(
    [
        record(13, 1, bytes(6) + b"\0\1\3" + bytes(4) + PEER + (64496).to_bytes(4)),
        rib(1, as_path(), as_path(64496, 4200000000)),
        rib(2, as_path()),
        record(13, 2, bytes(4) + b"\x18\xc0\0\2\0\0"),
        rib(3, as_path(64502), subtype=10),
        record(
            12,
            2,
            struct.pack("!4x16sBB4x", addresses.parse("2001:db8:4::"), 48, 1)
            + struct.pack("!16sHH", PEER, 64496, len(OLD_PATH))
            + OLD_PATH,
        ),
    ]
)


@pytest.mark.parametrize("pack", [bytes, gzip.compress, bz2.compress, lzma.compress])
def test_mrt_gives_a_route_with_an_empty_path_its_peers_as(saved, pack):
    targets = read_targets(saved(pack(MRT), "rib"))
    assert [row[0] for row in rows(targets)] == [f"2001:db8:{n}::/48" for n in (1, 2, 3, 4)]
    assert targets.asn.tolist() == [4200000000, 64496, 64502, 64503]


@pytest.mark.skipif(not shutil.which("bgpdump"), reason="needs bgpdump")
def test_mrt_and_bgpdump_agree(saved):
    path = saved(MRT, "rib")
    lines = subprocess.run(["bgpdump", "-m", path], capture_output=True, check=True).stdout
    assert rows(read_targets(saved(lines))) == rows(read_targets(path))


def test_a_cut_or_misnamed_mrt_file_is_refused(saved):
    with pytest.raises(InputError, match="record 6: the file is cut short"):
        read_targets(saved(MRT[:-9]))
    with pytest.raises(InputError, match=r"rib\.bz2: cannot be read: Invalid data"):
        read_targets(saved(gzip.compress(MRT), "rib.bz2"))


@seeded
@given(
    st.sampled_from([MRT, *(s.encode() for s in SPELLINGS.values() if type(s) is str)]), st.data()
)
def test_damage_is_never_a_crash(saved, content, data):
    at = data.draw(st.integers(0, len(content) - 1))
    damaged = content[:at] + data.draw(st.binary(max_size=3)) + content[at + 1 :]
    try:
        assert len(read_targets(saved(damaged)))
    except InputError as error:
        assert error.__cause__ is None  # an unforeseen exception would be chained
