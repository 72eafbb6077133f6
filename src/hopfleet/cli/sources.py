"""Where a question goes: to a map's directory, to a fleet's state, or to its API."""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, wraps
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple, TypeVar

import typer

from hopfleet.cli.options import ConfigFile, Credentials, SavedStateDir, only_one
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.client import Client
    from hopfleet.events.log import Page, Query
    from hopfleet.maps.reader import Map
    from hopfleet.store import KeptMaps

T = TypeVar("T")

Apis = Annotated[
    list[str] | None, typer.Option(metavar="URL", help="A replica's API. Repeat it for each.")
]


class Fleet(NamedTuple):
    """Where a running fleet is."""

    coordinators: list[str]
    apis: list[str]
    credentials: Path


def find_fleet(config: Path | None, state: Path | None, otherwise: str) -> Fleet:
    from hopfleet.api.access import api_url
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet.one_round import CREDENTIALS, running_processes

    if state:
        running = [(each.role, each.listen) for each in running_processes(state) if each.listen]
        if not running:
            raise InputError(f"no `hopfleet map` is running on {state}")
        coordinators = [listen for role, listen in running if role == "coordinator"]
        apis = [api_url(listen) for role, listen in running if role == "api"]
        return Fleet(coordinators, apis, state / CREDENTIALS)
    if config:
        fleet = read_config(config)
        apis = [api_url(each.api, each.address) for each in fleet.replicas if each.api]
        return Fleet(fleet.addresses, apis, fleet.credentials)
    raise InputError(f"name the fleet with --config, --state, or {otherwise} and --credentials")


def find_client(
    config: Path | None, state: Path | None, apis: list[str] | None, credentials: Path | None
) -> "Client":
    """Of a running fleet."""
    from hopfleet.client import Client

    if not apis or (not credentials and (config or state)):
        fleet = find_fleet(config, state, "--api")
        apis, credentials = apis or fleet.apis, credentials or fleet.credentials
    if not apis:
        raise InputError("this goes through the HTTP API, and this fleet serves none")
    return Client(apis, credentials)


@dataclass
class Source:
    """Its fields are options. The environment may name a `config`, so any other goes first."""

    maps: Annotated[
        list[Path] | None, typer.Option("--map", metavar="DIR", help="Ask the map in DIR.")
    ] = None
    state: SavedStateDir = None
    config: ConfigFile = None
    api: Apis = None
    credentials: Credentials = None
    number: Annotated[
        int | None, typer.Option(min=1, help="Of a fleet's map.", show_default="the latest")
    ] = None

    @cached_property
    def client(self) -> "Client | None":
        """None if the maps are on this machine."""
        given = list(filter(None, (self.maps, self.state, self.api)))
        if len(given) > 1 or not (given or self.config):
            raise InputError("give either --map DIR, --state DIR, --config FILE or --api URL")
        if self.maps and self.number:
            raise InputError("--number chooses among a fleet's maps, so it does not go with --map")
        if self.maps or self.state:
            return None
        from hopfleet.client import Client

        apis, credentials = self.api, self.credentials
        if not apis:
            fleet = find_fleet(self.config, None, "--api")
            apis, credentials = fleet.apis, credentials or fleet.credentials
        if not apis:
            raise InputError("this fleet serves no API; give a replica's data directory as --state")
        return Client(apis, credentials)

    @cached_property
    def kept(self) -> "KeptMaps":
        from hopfleet.coordinator.config import kept_maps

        assert self.state
        if not (kept := kept_maps(self.state)).versions():
            raise InputError(f"{self.state} has no map yet")
        return kept

    @cached_property
    def directory(self) -> Path:
        """For a source without a client."""
        if directory := only_one(self.maps, "--map"):
            return directory
        from hopfleet.api.backend import latest_kept

        latest = None if self.number else latest_kept(self.kept)
        return self.kept.directory(latest.version if latest else self.number or 0)

    def event_page(self, query: "Query", wait_s: float = 0.0) -> "Page":
        """A map's directory has none."""
        from msgspec.structs import replace

        from hopfleet.events.log import MAX_KEPT, Page

        if self.client:
            return self.client.event_page(query, wait_s)
        if not self.state:
            return Page()
        from hopfleet.coordinator.config import kept_events

        if not query.is_filtered:
            return kept_events(self.state).page(query)
        from hopfleet.events import filtering
        from hopfleet.maps.reader import Map

        page = kept_events(self.state).page(replace(query, limit=MAX_KEPT))
        filtering.check(query, self.open(lazy=True))
        found = [
            event
            for version, some in filtering.by_map(page.events, self.kept.versions()).items()
            for event in filtering.concerning(
                Map(self.kept.directory(version), lazy=True), some, query
            )
        ]
        return replace(page, events=sorted(found, key=lambda it: it.id)[: query.limit])

    def open(self, lazy: bool = False) -> "Map":
        from hopfleet.maps.reader import Map

        return Map(self.directory, lazy=lazy)

    def ask(
        self, question: Callable[..., T], *arguments: object, lazy: bool = False, **options: object
    ) -> T:
        """`question` takes a map, and then the same as the client's method of its name."""
        if not self.client:
            return question(self.open(lazy), *arguments, **options)
        method = getattr(self.client, question.__name__)
        answer: T = method(*arguments, **options, version=self.number)
        return answer


def with_source(command: Callable[..., None]) -> Callable[..., None]:
    """Replace a command's first parameter by the options of a Source."""
    fields = inspect.signature(Source).parameters
    _, *own = inspect.signature(command).parameters.values()

    @wraps(command)
    def run(**given: Any) -> None:
        command(Source(**{name: given.pop(name) for name in fields}), **given)

    signature = run.__dict__["__signature__"] = inspect.Signature([*own, *fields.values()])
    run.__annotations__ = {name: each.annotation for name, each in signature.parameters.items()}
    return run
