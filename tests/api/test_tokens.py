"""Named tokens and their scopes."""

import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection, IncompleteRead

import pytest

from hopfleet.api import access
from hopfleet.client import Client
from hopfleet.core.errors import HopfleetError, InputError
from tests.api.test_server import TRACE, fetch

PAUSE = b'{"action": "pause"}'


def statuses(url, token):
    asked = ("/v1/status", None), ("/v1/traces", TRACE), ("/v1/commands", PAUSE)
    headers = {"Authorization": f"Bearer {token}", "Host": "fleet.example"}
    return [fetch(url, route, body, **headers).status for route, body in asked]


def test_each_scope_includes_those_before_it(url, fleet, credentials):
    tokens = [fleet.grant(scope, scope) for scope in ("read", "trace", "operate")]
    assert [statuses(url, each) for each in tokens] == [[200, 403, 403], [200, 200, 403], [200] * 3]
    assert statuses(url, (credentials / "api.token").read_text()) == [200, 200, 403]
    assert statuses(url, "hopfleet_unknown") == [401] * 3
    assert [(each.command, each.by) for each in fleet.orders] == [
        ("pause", "token operate at 127.0.0.1")
    ]


def test_a_token_is_good_only_while_the_fleet_says_so(url, fleet, monkeypatch):
    monkeypatch.setattr(access, "FOLLOW_S", 0)
    assert statuses(url, token := fleet.grant("noc", "operate")) == [200] * 3
    fleet.failure = HopfleetError("no majority")
    assert statuses(url, token) == [503] * 3
    fleet.failure, fleet.entries["noc"] = None, fleet.entries["noc"]._replace(revoked=True)
    assert statuses(url, token) == [401] * 3


def test_a_token_from_the_environment_never_travels_in_clear(monkeypatch):
    monkeypatch.setenv("HOPFLEET_TOKEN", "hopfleet_secret")
    with pytest.raises(InputError, match="in clear"):
        Client("unused")._connect("http://fleet.example")


@pytest.mark.parametrize("cause", ["revoked", "no majority"])
def test_what_a_token_has_open_ends_once_it_would_be_refused(url, fleet, cause):
    headers = {"Authorization": f"Bearer {fleet.grant('noc', 'read')}", "Host": "fleet.example"}
    with ExitStack() as stack:
        lines = [HTTPConnection(url.removeprefix("http://"), timeout=20) for _ in range(2)]
        for line, route in zip(lines, ["/stream", "?after=999&wait=60"], strict=True):
            stack.enter_context(closing(line)).request("GET", f"/v1/events{route}", None, headers)
        stream = lines[0].getresponse()
        assert stream.readline()
        if cause == "revoked":
            fleet.entries["noc"] = fleet.entries["noc"]._replace(revoked=True)
        else:
            fleet.failure = HopfleetError(cause)
        assert lines[1].getresponse().status == (401 if cause == "revoked" else 503)
        deadline = time.monotonic() + 5
        with suppress(IncompleteRead, ConnectionError):
            while stream.readline():
                assert time.monotonic() < deadline
