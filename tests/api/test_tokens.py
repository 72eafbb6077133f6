"""Named tokens and their scopes."""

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
