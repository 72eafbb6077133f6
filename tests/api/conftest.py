import asyncio
import math
import shutil
import threading
from contextlib import ExitStack, asynccontextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

from hopfleet.api.backend import SavedMaps
from hopfleet.api.server import serving
from hopfleet.core import addresses
from hopfleet.core.access import Entry
from hopfleet.core.errors import InputError
from hopfleet.core.events import Monitoring, Reading
from hopfleet.core.orders import Obeyed
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.reports import RouterLoad
from hopfleet.core.status import AgentStatus, FleetStatus, ReplicaStatus, RoundStatus
from hopfleet.events.log import EventLog, LogEntry
from hopfleet.net.authority import make_credentials
from hopfleet.net.tokens import digest_of
from tests.support.maps import Sketch, ip, prefix

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")


class Fleet(SavedMaps):
    """Saved maps, of which the first `published` count, and a made-up round."""

    def __init__(self, directories, published):
        super().__init__(directories)
        self.published = published
        self.failure = None
        self.pins = 0
        self.time = 1.7e9
        self.log = EventLog()
        self.entries, self.orders = {}, []

    def grant(self, name, scope):
        token = f"hopfleet_{name}"
        self.entries[name] = Entry(1, False, "token", name, scope, digest_of(token.encode()))
        return token

    async def access(self):
        await self.versions()
        return list(self.entries.values())

    async def command(self, order):
        self.orders.append(order)
        return Obeyed(3)

    def report(self, *events):
        self.log.apply(LogEntry(self.log.news(events)))

    async def events(self, query):
        if self.failure:
            raise self.failure
        return self.log.page(query)

    async def monitoring(self):
        readings = [Reading("v0", prefix(0), self.time, False, True, (ip(1), None), 12.0)]
        counts = {"totals": self.log.totals, "open": {}, "backlog": 2, "dropped": 0}
        return Monitoring(silent_s=math.inf, readings=readings, **counts)

    async def versions(self):
        if self.failure:
            raise self.failure
        return list(range(1, self.published + 1))

    async def latest(self):
        return self._maps[self.published][0] if await self.versions() else None

    @asynccontextmanager
    async def open_map(self, version):
        async with super().open_map(version) as directory:
            self.pins += 1
            try:
                yield directory
            finally:
                self.pins -= 1

    async def status(self):
        self.time += 1
        core = RouterLoad(ip(2), '<b>"core', 2, 100.0, 900, 42.0, 7, False, 30.0)
        return FleetStatus(
            time=self.time,
            round=RoundStatus(
                number=3, phase="probing", started=1.7e9, progress=0.25, probes=77, hottest=[core]
            ),
            share=0.5,
            agents=[AgentStatus("v0", True, deaf=True), AgentStatus("v1", False)],
            replicas=[
                ReplicaStatus(name="c1", state="up", disk_free_bytes=5, disk_bytes=9),
                ReplicaStatus(name="c2", state="down"),
            ],
        )

    async def trace(self, vantage, target, look, flow=0):
        if vantage != "v0":
            raise InputError(f"no agent {vantage}")
        first = addresses.parse(ip(1))
        return [
            Result(1, Method.UDP, target, 0, 3, Outcome.UNREACHABLE, target, 9.0, code=4),
            Result(2, Method.UDP, target, 0, 1, Outcome.NOT_SENT),
            Result(3, Method.UDP, target, 0, 1, Outcome.TIME_EXCEEDED, first, 1.5),
            Result(4, Method.UDP, target, 0, 2, Outcome.UNANSWERED),
        ]


@pytest.fixture(scope="session")
def maps(tmp_path_factory):
    """Two rounds. In the second, the path to prefix 1 has moved from router 6 to router 7."""
    root = tmp_path_factory.mktemp("maps")
    for version, moved in (1, 6), (2, 7):
        sketch = Sketch(
            prefixes=3, vantages=2, inventory={'<b>"core': [2], "spare": [99]}, asns=[64500, 0, 0]
        )
        sketch.route(0, 0, [1, 2, None, 4, 5])
        sketch.probe(0, 0, [1, 3], flow=1)
        sketch.route(0, 1, [1, 2, moved, 8])
        sketch.approach(1, [9, 2, None, 4])
        sketch.add("crossings", 0, 1, 4, 4)
        sketch.build(root / str(version), version)
    return [root / "1", root / "2"]


@pytest.fixture(scope="session")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    make_credentials(directory)
    return directory


@pytest.fixture
def serve(credentials):
    """Runs servers in a thread, since their clients block."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()

    def run(work):
        return asyncio.run_coroutine_threadsafe(work, loop).result()

    def start(backend, listen="127.0.0.1:0"):
        server = serving(backend, listen, credentials)
        url = run(server.__aenter__())
        stack.callback(lambda: run(server.__aexit__(None, None, None)))
        return url

    with ExitStack() as stack:
        start.stop = stack.close
        yield start
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


@pytest.fixture
def new_fleet(maps):
    return lambda published=2: Fleet(maps, published)


@pytest.fixture
def fleet(new_fleet):
    return new_fleet()


@pytest.fixture
def url(serve, fleet):
    return serve(fleet)


@pytest.fixture
def page():
    """Not shared: while Playwright runs, its thread cannot start another event loop."""
    if not CHROMIUM:
        pytest.skip("needs chromium")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        arguments = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=arguments)
        page = browser.new_context().new_page()
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request.url))
        yield page
    assert not errors
    assert all(url.startswith("http://127.0.0.1:") for url in requests)
