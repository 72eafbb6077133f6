"""A client for the HTTP API.

client = Client("http://127.0.0.1:8080")
for hop in client.path("oslo", "2001:db8::1").hops:
    print(hop.hop, hop.addresses, hop.evidence)
"""

import os
import re
import ssl
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from itertools import chain, count, islice, takewhile
from pathlib import Path
from typing import TypeAlias, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.api.answers import (
    MAX_COMPARED,
    MAX_PATHS,
    MAX_STRANDED,
    STUDY_TIMEOUT_S,
    VERSION_HEADER,
    ChangesRequest,
    DrainRequest,
    Files,
    LiveTrace,
    Names,
    PathsRequest,
    Problem,
    TraceRequest,
    Versions,
)
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.events import Event
from hopfleet.core.orders import Obeyed
from hopfleet.core.staging import new_directory
from hopfleet.core.status import FleetStatus
from hopfleet.events.log import Page, Query
from hopfleet.events.reading import read_events
from hopfleet.maps import answers
from hopfleet.maps.contents import check_files
from hopfleet.maps.manifest import Manifest
from hopfleet.net.identity import operator_file, trust_file
from hopfleet.net.network import is_loopback
from hopfleet.net.tokens import TOKEN_VARIABLE, Scope, token_file

T = TypeVar("T")
Version: TypeAlias = int | str | None
Pairs: TypeAlias = Iterable[tuple[str, str]]

_CHUNK_BYTES = 1 << 20
_IN_PATHS = "/%:@!$&'()*+,;="  # RFC 3986, besides what is never quoted
_STUDY = re.compile(r"/drain|[?&]exact=1")  # a question that goes through all paths
_EVENTS_TIMEOUT_S = 20.0  # so that a frozen replica does not hold back the news for long
_TRY_LATER = 408, 429  # from a proxy


class NotFound(HopfleetError):
    """There is no such map, or none yet."""


class Unavailable(HopfleetError):
    """No replica gave a usable answer. Trying again later may help."""


class Client:
    """Asks one replica after another until one answers. Use one client for each thread.

    A `version` is a map's number or id, or None for the latest. Once the client has seen one, it
    takes no older one for the latest. A mistake in a question raises InputError.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        credentials: Path | None = None,
        timeout_s: float = 130.0,
        token: str | None = None,
    ) -> None:
        self.newest = 0  # the highest version seen
        self._urls = [urls] if isinstance(urls, str) else list(urls)
        if not self._urls:
            raise InputError("give the address of at least one API")
        self._credentials = credentials
        self._timeout_s = timeout_s
        self._headers = {"Content-Type": "application/json"}
        token = token or os.environ.get(TOKEN_VARIABLE)
        if token := token or (_token(credentials) if credentials else None):
            self._headers["Authorization"] = f"Bearer {token.strip()}"

    def status(self) -> FleetStatus:
        return self._call(FleetStatus, "/v1/status")

    def command(self, action: str, source: str | None = None) -> Obeyed:
        """As `hopfleet round`, with a token that may operate. It is never sent twice."""
        self.status()  # which puts a replica that works first
        asked = {"action": action, "source": source}
        return self._exchange("/v1/commands", partial(_decode, Obeyed), asked, tries=1)

    def versions(self) -> list[int]:
        return self._call(Versions, "/v1/maps").versions

    def manifest(self, version: Version = None) -> Manifest:
        return self._ask(Manifest, version, "")

    def names(self, version: Version = None) -> Names:
        return self._ask(Names, version, "/names")

    def path(
        self, vantage: str, target: str, explain: bool = False, version: Version = None
    ) -> answers.DetailedRoute:
        query = {"vantage": vantage, "target": target, "explain": int(explain)}
        return self._ask(answers.DetailedRoute, version, "/path", **query)

    def neighbourhood(self, router: str, version: Version = None) -> answers.Neighbourhood:
        return self._ask(answers.Neighbourhood, version, "/neighbourhood", router=router)

    def paths(self, pairs: Pairs, version: Version = None) -> pa.Table:
        """A row for each (vantage, prefix), in order and from one map."""
        route = f"/v1/maps/{self.manifest(version).id}/paths"
        asked = map(PathsRequest, _batches(pairs, MAX_PATHS))
        return pa.concat_tables(self._exchange(route, _arrow, each) for each in asked)

    def path_lines(self, pairs: Pairs, version: Version = None) -> Iterator[bytes]:
        """The same as JSON lines, many at a time."""
        route = f"/v1/maps/{self.manifest(version).id}/paths?format=json"
        return (self._exchange(route, _read, PathsRequest(p)) for p in _batches(pairs, MAX_PATHS))

    def table(self, name: str, version: Version = None) -> pa.Table:
        """One of the map's Parquet tables, such as `links`."""
        route = f"/v1/maps/{self.manifest(version).id}/files"
        names = [each.name for each in self._call(Files, route).files]
        if not (parts := [each for each in names if each.partition("/")[0] == f"{name}.parquet"]):
            raise InputError(f"the map has no table {name!r}")
        files = (self._exchange(f"{route}/{each}", _read, is_known=True) for each in parts)
        return pa.concat_tables(pq.read_table(pa.BufferReader(file)) for file in files)

    def through_router(
        self, router: str, limit: int = 100, version: Version = None, *, exact: bool = False
    ) -> answers.Traffic:
        query = {"router": router, "limit": limit, "exact": int(exact)}
        return self._ask(answers.Traffic, version, "/crossing/router", **query)

    def through_link(
        self, near: str, far: str, limit: int = 100, version: Version = None, *, exact: bool = False
    ) -> answers.Traffic:
        query = {"near": near, "far": far, "limit": limit, "exact": int(exact)}
        return self._ask(answers.Traffic, version, "/crossing/link", **query)

    def drain(
        self,
        routers: Iterable[str] = (),
        links: Pairs = (),
        limit: int = 100,
        version: Version = None,
    ) -> answers.Drain:
        asked = DrainRequest(tuple(routers), tuple(links))
        return self._ask(answers.Drain, version, "/drain", asked, limit=limit)

    def stranded(
        self, routers: Iterable[str] = (), links: Pairs = (), version: Version = None
    ) -> pa.RecordBatchReader:
        """All pairs that such a drain leaves no known way. They are fetched as they are read."""
        asked = DrainRequest(tuple(routers), tuple(links))
        route = f"/v1/maps/{self.manifest(version).id}/drain/pairs?offset="
        pages = (self._exchange(f"{route}{n}", _arrow, asked) for n in count(0, MAX_STRANDED))
        first = next(pages)
        batches = (
            each for page in takewhile(len, chain([first], pages)) for each in page.to_batches()
        )
        return pa.RecordBatchReader.from_batches(first.schema, batches)

    def autonomous_system(
        self,
        asn: int,
        limit: int = 100,
        offset: int = 0,
        version: Version = None,
        *,
        exact: bool = False,
    ) -> answers.AutonomousSystem:
        query = {"asn": asn, "limit": limit, "offset": offset, "exact": int(exact)}
        return self._ask(answers.AutonomousSystem, version, "/as", **query)

    def overview(self, limit: int = 40, version: Version = None) -> answers.Overview:
        return self._ask(answers.Overview, version, "/overview", limit=limit)

    def diff(
        self,
        since: int = 0,
        limit: int = 100,
        version: Version = None,
        *,
        offset: int = 0,
        vantage: str = "",
        target: str = "",
        router: str = "",
        far: str = "",
    ) -> answers.Diff:
        """By default, since the last map before that was neither cancelled nor left empty."""
        query = {"since": since, "limit": limit, "offset": offset}
        only = {"vantage": vantage, "target": target, "router": router, "far": far}
        return self._ask(answers.Diff, version, "/diff", **query, **only)

    def pair_changes(
        self, pairs: Pairs, since: int = 0, version: Version = None
    ) -> Iterator[answers.PairChanges]:
        """For each (vantage, prefix), in order."""
        route = f"/v1/maps/{self.manifest(version).id}/diff/pairs?since={since}"
        for some in _batches(pairs, MAX_COMPARED):
            yield from self._call(list[answers.PairChanges], route, ChangesRequest(some))

    def history(self, vantage: str, target: str, version: Version = None) -> answers.PathHistory:
        query = {"vantage": vantage, "target": target}
        return self._ask(answers.PathHistory, version, "/path/history", **query)

    def watched(
        self, limit: int = 100, offset: int = 0, version: Version = None
    ) -> answers.Watched:
        return self._ask(answers.Watched, version, "/watched", limit=limit, offset=offset)

    def unfinished(
        self, reason: str = "", limit: int = 100, offset: int = 0, version: Version = None
    ) -> answers.Unfinished:
        query = {"reason": reason, "limit": limit, "offset": offset}
        return self._ask(answers.Unfinished, version, "/unfinished", **query)

    def unseen(self, version: Version = None) -> list[answers.UnseenRouter]:
        return self._ask(list[answers.UnseenRouter], version, "/unseen")

    def trace(self, vantage: str, target: str, *, thorough: bool = False) -> LiveTrace:
        return self._call(LiveTrace, "/v1/traces", TraceRequest(vantage, target, thorough))

    def crossing_pairs(self, router: str, far: str = "", limit: int = 20) -> list[tuple[str, str]]:
        """Some (vantage, prefix) of the latest map across a router, or across its link to `far`."""
        return self._pairs("/v1/crossing/pairs", router=router, far=far, limit=limit)

    def event_pairs(self, id: int, limit: int = 20) -> list[tuple[str, str]]:
        """Some that an event touches."""
        return self._pairs(f"/v1/events/{id}/pairs", limit=limit)

    def _pairs(self, route: str, **query: object) -> list[tuple[str, str]]:
        found = self._call(list[answers.Pair], f"{route}?{urlencode(query)}")
        return [(each.vantage, each.prefix) for each in found]

    def events(
        self, after: int = 0, since: float = 0.0, *, follow: bool = False
    ) -> Iterator[Event]:
        """Those with an id above `after` that were confirmed `since` a Unix time, oldest first.

        With `follow`, it then yields each new one, for ever and through any outage.
        """
        return read_events(self.event_page, Query(after, since), follow=follow)

    def event_page(self, query: Query, wait_s: float = 0.0) -> Page:
        asked = urlencode(msgspec.structs.asdict(query) | {"wait": wait_s})
        return self._call(Page, f"/v1/events?{asked}")

    def event(self, id: int) -> Event:
        return self._call(Event, f"/v1/events/{id}")

    def download(self, directory: Path, version: Version = None) -> int:
        """Copy one whole map into a new directory, which appears when complete."""
        with new_directory(directory) as root:
            listing = self._ask(Files, version, "/files")
            for file in listing.files:
                path = (root / file.name).resolve()
                if not path.is_relative_to(root):
                    raise Unavailable(f"the server names a file outside the map: {file.name!r}")
                path.parent.mkdir(parents=True, exist_ok=True)
                route = f"/v1/maps/{listing.version}/files/{quote(file.name)}"
                self._exchange(route, partial(_save, path, file.bytes), is_known=True)
            try:
                check_files(root)
            except InputError as error:
                raise Unavailable(f"map {listing.version} did not arrive whole: {error}") from None
        return listing.version

    def _ask(
        self,
        kind: type[T],
        version: Version,
        question: str,
        body: object = None,
        /,
        **query: object,
    ) -> T:
        name = "latest" if version is None else version
        answer = self._call(kind, f"/v1/maps/{name}{question}?{urlencode(query)}", body)
        # An outage's empty map has a number above the latest.
        if isinstance(version, str) or (version or 0) > self.newest:
            manifest = self._call(Manifest, f"/v1/maps/{name}")
            self.newest = max(self.newest, 0 if manifest.is_empty else manifest.version)
        return answer

    def _call(self, kind: type[T], route: str, body: object = None) -> T:
        return self._exchange(route, partial(_decode, kind), body)

    def _exchange(
        self,
        route: str,
        take: Callable[[HTTPResponse], T],
        body: object = None,
        *,
        is_known: bool = False,
        tries: int | None = None,
    ) -> T:
        """Ask until `take` has read a whole answer. What `is_known` to exist, another may have."""
        method, data = ("POST", msgspec.json.encode(body)) if body else ("GET", None)
        failures: dict[str, HopfleetError] = {}
        for url in self._urls[:tries]:
            connection, root = self._connect(url)
            with closing(connection):
                try:
                    with _on_the_wire():
                        connection.request(method, root + route, data, self._headers)
                        if _STUDY.search(route):
                            connection.sock.settimeout(self._timeout_s + STUDY_TIMEOUT_S)
                        elif route.startswith("/v1/events"):
                            connection.sock.settimeout(_EVENTS_TIMEOUT_S)
                        response = connection.getresponse()
                    with response:
                        self._accept(response, latest=route.startswith("/v1/maps/latest"))
                        return take(response)
                except (Unavailable, NotFound) as error:
                    if isinstance(error, NotFound) and not is_known:
                        raise
                    failures[url] = error
                    self._urls.append(self._urls.pop(0))
        is_gone = all(isinstance(error, NotFound) for error in failures.values())
        said = "; ".join(f"{url}: {error}" for url, error in failures.items())
        raise (NotFound if is_gone else Unavailable)(said)

    def _connect(self, url: str) -> tuple[HTTPConnection, str]:
        """Also the path under which a proxy serves the API.

        The token goes only to loopback, or to a server with the fleet's certificate. Without
        `credentials`, the system's authorities must vouch for the server's name.
        """
        try:
            parts = urlsplit(url if "://" in url else f"//{url}")
            if parts.scheme not in ("", "http", "https") or not parts.hostname:
                raise ValueError("it needs http or https, and a host")
            if parts.query:
                raise ValueError("it has a query")
            root = quote(parts.path.rstrip("/"), safe=_IN_PATHS)
            needs_tls = "Authorization" in self._headers and not is_loopback(parts.hostname)
            if parts.scheme == "http" and needs_tls:
                raise InputError(f"{url} would get the token in clear; write https://")
            if parts.scheme != "https" and not needs_tls:
                return HTTPConnection(parts.hostname, parts.port or 80, self._timeout_s), root
            context = _trusting(self._credentials) if self._credentials else None
            host, port = parts.hostname, parts.port or 443
            return HTTPSConnection(host, port, timeout=self._timeout_s, context=context), root
        except (ValueError, HTTPException) as error:
            raise InputError(f"{url!r} is not an API's address: {error}") from None

    def _accept(self, response: HTTPResponse, latest: bool) -> None:
        with _on_the_wire():
            version = int(response.headers.get(VERSION_HEADER, 0))
        # Without the header, a 404 says that there is no map yet, and a 400 concerns no map.
        if latest and (version or response.status in (200, 404)) and version < self.newest:
            raise Unavailable(f"offered map {version} as the latest, after map {self.newest}")
        if response.status == 200:
            self.newest = version if latest else self.newest
            return
        try:
            problem = _decode(Problem, response).error
        except Unavailable:
            problem = f"{response.status} {response.reason}"
        if response.status == 404:
            raise NotFound(problem)
        is_mistake = 400 <= response.status < 500 and response.status not in _TRY_LATER
        raise (InputError if is_mistake else Unavailable)(problem)


def _token(credentials: Path) -> str:
    """The one there that allows the most."""
    held = (scope for scope in (Scope.READ, Scope.TRACE) if token_file(credentials, scope).exists())
    try:
        return token_file(credentials, max(held, default=Scope.READ)).read_text("ascii").strip()
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read the token in {credentials}: {error}") from None


def _trusting(credentials: Path) -> ssl.SSLContext:
    """The fleet's authority lets only coordinators serve, whatever their host names."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version, context.check_hostname = ssl.TLSVersion.TLSv1_3, False
    holders = trust_file(credentials), operator_file(credentials)
    path = next(filter(Path.exists, holders), holders[0])
    try:
        context.load_verify_locations(path)
    except OSError as error:
        raise InputError(
            f"{path}: not usable as a certificate ({error.strerror}); "
            "`hopfleet credentials` makes it"
        ) from None
    return context


@contextmanager
def _on_the_wire() -> Iterator[None]:
    """Keeps the server's failures apart from those of this machine's disk."""
    try:
        yield
    except (OSError, HTTPException, ValueError, msgspec.DecodeError) as error:
        raise Unavailable(str(error) or type(error).__name__) from None


def _batches(pairs: Pairs, size: int) -> Iterator[list[tuple[str, str]]]:
    """One at least."""
    remaining = iter(pairs)
    yield list(islice(remaining, size))
    yield from iter(lambda: list(islice(remaining, size)), [])


def _read(response: HTTPResponse) -> bytes:
    with _on_the_wire():
        return response.read()


def _arrow(response: HTTPResponse) -> pa.Table:
    with _on_the_wire():
        return pa.ipc.open_stream(response.read()).read_all()


def _decode(kind: type[T], response: HTTPResponse) -> T:
    with _on_the_wire():
        return msgspec.json.decode(response.read(), type=kind)


def _save(path: Path, size: int, response: HTTPResponse) -> None:
    def read() -> bytes:
        with _on_the_wire():
            return response.read(_CHUNK_BYTES)

    with path.open("wb") as copy:
        copy.writelines(iter(read, b""))
        if copy.tell() != size:
            raise Unavailable(f"sent {copy.tell():,} bytes of {path.name}, which has {size:,}")
