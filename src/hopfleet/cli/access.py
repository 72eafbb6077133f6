"""`hopfleet access`."""

import re
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.operate import State, find_operator, whoami
from hopfleet.cli.options import AsJson, ConfigFile, Coordinators, Credentials, show
from hopfleet.core.access import Entry, Holder
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from collections.abc import Iterator

app = typer.Typer()


@app.command()
def access(
    action: Annotated[Literal["list", "grant", "revoke"], typer.Argument()] = "list",
    name: Annotated[str | None, typer.Argument(help="Of a token.")] = None,
    scope: Annotated[
        Literal["read", "trace", "operate"],
        typer.Option(help="Of a new token. Each includes those before it."),
    ] = "read",
    agent: Annotated[
        str | None, typer.Option(metavar="NAME", help="An agent, in place of a token.")
    ] = None,
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Grant or revoke a named token for the HTTP API, shut an agent out or let it in again.

    `grant NAME` prints the token, only this once. Commands take it from HOPFLEET_TOKEN.
    """
    from hopfleet.coordinator import calls
    from hopfleet.net.tokens import digest_of, new_token

    if bool(name) + bool(agent) != (action != "list"):
        raise InputError("grant and revoke take a token's name or --agent NAME, and list neither")
    if name and not re.fullmatch(r"[\w.@-]{1,64}", name):
        raise InputError("a token's name has up to 64 letters, digits and _.@-")
    fleet = find_operator(config, state, coordinator, credentials)
    if action == "list":
        rows = [_row(entry) for entry in sorted(fleet.ask(calls.ACCESS, None), key=lambda e: e.key)]
        return show([rows], as_json, _table)
    kind: Holder = "agent" if agent else "token"
    entry = Entry(0, action == "revoke", kind, agent or name or "", by=whoami())
    answer = {"kind": kind, "name": entry.name, "revoked": entry.revoked}
    said = f"The {entry.key} is {'shut out' if entry.revoked else 'let in'} within 5 seconds."
    if name and not entry.revoked:
        said = answer["token"] = new_token()
        entry = entry._replace(scope=scope, digest=digest_of(said.encode()))
    elif agent and entry.revoked:
        known = [each.name for each in fleet.ask(calls.FLEET_STATUS, None).agents]
        if known and agent not in known:  # it may have left the vantages, and still hold its key
            said += " The fleet has no vantage of that name just now: check its spelling."
    fleet.ask(calls.ACCESS, entry)
    show([answer], as_json, lambda _: [said])


def _row(entry: Entry) -> dict[str, object]:
    from hopfleet.events.render import moment

    access = "revoked" if entry.revoked else entry.scope or "admitted"
    since = moment(entry.time)
    return {
        "kind": entry.kind,
        "name": entry.name,
        "access": access,
        "since": since,
        "by": entry.by,
    }


def _table(rows: list[dict[str, object]]) -> "Iterator[str]":
    from hopfleet.maps.render import table

    if not rows:
        return iter(["No token has been granted, and no agent revoked."])
    return table([list(rows[0]), *(list(row.values()) for row in rows)], indent="")
