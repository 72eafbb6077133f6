"""How long the HTTP API takes to answer, alone and while slow questions are being worked on.

python -m bench.serving OLD_MAP NEW_MAP
"""

import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from hopfleet.client import Client
from hopfleet.maps.reader import Map

PATHS = 2000


def seconds(ask, *arguments):
    started = time.perf_counter()
    ask(*arguments)
    return time.perf_counter() - started


def time_paths(client, pairs, label):
    times_ms = [1000 * seconds(client.path, *pair) for pair in pairs]
    median, p99, worst = np.percentile(times_ms, [50, 99, 100])
    print(f"path, {label}: median {median:.1f} ms, p99 {p99:.1f} ms, worst {worst:.1f} ms")


def main(old, new):
    map_, rng = Map(new), random.Random(1)
    prefixes = map_.prefix_texts(np.array(rng.choices(range(map_.manifest.targets), k=PATHS)))
    pairs = [(rng.choice(map_.vantages).name, prefix) for prefix in prefixes]
    command = [sys.executable, "-m", "hopfleet", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen([*command, "--map", old, "--map", new], stdout=subprocess.PIPE) as server:
        try:
            measure(server.stdout.readline().split()[1].decode(), pairs)
        finally:
            server.terminate()


def measure(url, pairs):
    client, other, done = Client(url), Client(url), threading.Event()
    time_paths(client, pairs, "alone")
    hops = [hop for hop in client.path(*pairs[0]).hops if hop.addresses]
    router = hops[len(hops) // 2].addresses[0]
    for ask, *arguments in (
        (client.neighbourhood, router),
        (client.through_router, router),
        (client.through_router, hops[0].addresses[0]),
        (client.through_router, hops[-1].addresses[0]),
        (client.through_link, hops[-2].addresses[0], hops[-1].addresses[0]),
        (client.diff,),
        (client.diff,),
        (client.history, *pairs[0]),
        (client.paths, pairs),
        (client.overview,),
        (client.autonomous_system, client.path(*pairs[0]).as_path[-1]),
        (client.drain, [router, hops[-1].addresses[0]]),
        (client.watched,),
        (client.unfinished,),
        (client.unseen,),
    ):
        print(f"{ask.__name__}: {seconds(ask, *arguments):.3f} s")

    print(f"diff of a vantage: {seconds(lambda: client.diff(vantage=pairs[0][0])):.3f} s")
    with tempfile.TemporaryDirectory() as scratch:
        print(f"download: {seconds(client.download, Path(scratch, 'map')):.3f} s")

    def ask_slow_questions():
        limit = 0
        while not done.is_set():
            limit += 1  # so that no answer is a repeat
            other.diff(limit=limit)
            other.through_router(hops[limit % len(hops)].addresses[0])

    background = threading.Thread(target=ask_slow_questions)
    background.start()
    time_paths(client, pairs, "during diffs and crossings")
    done.set()
    background.join()


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
