"""A cell may look like a length, or like a heading."""

import pytest

from hopfleet.core.errors import InputError
from hopfleet.inputs import parse_prefix, read_blocklist, read_inventory, read_pairs, read_targets

HOST, NET = "3fff:4::5", "3fff:4::/48"


@pytest.mark.parametrize(
    "content",
    [
        *(f"address,{heading}\n{HOST},48" for heading in ("subnet mask", "bits", "Größe", "x")),
        f"prefix size;ip\n2^80;{HOST}",
        f"prefix,note\n{HOST},48.0",
        f"address,note\n{HOST},48 bits",
        f"address,note\n{HOST},ffff:ffff:ffff:0",
        f"address,note\n{HOST},0xffffffffffff0000",
        f"address,length,other\n{HOST},,48",
        f"prefix,length\n{HOST}/64,48",
        f"{NET}\n{HOST} abuse 48",
        f"{NET}\n{HOST} {HOST} 48",
    ],
)
def test_a_blocked_address_beside_what_may_be_its_length_is_refused(saved, content):
    with pytest.raises(InputError, match=r"line 2: .*length"):
        read_blocklist(saved(content))


@pytest.mark.parametrize(
    "content",
    [
        f",address\n0,{HOST}",
        f"id,address,ticket,port\n1,{HOST},48,22",
        f"address,asn,note\n{HOST},48,4711",
        f"address,bits\n{HOST},128",
        f"address,priority\n{HOST}/128,1",
        f"address,since\n{HOST},2026-01-08",
    ],
)
def test_other_numbers_are_no_lengths(saved, content):
    assert read_blocklist(saved(content)) == (parse_prefix(HOST),)


@pytest.mark.parametrize("word", ["network", "subnet", "cidr", "ip", "Prefix"])
@pytest.mark.parametrize("header", ["prefix,type\n", "Export from 192.0.2.1\nprefix,type\n", ""])
def test_an_ipv4_row_is_no_header(saved, header, word):
    path = saved(f"{header}192.0.2.0/24,{word}\n{NET},{word}\n")
    assert read_blocklist(path) == (parse_prefix(NET),)
    assert len(read_targets(path)) == 1


def test_nor_is_it_in_an_inventory(saved):
    path = saved(f"hostname,ip,role,kind\ncore,192.0.2.1,router,ip\ncore,{HOST},router,ip\n")
    assert [router.name for router in read_inventory(path)] == ["core"]


@pytest.mark.parametrize(
    "line", [f"{HOST} 42", f"{HOST},7", f"{HOST}\t109\tresolver", f"{HOST} 42 2026-11-02 added"]
)
def test_a_small_number_after_a_host_may_be_its_origin(saved, line):
    with pytest.raises(InputError, match=r"line 2: .* may be a length or an AS number"):
        read_targets(saved(f"3fff:1::53 64501\n{line}\n"))


@pytest.mark.parametrize(
    ("line", "length", "asn"),
    [
        (f"{HOST} AS42", 128, 42),
        (f"{HOST} /42", 42, 0),
        ("3fff:4:: 48", 48, 0),
        (f"{NET} 2026_11_12 moved", 48, 0),
        ("3fff:4:: 48 opted out", 48, 0),
        ("3fff:4:: 48 1. floor", 48, 0),
    ],
)
def test_a_lists_length_and_origin_are_told_apart(saved, line, length, asn):
    targets = read_targets(saved(line + "\n"))
    assert (targets.length.tolist(), targets.asn.tolist()) == ([length], [asn])


def test_a_pairs_network_is_not_read_without_the_length_beside_it(saved):
    assert len(read_pairs(saved(f"vantage,network,length\nv0,{HOST},9\nv0,{NET},9\n")).keys) == 2
    with pytest.raises(InputError, match=r"line 2: .*ADDRESS/LENGTH"):
        read_pairs(saved("vantage,network,length\nv0,3fff:4::,48\n"))
