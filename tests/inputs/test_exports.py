"""Inventories as address databases export them, and a router's dump of its own table."""

import struct

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Router
from hopfleet.inputs import read_inventory, read_targets
from tests.inputs.test_targets import as_path, record, rib

A, B, C = (parse(f"2001:db8::{n}") for n in "abc")
ADDRESSES = """IP Address,VRF,Status,Role,Assigned,Description,ID,Interface,{}
2001:db8::a/127,Global,Active,,11,"to b, east",1,et-0/0/0,p1
2001:db8::b/128,Global,Active,Loopback,12,,2,lo0,p1
192.0.2.7/24,Global,Reserved,,,,3,,
2001:db8::99/64,Global,Reserved,,,for later,4,,
2001:db8::53/128,Global,Active,Anycast,12,,5,lo0,p1
2001:db8::53/128,Global,Active,Anycast,13,,6,lo0,p2
2001:db8::c/127,Global,Active,,14,,7,et-0/0/1,p2
"""
EXPORTS = {
    "NetBox addresses": ADDRESSES.format("Parent") + "2001:db8::1/64,,Active,VRRP,3,,8,Group 1,\n",
    "older NetBox addresses": ADDRESSES.format("Device/VM"),
    "NetBox addresses, renamed": ADDRESSES.format("Device"),
    "NetBox interfaces": """Name,Device,Enabled,Parent,IP Addresses
        et-0/0/0,p1,True,,
        et-0/0/0.5,p1,True,et-0/0/0,"192.0.2.1/31,2001:db8::a/127, 2001:db8::b/128"
        lo0,p2,True,,2001:db8::c/128
        eth0,switch,False,,
    """,
    "NetBox devices": """Name,Role,IP Address,IPv4 Address,IPv6 Address
        p1,Core,192.0.2.1/32,192.0.2.1/32,2001:db8::a/128
        p1,Core,2001:db8::b/128,,2001:db8::b/128
        p2,Core,2001:db8::c/128,,2001:db8::c/128
        switch,Access,192.0.2.3/32,192.0.2.3/32,
    """,
    "LibreNMS page": """Device,Interface,Address,Description
        p1,et-0/0/0,2001:db8::a/127,
        p1,lo0,2001:db8::b/128,
        p1,lo,::1/128,
        p2,lo,::1/128,
        p2,lo0,2001:db8::c/128,
    """,
    "LibreNMS tables": "hostname\tsysName\tip\tipv6_address\tipv6_compressed\tipv6_prefixlen\n"
    + "".join(
        f"p{n}\tx\t192.0.2.{n}\t2001:0db8{':0000' * 5}:000{a}\t2001:db8::{a}\t64\n"
        for n, a in ("1a", "1b", "2c")
    ),
    "LibreNMS short form": "sysName,ipv6_compressed\np1,2001:db8::a\np1,2001:db8::b\n"
    "p2,2001:db8::c\np1,2001:db8::53\np2,2001:db8::53\n",
}


@pytest.mark.parametrize("export", EXPORTS)
def test_an_export_reads_as_a_clean_inventory(saved, export):
    expected = Router("p1", (A, B), Budget()), Router("p2", (C,), Budget())
    assert read_inventory(saved(EXPORTS[export])) == expected


def test_what_an_export_leaves_out_is_counted(saved, caplog):
    read_inventory(saved(EXPORTS["NetBox addresses"]))
    assert "belong to no device: 3" in caplog.text and "several routers have: 1" in caplog.text


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("p1,lo0,2001:db8::a\n,et-0/0/0,2001:db8::b", "line 3: the router has no name"),
        ("p1,lo0,2001:db8::a\n,,2001:db8::b,5", "line 3: the router has no name"),
        ("p1,lo0,2001:db8::a,5\np2,lo0,2001:db8::a", "line 3: several .* 'p1' is tight"),
        ("p1,lo0,,5\np2,lo0,2001:db8::a", "line 2: router 'p1' has a limit, but no address"),
    ],
)
def test_no_row_is_skipped_that_may_protect_a_router(saved, rows, message):
    with pytest.raises(InputError, match=message):
        read_inventory(saved("device,interface,address,rate\n" + rows))


def dumps(peer_as):
    """Each has a route with an empty path, a customer's, and one with an AS set."""
    line = f"TABLE_DUMP2|1|B|::1|{peer_as}|2001:db8:{{}}::/48|{{}}|IGP|::1|0|0||NAG||\n".format
    peers = b"\0\2" + b"\2" + bytes(8) + peer_as.to_bytes(4) + b"\1" + bytes(20) + b"\0\7"
    of_set = bytes([0x40, 2, 10, 1, 2]) + struct.pack("!2I", 5, 6)
    mrt = record(13, 1, bytes(4) + b"\0\4view" + peers)
    mrt += rib(1, as_path()) + rib(2, as_path(), as_path(64601)) + rib(3, of_set)
    return mrt, line(1, "") + line(2, "") + line(2, "64601") + line(3, "{5,6}")


@pytest.mark.parametrize(
    ("peer_as", "setting", "origin"), [(64500, 0, 64500), (0, 64499, 64499), (0, 0, 0)]
)
def test_a_route_with_an_empty_path_is_the_operators(saved, peer_as, setting, origin):
    for dump in dumps(peer_as):
        assert read_targets(saved(dump), own_asn=setting).asn.tolist() == [origin, 64601, 0]
