"""A client for the HTTP API.

client = Client("http://127.0.0.1:8080")
for hop in client.path("oslo", "2001:db8::1").hops:
    print(hop.hop, hop.addresses, hop.evidence)
"""

import os
import re
import ssl
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from itertools import chain, count, islice, takewhile
from pathlib import Path
from typing import TypeAlias, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.api import paging
from hopfleet.api.answers import (
    COUNT_TIMEOUT_S,
    HEALTH,
    MAX_COMPARED,
    MAX_PATHS,
    MAX_ROWS,
    MAX_STRANDED,
    STUDY_TIMEOUT_S,
    VERSION_HEADER,
    ChangesRequest,
    DrainCheck,
    DrainCheckRequest,
    DrainRequest,
    Files,
    LiveTrace,
    MaintenanceRequest,
    Names,
    PathsRequest,
    Problem,
    TraceRequest,
    Versions,
)
from hopfleet.api.watchdog import watched
from hopfleet.core.errors import OUT_OF_TIME, HopfleetError, InputError
from hopfleet.core.events import Event
from hopfleet.core.maintenance import Window
from hopfleet.core.orders import Obeyed, Preview
from hopfleet.core.staging import new_directory
from hopfleet.core.status import FleetStatus
from hopfleet.events.log import Page, Query
from hopfleet.events.reading import read_events
from hopfleet.mapfile.contents import check_files
from hopfleet.mapfile.manifest import Manifest
from hopfleet.maps import answers
from hopfleet.net.identity import operator_file, trust_file
from hopfleet.net.network import is_loopback
from hopfleet.net.tokens import TOKEN_VARIABLE, Scope, token_file

T = TypeVar("T")
Version: TypeAlias = int | str | None
Pairs: TypeAlias = Iterable[tuple[str, str]]

_CHUNK_BYTES = 1 << 20
_IN_PATHS = "/%:@!$&'()*+,;="  # RFC 3986, besides what is never quoted
_STUDY = re.compile(
    r"/drain|/vantages|/preview|[?&]exact=1"
)  # a question that goes through all paths
_EVENTS_TIMEOUT_S = 20.0  # so that a frozen replica does not hold back the news for long
_TRACES, _CHECK, _MAINTENANCE = "/v1/traces", "/v1/drain/check", "/v1/maintenance"
_TRY_LATER = 408, 429  # from a proxy
_ARROW_END = b"\xff\xff\xff\xff\0\0\0\0"

SIGN_OF_LIFE_S = 3.0  # a replica that gives none for so long is passed over
_LAST_CHANCE_S = 20.0  # to connect, if no other replica has answered


class NotFound(HopfleetError):
    """There is no such map, or none yet."""


class Unavailable(HopfleetError):
    """No replica gave a usable answer. Trying again later may help."""


class _Silent(Unavailable):
    """It may only be slow."""


class Client:
    """Asks one replica after another until one answers, and next time that one first.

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
        return self._order(Obeyed, "/v1/commands", {"action": action, "source": source})

    def start_side_map(self, origins: Sequence[int] = (), vantages: Sequence[str] = ()) -> Obeyed:
        """A round of only these, whose map never becomes the latest. It has that round's number
        once `status().side_version` says so."""
        if not (origins or vantages):
            raise InputError("a side map needs origins or vantages")
        order = {"action": "start", "origins": origins, "vantages": vantages}
        return self._order(Obeyed, "/v1/commands", order)

    def preview_reload(self, source: str | None = None) -> Preview:
        """What a reload would change, with a token that may operate."""
        return self._call(Preview, "/v1/commands/preview", {"action": "reload", "source": source})

    def _order(self, kind: type[T], route: str, body: object) -> T:
        self.status()  # which puts a replica that works first
        return self._exchange(route, partial(_decode, kind), body, tries=1)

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
        return (
            self._exchange(route, partial(_lines, len(some)), PathsRequest(some))
            for some in _batches(pairs, MAX_PATHS)
        )

    def table(self, name: str, version: Version = None) -> pa.Table:
        """One of the map's Parquet tables, such as `links`."""
        route = f"/v1/maps/{self.manifest(version).id}/files"
        sizes = {each.name: each.bytes for each in self._call(Files, route).files}
        if not (parts := [each for each in sizes if each.partition("/")[0] == f"{name}.parquet"]):
            raise InputError(f"the map has no table {name!r}")
        files = (
            self._exchange(f"{route}/{each}", partial(_sized, sizes[each]), is_known=True)
            for each in parts
        )
        return pa.concat_tables(pq.read_table(pa.BufferReader(file)) for file in files)

    def through_router(
        self, router: str, limit: int = 100, version: Version = None, *, exact: bool = False
    ) -> answers.Traffic:
        query = {"router": router, "exact": int(exact)}
        return self._list(answers.Traffic, version, "/crossing/router", limit, 0, **query)

    def through_link(
        self, near: str, far: str, limit: int = 100, version: Version = None, *, exact: bool = False
    ) -> answers.Traffic:
        query = {"near": near, "far": far, "exact": int(exact)}
        return self._list(answers.Traffic, version, "/crossing/link", limit, 0, **query)

    def drain(
        self,
        routers: Iterable[str] = (),
        links: Pairs = (),
        limit: int = 100,
        version: Version = None,
    ) -> answers.Drain:
        asked = DrainRequest(tuple(routers), tuple(links))
        return self._list(answers.Drain, version, "/drain", limit, 0, asked)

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
        query = {"asn": asn, "exact": int(exact)}
        return self._list(answers.AutonomousSystem, version, "/as", limit, offset, **query)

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
        query = {"since": since, "vantage": vantage, "target": target, "router": router, "far": far}
        version = self._held(version, limit)
        answer = self._list(answers.Diff, version, "/diff", limit, offset, **query)
        most = max((cause.moved.prefix_count for cause in answer.causes), default=0)
        for start in range(MAX_ROWS, min(limit, most), MAX_ROWS):
            query["moved_offset"] = start
            page = self._list(answers.Diff, version, "/diff", MAX_ROWS, offset, **query)
            for cause, more in zip(answer.causes, page.causes, strict=False):
                cause.moved.prefixes += more.moved.prefixes[: limit - start]
        return answer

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
        return self._list(answers.Watched, version, "/watched", limit, offset)

    def unfinished(
        self, reason: str = "", limit: int = 100, offset: int = 0, version: Version = None
    ) -> answers.Unfinished:
        return self._list(answers.Unfinished, version, "/unfinished", limit, offset, reason=reason)

    def loads(
        self, limit: int = 100, offset: int = 0, match: str = "", version: Version = None
    ) -> answers.Loads:
        return self._list(answers.Loads, version, "/loads", limit, offset, match=match)

    def vantages(self, version: Version = None) -> answers.VantageWorths:
        return self._ask(answers.VantageWorths, version, "/vantages")

    def unseen(self, version: Version = None) -> list[answers.UnseenRouter]:
        return self._ask(list[answers.UnseenRouter], version, "/unseen")

    def trace(
        self, vantage: str, target: str, *, thorough: bool = False, count: int = 0
    ) -> LiveTrace:
        """With a `count`, each hop gets so many probes, one a second, and its loss is given."""
        return self._call(LiveTrace, _TRACES, TraceRequest(vantage, target, thorough, count))

    def declare(
        self, routers: Sequence[str], links: Pairs, until: float, since: float = 0.0, note: str = ""
    ) -> Window:
        """Maintenance between two Unix times, with a token that may operate."""
        asked = MaintenanceRequest((*routers,), (*links,), until=until, since=since, note=note)
        return self._order(Window, _MAINTENANCE, asked)

    def maintenance(self) -> list[Window]:
        """All that has not ended."""
        return self._call(list[Window], _MAINTENANCE)

    def end_maintenance(self, id: int) -> Window:
        return self._order(Window, f"{_MAINTENANCE}/{id}/end", {"id": id})

    def check_drain(self, routers: Sequence[str], links: Pairs = (), limit: int = 20) -> DrainCheck:
        """Trace flows that crossed them in the latest map."""
        return self._call(DrainCheck, _CHECK, DrainCheckRequest((*routers,), (*links,), limit))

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
        self,
        after: int = 0,
        since: float = 0.0,
        *,
        follow: bool = False,
        router: str = "",
        prefix: str = "",
        asn: int = 0,
    ) -> Iterator[Event]:
        """Those with an id above `after` that were confirmed `since` a Unix time, oldest first.

        With `follow`, it then yields each new one, for ever and through any outage. The
        last three keep only those at a router, on paths to a prefix, and in or toward an AS.
        """
        query = Query(after, since, router=router, prefix=prefix, asn=asn)
        return read_events(self.event_page, query, follow=follow)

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

    def _list(
        self,
        kind: type[T],
        version: Version,
        question: str,
        limit: int,
        offset: int,
        body: object = None,
        /,
        **query: object,
    ) -> T:
        """An answer with lists, which may take several pages."""
        ask = partial(self._ask, kind, self._held(version, limit), question, body, **query)
        answer = ask(limit=min(limit, MAX_ROWS), offset=offset)
        for start in range(MAX_ROWS, limit, MAX_ROWS):
            page = ask(limit=min(limit - start, MAX_ROWS), offset=offset + start)
            if paging.extend(answer, page) < MAX_ROWS:
                break
        return answer

    def _held(self, version: Version, limit: int) -> Version:
        """All pages must come from one map."""
        return self.manifest(version).id if limit > MAX_ROWS else version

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
        failures: dict[str, HopfleetError] = {}
        due = self._urls[:tries]
        is_alone = len(due) == 1
        while due:
            url = due.pop(0)
            is_last_chance = is_alone or url in failures
            try:
                return self._attempt(url, route, take, body, is_last_chance)
            except (Unavailable, NotFound) as error:
                if (isinstance(error, NotFound) and not is_known) or str(error) == OUT_OF_TIME:
                    raise
                if isinstance(error, _Silent) and not is_last_chance:
                    due.append(url)
                failures[url] = error
                self._urls = sorted(self._urls, key=url.__eq__)  # one step, as threads share it
        is_gone = all(isinstance(error, NotFound) for error in failures.values())
        said = "; ".join(f"{url}: {error}" for url, error in failures.items())
        raise (NotFound if is_gone else Unavailable)(said)

    def _attempt(
        self,
        url: str,
        route: str,
        take: Callable[[HTTPResponse], T],
        body: object,
        is_last_chance: bool,
    ) -> T:
        method, data = ("POST", msgspec.json.encode(body)) if body else ("GET", None)
        patience_s = min(self._timeout_s, _LAST_CHANCE_S if is_last_chance else SIGN_OF_LIFE_S)
        connection, root = self._connect(url, patience_s)
        known = self.newest  # another thread may see a newer map before this answer comes
        with closing(connection), ExitStack() as stack:
            with _on_the_wire(timeout=_Silent):
                connection.connect()
            if not is_last_chance:
                is_alive, silent = partial(self._is_alive, url), _Silent("it stopped answering")
                stack.enter_context(watched(connection.sock, is_alive, patience_s, silent))
            with _on_the_wire():
                connection.sock.settimeout(self._time_for(route))
                connection.request(method, root + route, data, self._headers)
                response = connection.getresponse()
            with response:
                self._accept(response, known, latest=route.startswith("/v1/maps/latest"))
                return take(response)

    def _time_for(self, route: str) -> float:
        if _STUDY.search(route):
            return self._timeout_s + STUDY_TIMEOUT_S
        if route == _TRACES:
            return self._timeout_s + COUNT_TIMEOUT_S
        return _EVENTS_TIMEOUT_S if route.startswith("/v1/events?") else self._timeout_s

    def _is_alive(self, url: str) -> bool:
        connection, root = self._connect(url)
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("GET", root + HEALTH)
            return connection.getresponse().status < 500
        return False

    def _connect(self, url: str, timeout_s: float = SIGN_OF_LIFE_S) -> tuple[HTTPConnection, str]:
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
                return HTTPConnection(parts.hostname, parts.port or 80, timeout_s), root
            context = _trusting(self._credentials) if self._credentials else None
            host, port = parts.hostname, parts.port or 443
            return HTTPSConnection(host, port, timeout=timeout_s, context=context), root
        except (ValueError, HTTPException) as error:
            raise InputError(f"{url!r} is not an API's address: {error}") from None

    def _accept(self, response: HTTPResponse, known: int, latest: bool) -> None:
        with _on_the_wire():
            version = int(response.headers.get(VERSION_HEADER, 0))
        # Without the header, a 404 says that there is no map yet, and a 400 concerns no map.
        if latest and (version or response.status in (200, 404)) and version < known:
            raise Unavailable(f"offered map {version} as the latest, after map {known}")
        if response.status == 200:
            self.newest = max(self.newest, version * latest)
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
def _on_the_wire(timeout: type[Unavailable] = Unavailable) -> Iterator[None]:
    """Keeps the server's failures apart from those of this machine's disk."""
    try:
        yield
    except (OSError, HTTPException, ValueError, msgspec.DecodeError) as error:
        kind = timeout if isinstance(error, TimeoutError) else Unavailable
        raise kind(str(error) or type(error).__name__) from None


def _batches(pairs: Pairs, size: int) -> Iterator[list[tuple[str, str]]]:
    """One at least."""
    remaining = iter(pairs)
    yield list(islice(remaining, size))
    yield from iter(lambda: list(islice(remaining, size)), [])


def _read(response: HTTPResponse, is_whole: Callable[[bytes], bool]) -> bytes:
    """Only the content can tell: an answer may break off before its length, or have none."""
    with _on_the_wire():
        content = response.read()
    if not is_whole(content):
        raise Unavailable("its answer broke off")
    return content


def _lines(count: int, response: HTTPResponse) -> bytes:
    return _read(response, lambda content: content.count(b"\n") == count)


def _sized(size: int, response: HTTPResponse) -> bytes:
    return _read(response, lambda content: len(content) == size)


def _arrow(response: HTTPResponse) -> pa.Table:
    content = _read(response, lambda content: content.endswith(_ARROW_END))
    with _on_the_wire():
        return pa.ipc.open_stream(content).read_all()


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
