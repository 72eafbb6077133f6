import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Prefix, Router, Settings, Vantage
from hopfleet.core.prefix_table import keys_of
from hopfleet.inputs import load_job, read_inventory, read_pairs, read_vantages

A, B, C = (parse(f"2001:db8::{n}") for n in "abc")


def test_vantages_keep_their_order(saved):
    content = (
        "Our agents\nGateway;Name;Address\n[::1]:9; rome ;2001:db8::B\n;Malmo\u0308;2001:db8::a/64"
    )
    assert read_vantages(saved(content)) == (Vantage("rome", B, "[::1]:9"), Vantage("Malmö", A))


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (b"", "no vantages"),
        (b"a,2001:db8::a\na,2001:db8::b", "line 3: vantage 'a' is listed again"),
        (b"a,2001:db8::a\nb,2001:db8::a", "line 3: vantage 'a' already has"),
        (b"../a,2001:db8::a", "line 2: .* must not hold '/'"),
        (b"\x1b[1ma,2001:db8::a", "line 2: .* control character"),
        (b"K\xf6ln,2001:db8::a", "line 2: .* not UTF-8"),
        (b"a,192.0.2.1", "line 2: 192.0.2.1 is IPv4"),
        (b"a,2001:db8::a,::1:9", "line 2: gateway"),
        (b"a,2001:db8::a,localhost:65536", "line 2: gateway"),
    ],
)
def test_bad_vantages(saved, rows, message):
    with pytest.raises(InputError, match=message):
        read_vantages(saved(b"name,address,gateway\n" + rows))


def test_a_missing_column_is_named(saved):
    with pytest.raises(InputError, match="no header with the columns name, address"):
        read_vantages(saved("name,gateway\na,localhost:1\n"))


@pytest.mark.parametrize(
    ("content", "warning"),
    [
        ("router,address,Errors/s\ncore,2001:db8::a,5\n", "not read as rate or burst (errors/s)"),
        ("router,address\n", "IPv6 interfaces listed: 0"),
    ],
)
def test_an_inventory_that_sets_no_limit_says_so(saved, caplog, content, warning):
    read_inventory(saved(content))
    assert warning in caplog.text


def test_inventory_rows_gather_by_router(saved, caplog):
    content = """router;address;rate;burst
        core #1;2001:db8::a/127;;
        edge;2001:db8::c;;
        core #1;192.0.2.1;;3
        core #1;2001:db8::b;12,5;
        core #1;fe80::1
        edge;fe80::1
    """
    assert read_inventory(saved(content), Budget(50, 5)) == (
        Router("core #1", (A, B), Budget(12.5, 3)),
        Router("edge", (C,), Budget(50, 5)),
    )
    assert "IPv4 lines skipped: 1" in caplog.text


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("r,2001:db8::a\ns,2001:db8::a", "line 3: router 'r' already has 2001:db8::a"),
        ("r,2001:db8::a,10\nr,2001:db8::b,20", "line 3: .* already has the rate 10"),
        ("r,2001:db8::a,1.000", "line 2: .* ambiguous"),
        ("r,2001:db8::a,0", "line 2: rate '0' must be above 0"),
        ("r,2001:db8::a,inf", "line 2: rate 'inf' is not"),
        ("r,2001:db8::a,1,0.5", "line 2: burst 0.5 is not a whole number"),
    ],
)
def test_bad_inventories(saved, rows, message):
    with pytest.raises(InputError, match=message):
        read_inventory(saved("router,address,rate,burst\n" + rows))


def test_the_inventory_can_say_that_a_budget_is_for_each_source(saved):
    rows = "a,2001:db8::a,10,6,", "a,2001:db8::b,,, TRUE", "b,2001:db8::c,,,no", "c,2001:db8::d,,,"
    header = "router,address,rate,burst,Per_Source\n"
    routers = read_inventory(saved(header + "\n".join(rows)))
    assert [each.per_source for each in routers] == [True, False, False]
    with pytest.raises(InputError, match="per_source 'maybe' is neither true nor false"):
        read_inventory(saved(header + "a,2001:db8::a,,,maybe"))
    with pytest.raises(InputError, match="already has another per_source"):
        read_inventory(saved(header + "a,2001:db8::a,,,1\na,2001:db8::b,,,0"))


def test_the_inventory_can_say_where_a_router_lies(saved):
    content = """router,address,rate,burst,Toward,After
        slow,2001:db8::a,1,1,"3fff:1::/32, 192.0.2.0/24 3fff:2::1/32",Core  1
        slow,fe80::1,,,3fff:3::/48,2001:db8::c/127
        core 1,2001:db8::b
    """
    slow, core = read_inventory(saved(content))
    assert [str(each) for each in slow.toward] == ["3fff:1::/32", "3fff:2::/32", "3fff:3::/48"]
    assert slow.after == (B, C) and core.toward == core.after == ()


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        (",2001:db8::b", "line 2: .* needs toward too"),
        ("3fff::/20,cor", "line 2: after 'cor' is no IPv6 address, and no listed router"),
        ("europe,", "line 2: .*europe"),
    ],
)
def test_bad_places(saved, cells, message):
    with pytest.raises(InputError, match=message):
        read_inventory(saved(f"router,address,toward,after\nr,2001:db8::a,{cells}\ns,2001:db8::c"))


@pytest.mark.parametrize("times", [1, 3000], ids=["line by line", "in blocks"])
def test_pairs_keep_order_and_repeats(saved, times):
    content = "prefix,vantage\n" + "2001:db8::b,y\n2001:db8::b/127,x\n2001:db8::b,y\n" * times
    vantages, keys = read_pairs(saved(content))
    assert vantages == ["y", "x", "y"] * times
    assert (keys == keys_of([Prefix(B, 128), Prefix(A, 127), Prefix(B, 128)] * times)).all()


@pytest.mark.parametrize("cell", ["2001:db8::/129", "2001:db8::g", ""])
def test_a_mistake_among_many_pairs_has_its_line(saved, cell):
    content = "vantage,prefix\n" + "y,2001:db8::b\n" * 9000 + f"y,{cell}\n"
    with pytest.raises(InputError, match="line 9002"):
        read_pairs(saved(content))


def test_a_job_joins_the_files(saved):
    job = load_job(
        saved("2001:db8::/32", "targets"),
        saved("name,address\na,2001:db8::a", "vantages"),
        saved("router,address\nr,2001:db8::b", "routers"),
        saved("2001:db8::/33", "blocklist"),
        Settings(budget=Budget(7, 2)),
    )
    assert bytes(job.targets.address[0]) == parse("2001:db8:8000::1")
    assert job.vantages == (Vantage("a", A),)
    assert job.inventory == (Router("r", (B,), Budget(7, 2)),)
    assert job.blocklist == (Prefix(parse("2001:db8::"), 33),)


@pytest.mark.parametrize("header", ["vantage,cidr", "vantage,ip", "hostname,prefix"])
def test_pairs_take_the_common_names_of_columns(saved, header):
    assert read_pairs(saved(f"{header}\ny,2001:db8::b\n")).vantages == ["y"]


def test_a_spare_name_yields_to_a_usual_one(saved):
    vantages, keys = read_pairs(saved("agent,hostname,ip,target\ny,h,2001:db8::a,2001:db8::b\n"))
    assert (vantages, keys) == (["y"], keys_of([Prefix(B, 128)]))
    assert read_vantages(saved("hostname,address\nh,2001:db8::a\n"))[0].name == "h"
