"""Random edits, reloads, replaced replicas and restores, judged by the packets that leave."""

import ipaddress
import math
import random
import shutil
import subprocess
import threading
import time
from contextlib import ExitStack, closing

import psutil
import pytest

from hopfleet.client import Client
from hopfleet.control.role_lease import TERM_S
from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.support.deployment import CONFIG, Deployment
from tests.support.etcd import needs_etcd
from tests.support.tap import Tap

NAMES = "abc"
GRACE_S = TERM_S + 1  # the promised delay, and a sender that loses its core at the last moment
BLOCKED_AT_ONCE = 12  # of 120 prefixes
VERDICTS = 4  # on live traces into blocked space, after each step


class Operator:
    """A block is owed from its confirmation until the operator deletes it from a file."""

    def __init__(self, site, fleet, seed):
        self.site, self.fleet, self.draw = site, fleet, random.Random(seed)
        self.prefixes = [site.network.prefix_text(n) for n in range(site.network.shape.prefixes)]
        self.owed = {}  # by prefix: from when
        self.judged = 0  # probes
        self.spans = []  # (prefix, from, until) of those that are no longer owed
        self.refusals = self.verdicts = 0
        self.data, self.backups = site.directory / "data", []

    def listed(self, name):
        return set((self.site.directory / name / "blocklist.txt").read_text().split())

    def write(self, names, prefixes):
        for name in names:
            (self.site.directory / name / "blocklist.txt").write_text("\n".join(sorted(prefixes)))

    def forgive(self, prefixes):
        now = time.time()
        self.spans += [(each, self.owed.pop(each), now) for each in prefixes & self.owed.keys()]

    def command(self, *arguments):
        """What it printed, or None if it was refused."""
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = self.site.start("round", *arguments, CONFIG, **pipes)
        said = process.communicate()[0]
        print(f"{time.time():.1f} {' '.join(arguments)}: {said.strip()}")
        assert "Traceback" not in said
        return None if process.returncode else said

    def reload(self, *options):
        said = self.command("reload", *options)
        if said and said.startswith("Reloaded the files on "):
            source = said.removeprefix("Reloaded the files on ")[0]
            self.owed = dict.fromkeys(self.listed(source), time.time() + GRACE_S) | self.owed
        return said

    def edit(self, name, prefixes):
        """If the edit is refused, mend that copy by what is owed, and insist."""
        self.write(name, prefixes)
        if not self.reload():
            self.write(name, prefixes | self.owed.keys())
            self.site.eventually(lambda: self.reload(f"--from={name}"))

    def block(self):
        fresh = self.draw.sample(sorted(set(self.prefixes) - self.owed.keys()), BLOCKED_AT_ONCE)
        self.edit(name := self.draw.choice(NAMES), self.listed(name) | set(fresh))

    def unblock(self):
        self.forgive(gone := set(self.draw.sample(sorted(self.owed), BLOCKED_AT_ONCE // 3)))
        self.edit(name := self.draw.choice(NAMES), self.listed(name) - gone)

    def spread(self):
        self.write(NAMES, self.owed)
        self.site.eventually(self.reload)

    def next_round(self):
        self.command("cancel", "--wait")
        self.command("start")

    def replace(self):
        """By one with the first files. Never the last to list a block: a restore would lose it."""
        spare = [n for n in NAMES if self.owed.keys() <= self._filed(set(NAMES) - {n})]
        replica = self.fleet.replicas[name := self.draw.choice(spare)]
        processes = psutil.Process(replica.pid).children(recursive=True)
        replica.kill()
        replica.wait()
        self.site.wait_until_gone(processes)
        for directory in filter(lambda path: path.is_dir(), self.data.glob(f"{name}*")):
            shutil.rmtree(directory)
        self.write(name, ())
        self.fleet.start(name)
        self.fleet.until_up()
        self.draw.choice([self.reload, self.next_round])()

    def _filed(self, names):
        return set().union(*map(self.listed, names))

    def back_up(self):
        self.fleet.stop()
        self.backups.append(self.site.directory / f"backup-{len(self.backups)}")
        shutil.copytree(self.data, self.backups[-1])
        self.fleet.start()

    def restore(self):
        """As the manual has it."""
        self.fleet.stop()
        shutil.rmtree(self.data)
        store = self.draw.choice(self.backups) / "c" / "store"
        for name in NAMES:
            shutil.copytree(store, self.data / name / "store")
        self.fleet.start()

    def rewind(self):
        """As from snapshots of the disks, which keep the mark by which a replica knows its own."""
        self.fleet.stop()
        backup = self.draw.choice(self.backups)
        for part in [*backup.glob("?/store"), *backup.glob("*.control")]:
            shutil.rmtree(place := self.data / part.relative_to(backup))
            shutil.copytree(part, place)
        self.fleet.start()

    def tempt(self, is_over):
        """Ask for live traces into blocked space, so that a lost block shows at once."""
        client = Client(list(self.fleet.apis.values()), self.site.directory / "credentials")
        while not is_over.wait(0.2):
            if due := [each for each, since in self.owed.copy().items() if since < time.time()]:
                target = self.site.network.target(self.prefixes.index(random.choice(due)))
                try:
                    client.trace("v000", addresses.text(target))
                    said = "traced"
                except HopfleetError as error:
                    said = str(error)
                self.refusals += "on the blocklist" in said
                self.verdicts += any(word in said for word in ("traced", "blocklist", "files"))

    def watch(self, probes):
        """For as long as the fleet takes to answer, however busy the machine."""
        self.fleet.until_up()
        self.site.eventually(lambda: time.time() > max(self.owed.values()))
        wanted = self.verdicts + VERDICTS
        self.site.eventually(lambda: self.verdicts >= wanted or self.breaches(probes))
        assert self.breaches(probes) == []

    def settle(self):
        """A fleet that waits for its files to be mended would pass too easily."""
        if "hopfleet confirm" in (self.fleet.until(bool).problem or ""):
            if "--from" in self.site.run("confirm", CONFIG, status=None):
                self.write(name := self.draw.choice(NAMES), set(self.owed))
                self.site.run("confirm", f"--from={name}", CONFIG)
        elif self.fleet.until(bool).problem:
            self.edit(self.draw.choice(NAMES), set(self.owed))
        if not self.fleet.until(bool).round:
            self.command("start")

    def breaches(self, probes):
        """Among the probes that have not been found innocent yet."""
        fresh = probes[self.judged :]
        spans = self.spans + [(each, since, math.inf) for each, since in self.owed.items()]
        spans = [(ipaddress.ip_network(each), since, until) for each, since, until in spans]
        found = [
            f"{at:.1f} {target}"
            for at, target in fresh
            if any(since < at < until and target in network for network, since, until in spans)
        ]
        self.judged += 0 if found else len(fresh)
        return found


@needs_etcd
@pytest.mark.longest
@pytest.mark.parametrize("seed", range(2))
def test_no_probe_goes_into_space_that_a_confirmed_edit_has_blocked(site, seed):
    with ExitStack() as stack:
        tap = stack.enter_context(closing(Tap(site.emulator.gateways[0])))
        site.network.write_inputs(site.directory, [tap.address])
        fleet = Deployment(site, NAMES, "etcd", every_hours=0, apart=True, rate=20, shards=2)
        fleet.until_up()
        operator, is_over = Operator(site, fleet, seed), threading.Event()
        fleet.round("reload")
        fleet.round("start")
        site.eventually(lambda: tap.probes)
        operator.back_up()
        threading.Thread(target=operator.tempt, args=(is_over,), daemon=True).start()
        stack.callback(is_over.set)

        steps = "block block unblock spread next_round replace replace back_up restore rewind"
        for step in ["block", *operator.draw.sample(steps.split(), len(steps.split()))]:
            print(f"{time.time():.1f} {step}")
            getattr(operator, step)()
            operator.watch(tap.probes)
            operator.settle()

        operator.spread()
        operator.next_round()
        sent = len(tap.probes)
        site.eventually(lambda: len(tap.probes) > sent + 2 * len(operator.prefixes))
        assert operator.breaches(tap.probes) == []
        assert operator.refusals >= VERDICTS
