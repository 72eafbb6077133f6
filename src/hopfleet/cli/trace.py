"""`hopfleet trace`."""

import fnmatch
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.operate import State
from hopfleet.cli.options import AsJson, ConfigFile, Credentials, show
from hopfleet.cli.sources import Apis, find_client
from hopfleet.core.errors import HopfleetError, InputError

if TYPE_CHECKING:
    from collections.abc import Callable

    from hopfleet.api.answers import LiveTrace

app = typer.Typer()


@app.command()
def trace(
    target: Annotated[str | None, typer.Argument(help="An IPv6 address or prefix.")] = None,
    vantage: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME", help="An agent, or a pattern such as 'eu-*'. Repeat for more."
        ),
    ] = None,
    pairs: Annotated[
        Path | None, typer.Option(metavar="FILE", help="CSV: vantage, prefix.")
    ] = None,
    crossing: Annotated[
        str | None,
        typer.Option(metavar="ROUTER", help="Pairs that cross this router, AS or block."),
    ] = None,
    event: Annotated[
        int | None, typer.Option(metavar="ID", min=1, help="Pairs that this event touches.")
    ] = None,
    limit: Annotated[int, typer.Option(min=1, help="Of pairs for --crossing and --event.")] = 20,
    thorough: Annotated[
        bool, typer.Option("--thorough", help="Wait until an end in silence is certain.")
    ] = False,
    count: Annotated[
        int,
        typer.Option(
            "--count",
            "-c",
            metavar="N",
            min=0,
            show_default=False,
            help="Send so many probes to each hop, one a second, and show where packets are lost.",
        ),
    ] = 0,
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Trace paths now, under the running fleet's leases, and compare each with the latest map.

    Named vantages show every hop; other choices show a line for each pair. No result enters a map.
    """
    from hopfleet.api.answers import MAX_COUNT, MAX_TRACED

    choices = list(filter(None, (target, pairs, crossing, event)))
    if len(choices) != 1 or bool(target) != bool(vantage):
        raise InputError("give one of --vantage NAME TARGET, --pairs, --crossing and --event")
    if count > MAX_COUNT:
        raise InputError(f"--count is {MAX_COUNT} at most")
    client = find_client(config, state, api, credentials)
    is_brief = not vantage or any(map(_is_pattern, vantage))
    if target and vantage:
        agents = [each.name for each in client.status().agents] if is_brief else []
        wanted = [(name, target) for each in vantage for name in _matching(each, agents)]
    elif pairs:
        from hopfleet.inputs import read_pairs
        from hopfleet.mapfile.spelling import prefix_column

        listed = read_pairs(pairs)
        wanted = list(zip(listed.vantages, prefix_column(listed.keys).to_pylist(), strict=True))
    elif event:
        if not (wanted := client.event_pairs(event, limit)):
            raise InputError(f"no kept map has a pair that event {event} touches")
    else:
        wanted = client.crossing_pairs(crossing or "", limit=limit)
    if not 0 < len(wanted) <= MAX_TRACED:
        raise InputError(f"that is {len(wanted):,} pairs, and a trace takes 1 to {MAX_TRACED:,}")
    _trace_all(wanted, partial(client.trace, thorough=thorough, count=count), is_brief, as_json)


def _is_pattern(name: str) -> bool:
    return "*" in name or "?" in name


def _matching(pattern: str, agents: list[str]) -> list[str]:
    if not _is_pattern(pattern):
        return [pattern]
    if not (found := fnmatch.filter(agents, pattern)):
        raise InputError(f"no vantage matches {pattern!r}")
    return found


def _trace_all(
    pairs: list[tuple[str, str]], trace: "Callable[..., LiveTrace]", is_brief: bool, as_json: bool
) -> None:
    """One that fails holds back no other, and the first failure is raised at the end."""
    from hopfleet.api import render
    from hopfleet.api.answers import TRACES_AT_ONCE

    pool, traces, failures = ThreadPoolExecutor(TRACES_AT_ONCE), [], []
    try:
        for pair, asked in [(pair, pool.submit(trace, *pair)) for pair in pairs]:
            try:
                traces.append(asked.result())
            except HopfleetError as error:
                failures.append(error)
                if is_brief:
                    print(f"{' to '.join(pair)}: {error}", file=sys.stderr)
            else:
                show(traces[-1:], as_json, render.in_brief if is_brief else render.live_trace)
    finally:
        pool.shutdown(cancel_futures=True)
    if is_brief and not as_json:
        print(render.tally(traces, len(failures)))
    if failures:
        raise failures[0]
