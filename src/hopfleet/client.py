"""A client for the HTTP API.

client = Client("http://127.0.0.1:8080")
for hop in client.path("oslo", "2001:db8::1").hops:
    print(hop.hop, hop.addresses, hop.evidence)
"""

import ssl
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import TypeAlias, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import msgspec

from hopfleet.api.answers import VERSION_HEADER, Files, LiveTrace, Problem, TraceRequest, Versions
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.staging import new_directory
from hopfleet.core.status import FleetStatus
from hopfleet.maps import answers
from hopfleet.maps.contents import check_files
from hopfleet.maps.manifest import Manifest
from hopfleet.net.identity import operator_file, trust_file
from hopfleet.net.network import is_loopback
from hopfleet.net.tokens import Scope, token_file

T = TypeVar("T")
Version: TypeAlias = int | str | None

_CHUNK_BYTES = 1 << 20
_IN_PATHS = "/%:@!$&'()*+,;="  # RFC 3986, besides what is never quoted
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
        self, urls: str | Sequence[str], credentials: Path | None = None, timeout_s: float = 130.0
    ) -> None:
        self.newest = 0  # the highest version seen
        self._urls = [urls] if isinstance(urls, str) else list(urls)
        if not self._urls:
            raise InputError("give the address of at least one API")
        self._credentials = credentials
        self._timeout_s = timeout_s
        self._headers = {"Content-Type": "application/json"}
        if credentials:
            self._headers["Authorization"] = f"Bearer {_token(credentials)}"

    def status(self) -> FleetStatus:
        return self._call(FleetStatus, "/v1/status")

    def versions(self) -> list[int]:
        return self._call(Versions, "/v1/maps").versions

    def manifest(self, version: Version = None) -> Manifest:
        return self._ask(Manifest, version, "")

    def path(
        self, vantage: str, target: str, explain: bool = False, version: Version = None
    ) -> answers.DetailedRoute:
        query = {"vantage": vantage, "target": target, "explain": int(explain)}
        return self._ask(answers.DetailedRoute, version, "/path", **query)

    def neighbourhood(self, router: str, version: Version = None) -> answers.Neighbourhood:
        return self._ask(answers.Neighbourhood, version, "/neighbourhood", router=router)

    def through_router(
        self, router: str, limit: int = 100, version: Version = None
    ) -> answers.Traffic:
        return self._ask(answers.Traffic, version, "/crossing/router", router=router, limit=limit)

    def through_link(
        self, near: str, far: str, limit: int = 100, version: Version = None
    ) -> answers.Traffic:
        query = {"near": near, "far": far, "limit": limit}
        return self._ask(answers.Traffic, version, "/crossing/link", **query)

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
    ) -> answers.Diff:
        """By default, since the last map before that was neither cancelled nor left empty."""
        query = {"since": since, "limit": limit, "offset": offset}
        only = {"vantage": vantage, "target": target, "router": router}
        return self._ask(answers.Diff, version, "/diff", **query, **only)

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

    def trace(self, vantage: str, target: str) -> LiveTrace:
        return self._call(LiveTrace, "/v1/traces", body=TraceRequest(vantage, target))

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

    def _ask(self, kind: type[T], version: Version, question: str, **query: object) -> T:
        name = "latest" if version is None else version
        answer = self._call(kind, f"/v1/maps/{name}{question}?{urlencode(query)}")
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
    ) -> T:
        """Ask until `take` has read a whole answer. What `is_known` to exist, another may have."""
        method, data = ("POST", msgspec.json.encode(body)) if body else ("GET", None)
        failures: dict[str, HopfleetError] = {}
        for url in list(self._urls):
            connection, root = self._connect(url)
            with closing(connection):
                try:
                    with _on_the_wire():
                        connection.request(method, root + route, data, self._headers)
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

        The token goes only to loopback, or to a server with the fleet's certificate.
        """
        try:
            parts = urlsplit(url if "://" in url else f"//{url}")
            if parts.scheme not in ("", "http", "https") or not parts.hostname:
                raise ValueError("it needs http or https, and a host")
            if parts.query:
                raise ValueError("it has a query")
            root = quote(parts.path.rstrip("/"), safe=_IN_PATHS)
            needs_tls = self._credentials and not is_loopback(parts.hostname)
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
    held = (scope for scope in Scope if token_file(credentials, scope).exists())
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
