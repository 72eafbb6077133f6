"""Reading and steering running hosts, over HTTP on their own addresses."""

import gc
import io
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

import msgspec

from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.lab.emulator.buckets import Counters
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.host import Host
from hopfleet.lab.emulator.sockets import Sockets, resolve

TIMEOUT_S = 60.0
MAX_PARALLEL_CALLS = 32

_decode = msgspec.json.Decoder(Change).decode


def serve(host: Host, sockets: Sockets, stop: threading.Event) -> None:
    """Run a host and its control endpoint until `stop` is set."""

    class Handler(BaseHTTPRequestHandler):
        timeout = TIMEOUT_S

        def do_POST(self) -> None:
            status, body = HTTPStatus.OK, io.BytesIO()
            try:
                match self.path.split("/")[1:]:
                    case ["counters"]:
                        host.counters().save(body)
                    case ["reset"]:
                        host.reset()
                    case ["change"]:
                        asked = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                        body.write(msgspec.json.encode(host.change(_decode(asked))))
                    case _:
                        raise InputError(f"{self.path!r} is no emulator command")
            except (InputError, msgspec.DecodeError) as error:
                status, body = HTTPStatus.BAD_REQUEST, io.BytesIO(str(error).encode())
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(body.getvalue())

    with ThreadingTCPServer(sockets.endpoint, Handler, bind_and_activate=False) as server:
        server.socket.close()
        server.socket, server.daemon_threads = sockets.control, True
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        gc.disable()  # a host makes no cycles, and a full collection would stall it
        host.run(stop)
        server.shutdown()


class Hosts:
    """All hosts of a running emulator, wherever they are."""

    def __init__(self, gateways: Sequence[str]) -> None:
        self.gateways = list(gateways)

    def counters(self) -> Counters:
        return Counters.combine(Counters.load(io.BytesIO(body)) for body in self._call("/counters"))

    def reset(self) -> None:
        """Start counting afresh, as for a new round."""
        self._call("/reset")

    def change(self, change: Change) -> Change:
        """Change the network now, and return the log's entry."""
        entries = map(_decode, self._call("/change", msgspec.json.encode(change)))
        return min(entries, key=lambda entry: entry.at_s)

    def fail_link(self, link: int) -> None:
        self.change(Change(Kind.LINK_DOWN, link))

    def _call(self, path: str, request: bytes = b"") -> list[bytes]:
        with ThreadPoolExecutor(MAX_PARALLEL_CALLS) as pool:
            return list(pool.map(lambda gateway: _post(gateway, path, request), self.gateways))


def _post(gateway: str, path: str, request: bytes) -> bytes:
    connection = HTTPConnection(*resolve(gateway), timeout=TIMEOUT_S)
    try:
        connection.request("POST", path, request)
        response = connection.getresponse()
        body = response.read()
    except OSError as error:
        raise HopfleetError(f"the emulator at {gateway} does not answer: {error}") from None
    finally:
        connection.close()
    if response.status != HTTPStatus.OK:
        raise InputError(body.decode(errors="replace"))
    return body
