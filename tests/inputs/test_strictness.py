"""A file gives its plain meaning, or a refusal with the line. No row is lost without a word."""

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Router
from hopfleet.inputs import parse_prefix, read_blocklist, read_inventory, read_targets, source

VALUES = {name: f"2001:db8:{name}::/48" for name in "ABC"} | {"X": "3fff::1", "Y": "3fff::2"}
X, Y = parse(VALUES["X"]), parse(VALUES["Y"])


@pytest.fixture(params=[1, source.BLOCK])
def filled(saved, request, monkeypatch):
    monkeypatch.setattr(source, "BLOCK", request.param)
    return lambda content: saved(content.format(**VALUES))


@pytest.mark.parametrize("read", [read_blocklist, read_targets])
@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('prefix,comment\n{A},"asked by NOC\n{B},abuse\n{C},abuse', "line 2: a quote is left"),
        ('prefix,comment\n{A},"asked\n{B},abuse\n{C},rack of 19"\n', "line 2: a quote is left"),
        ('prefix,comment\n{A},x\n{B},"asked', "line 3: a quote is left open"),
        ("ticket,prefix\n#4711,{A}\n4712,{B}", "line 2: '#4711' may begin a comment or a row"),
        ("ticket;prefix\n4712;{B}\n# 4711;{A}", "line 3: '# 4711' may begin"),
        ("asn,prefix\n#N/A,{A}\n2,{B}", "line 2: '#N/A' is a spreadsheet's error"),
        ("asn;prefix\n2;{B}\n#NV;{A}", "line 3: '#NV' is a spreadsheet's error"),
        ("asn,prefix\n#GETTING_DATA,{A}", "line 2: '#GETTING_DATA' is a spreadsheet's error"),
        ("asn,prefix\n#N/A Invalid,{A}", "line 2: '#N/A Invalid' is a spreadsheet's error"),
        ("{B}\n192.0.2.0/24 {A}", "line 2: .* holds IPv6 too"),
        ("{B}\n192.0.2.1 and {X}", "line 2: .* holds IPv6 too"),
        ("{B}\n192.0.2.0/24 is ({A})", "line 2: .* several prefixes"),
        ("prefix,prefix6\n{B},\n192.0.2.0/24,{A}", "line 3: .* holds IPv6 too"),
        ("prefix,note,\n{A},x,{B}", "line 2: .* column 3, which has no name"),
        ("network,target\n{A},{B}", "line 1: two columns, 'network' and 'target', could be"),
    ],
)
def test_an_ambiguous_list_of_prefixes_is_refused(filled, read, content, message):
    with pytest.raises(InputError, match=f"input.txt, {message}"):
        read(filled(content))


@pytest.mark.parametrize(
    "content",
    [
        "Prefixes,\nprefix,asn\n{A},1\n{B},2",
        "Origin,RIPE RIS\nprefix,asn\n{A},1\n{B},2",
        "; IP-ASN32-DAT file\n; Prefixes-v6   : 2\n; \n192.0.2.0/24\t1\n{A}\t1\n{B}\t2",
        "; do not probe\n{A} ; SBL1\n;{C}\n{B} ; SBL2",
        'ticket,prefix\n"#4711",{A}\n"# see, also",\n4712,{B}',
        "ticket,prefix\nsee # 4711,{A}\n4712,{B} # was {C}, once",
        "prefix,asn,\n{A},1,asked by phone\n{B},2,",
        "asn,prefix\n1,{A}\n#3,{C}\n#AS3,{C}\n2,{B}",
        "#,prefix\n1,{A}\n2,{B}",
        ";prefix\n0;{A}\n1;{B}",
        'prefix,comment\n{A},"asked by\n\nthe NOC"\n#{C},abuse\n; ours\n{B},abuse # a, b',
    ],
)
def test_an_ordinary_list_of_prefixes_is_read(filled, content):
    path = filled(content)
    assert read_blocklist(path) == (parse_prefix(VALUES["A"]), parse_prefix(VALUES["B"]))
    assert len(read_targets(path)) == 2


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("address,router\n{X},core # 1\n{Y},core # 2", "line 2: the # after 'core'"),
        ("router,address\n#1,{X}\n#2,{Y}", "line 2: '#1' may begin a comment or a row"),
        ("rate,router,address\n#REF!,core,{X}", "line 2: '#REF!' is a spreadsheet's error"),
        ("router,address\n#NAME?,{X}", "line 2: '#NAME.' is a spreadsheet's error"),
        ("hostname,device,address\ncore,xe-0,{X}", "line 1: two columns"),
        ("router,address,rate (pps)\ncore,{X},15", "line 1: name the column 'rate .pps.'"),
        ("router,address,rate\ncore,{X} # uplink,15", "line 2: .* is not an IPv6 address"),
        ("router,address,v6\ncore,192.0.2.1,{X}", "line 2: .* holds IPv6 too"),
        ("router\taddress\trate\tburst\ncore\t{X}\t\t15", "line 2: the rate is empty, or a tab"),
        ("router\taddress\trate\tnote\ncore\t{X}\t\t15\t", "line 2: the rate is empty, or a tab"),
        ("router\taddress\t\tsite\trate\ncore\t{X}\tOslo\t15", "line 2: 'Oslo' is in column 3"),
        ("router\taddress\t\trate\ncore\t{X}\t15", "line 2: '15' is in column 3, which has no"),
    ],
)
def test_an_ambiguous_inventory_is_refused(filled, content, message):
    with pytest.raises(InputError, match=f"input.txt, {message}"):
        read_inventory(filled(content))


@pytest.mark.parametrize(
    ("content", "name"),
    [
        ("router,address,rate\nCore-1,{X},15\ncore-1,{Y}", "Core-1"),
        ("router,address,rate\ncore  1,{X}\nCORE\xa01,{Y},15", "core  1"),
        ("hostname,name,address,rate\ncore-1,xe-0/0/0,{X},15\ncore-1,xe-0/0/1,{Y}", "core-1"),
        ("router,address,rate\ncore # 1,{X},15 # slow\n#edge,{X}\ncore # 1,{Y}", "core # 1"),
        ('address,rate,router\n{X},15,"core # 1"\n{Y},,"core # 1"', "core # 1"),
        ("router\taddress\trate\tburst\ncore\t{X}\t\t10\ncore\t{Y}\t15", "core"),
    ],
)
def test_one_router_gets_one_budget(filled, content, name):
    assert read_inventory(filled(content)) == (Router(name, (X, Y), Budget(15, 10)),)
