"""`hopfleet maintenance`."""

from typing import Annotated

import typer

from hopfleet.cli.operate import State, find_operator, whoami
from hopfleet.cli.options import AsJson, ConfigFile, Credentials, Links, link_ends, moment_of, show
from hopfleet.cli.sources import Apis, find_client

app = typer.Typer(
    no_args_is_help=True, help="Declare work on routers and links, so that it pages nobody."
)

Routers = Annotated[list[str] | None, typer.Argument(help="Named as for `drain`.")]
_WHEN = "A time from now such as 90m or 2h, or an ISO 8601 time (UTC unless it says)."


@app.command()
def declare(
    until: Annotated[str, typer.Option(metavar="WHEN", help=_WHEN)],
    routers: Routers = None,
    link: Links = None,
    since: Annotated[str, typer.Option("--from", metavar="WHEN", help="The same.")] = "0s",
    note: Annotated[str, typer.Option(help="Such as a ticket.", show_default=False)] = "",
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Mark the events of routers and links as planned, until a time."""
    from hopfleet.coordinator import calls
    from hopfleet.core.maintenance import Window
    from hopfleet.events.render import window

    end, start = moment_of(until, "--until", ahead=True), moment_of(since, "--from", ahead=True)
    names, ends = (*(routers or ()),), (*link_ends(link),)
    if api:
        declared = find_client(config, state, api, credentials).declare(
            names, ends, end, start, note
        )
    else:
        wanted = Window(routers=names, links=ends, since=start, until=end, note=note, by=whoami())
        declared = find_operator(config, state, None, credentials).ask(calls.MAINTAIN, wanted)
    show([declared], as_json, window)


@app.command("list")
def list_(
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """List the work that has not ended."""
    from hopfleet.events.render import window

    show(find_client(config, state, api, credentials).maintenance(), as_json, window)


@app.command()
def end(
    id: Annotated[int, typer.Argument(min=1)],
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """End one now, or call it off."""
    from hopfleet.coordinator import calls
    from hopfleet.core.maintenance import Window
    from hopfleet.events.render import window

    if api:
        ended = find_client(config, state, api, credentials).end_maintenance(id)
    else:
        operator = find_operator(config, state, None, credentials)
        ended = operator.ask(calls.MAINTAIN, Window(id=id, by=whoami()))
    show([ended], as_json, window)


@app.command()
def check(
    routers: Routers = None,
    link: Links = None,
    limit: Annotated[int, typer.Option(min=1, help="Of flows.")] = 20,
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Confirm a drain: trace flows that crossed there in the latest map.

    The status is 1 unless all of them have gone round it and end as they did.
    """
    from hopfleet.api.render import drain_check

    client = find_client(config, state, api, credentials)
    show([found := client.check_drain(routers or [], link_ends(link), limit)], as_json, drain_check)
    if not found.is_drained:
        raise typer.Exit(1)
