"""Readers outside a real fleet, and its webhook, while its leaders are killed, frozen and wiped."""

import asyncio
import json
import random
import shutil
import threading
import time
from contextlib import ExitStack, suppress
from http.client import HTTPException
from itertools import count, cycle
from urllib.request import Request, urlopen

import msgspec
import psutil
import pytest

from hopfleet.client import Client
from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.rounds.reporting import FleetSink
from tests.fleet.conftest import Site
from tests.support.deployment import Deployment
from tests.support.etcd import needs_etcd
from tests.support.events import change, is_signed, receiving

LAST = "the last"


class Hooked(Deployment):
    def __init__(self, site, url):
        self._url = url
        super().__init__(site, "abc", "etcd", every_hours=0)

    def configure(self, **job):
        self._head += f'webhook = "{self._url}"\n'
        super().configure(**job)

    def leader(self):
        status = self.until(lambda status: any(each.leader for each in status.replicas))
        name = next(each.name for each in status.replicas if each.leader)
        machine = psutil.Process(self.replicas[name].pid)
        return name, [machine, *machine.children(recursive=True)]


def streamed(apis):
    """As a browser behind a load balancer would."""
    last = 0
    for api in cycle(apis):
        request = Request(f"http://{api}/v1/events/stream", headers={"Last-Event-ID": str(last)})
        with suppress(OSError, HTTPException), urlopen(request, timeout=10) as lines:
            for line in lines:
                if line.startswith(b"data: "):
                    yield (event := json.loads(line[6:]))
                    last = event["id"]
        time.sleep(0.1)


def plain(events):
    return (json.loads(msgspec.json.encode(each)) for each in events)


def collected(events):
    def collect():
        for event in events:
            found.append(event)
            if event["subject"] == LAST:
                return

    found = []
    threading.Thread(target=collect, daemon=True).start()
    return found


def each_of(processes, action):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            action(process)


@needs_etcd
@pytest.mark.longest
def test_every_event_arrives_once_and_in_order(tmp_path):
    sent, enough, chance = [], threading.Event(), random.Random(1)

    async def monitor():
        sink = FleetSink(read_config(tmp_path / "fleet.toml"), "monitor")
        for n in count():
            state = "" if n // 4 % 2 else "down"
            news = change(LAST) if enough.is_set() else change(n % 4, state, at=1.8e9 + n)
            await sink.report([news])
            sent.append(news)
            if news.subject == LAST:
                return await sink._view.control.close()
            await asyncio.sleep(0.1)

    def goes_on():
        before = len(sent)
        site.eventually(lambda: len(sent) > before + 10)

    with ExitStack() as stack:
        receiver = stack.enter_context(receiving(lambda _: 503 if chance.random() < 0.1 else 200))
        fleet = Hooked(site := Site(tmp_path, stack), receiver.url)
        apis = list(fleet.apis.values())
        fleet.until_up()
        threading.Thread(target=lambda: asyncio.run(monitor()), daemon=True).start()
        readers = collected(streamed(apis)), collected(plain(Client(apis).events(follow=True)))
        for fault in "kill", "freeze", "wipe":
            goes_on()
            name, processes = fleet.leader()
            each_of(processes, psutil.Process.suspend if fault == "freeze" else psutil.Process.kill)
            goes_on()
            if fault == "wipe":
                shutil.rmtree(tmp_path / "data" / name)
            if fault == "freeze":
                each_of(processes, psutil.Process.resume)
            else:
                fleet.start([name])
            fleet.until_up()
        enough.set()
        for read in *(each.copy for each in readers), lambda: receiver.events:
            site.eventually(lambda read=read: LAST in [each["subject"] for each in read()])
        listed = site.eventually(lambda: list(plain(fleet.client.events())))
        fleet.stop()
        kept = site.run("events", "--state=data", "--json").splitlines()

    assert listed == [event | {"id": id} for id, event in enumerate(plain(sent), 1)]
    assert readers == (listed, listed)
    assert list(map(json.loads, kept)) == listed
    secret = (tmp_path / "credentials" / "webhook.secret").read_text()
    assert all(is_signed(*post, secret) for post in receiver.taken)
    once = {headers["webhook-id"]: json.loads(body) for headers, body in receiver.taken}
    assert [each | {"text": ""} for each in once.values()] == [e | {"text": ""} for e in listed]
    assert len(receiver.taken) <= len(listed) + 3, "only a post under way at a fault is repeated"
