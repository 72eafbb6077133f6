"""What a shard keeps, by the attributes that hold it, in a simulated round.

    python -m bench.memory [--size medium] [--set agents=200 ...] [--every 1000000]

As in a real shard, the collector is off. Arrays count, but what C code holds does not.
"""

import argparse
import gc
import sys
import tempfile
from collections import Counter, deque
from pathlib import Path
from types import CodeType, CoroutineType, FunctionType, ModuleType

from hopfleet.core.job import Budget, Settings
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.simulator import simulate
from hopfleet.shard.shard import Shard

SHOWN, DEPTH = 30, 3


def parts(holder):
    """Each object that it refers to, after the attribute if that says something."""
    kind = type(holder)
    if kind is CoroutineType:
        return [(holder.__qualname__, part) for part in gc.get_referents(holder)]
    if kind.__module__.startswith("hopfleet") and not isinstance(holder, tuple | int):
        slots = [name for each in kind.__mro__ for name in getattr(each, "__slots__", ())]
        names = [*getattr(holder, "__dict__", ()), *slots]
        is_told = kind.__name__ not in ("Result", "Flow", "Request", "Task", "Future")
        return [(is_told and f"{kind.__name__}.{n}", getattr(holder, n, None)) for n in names]
    keys = holder if isinstance(holder, dict) else ()
    return [(None, part) for part in (*gc.get_referents(holder), *keys)]


def show(shard):
    sizes, kinds, seen, queue = Counter(), Counter(), {id(shard)}, deque([((), shard)])
    while queue:
        path, holder = queue.popleft()
        sizes[path] += (size := sys.getsizeof(holder))
        kinds[type(holder).__name__] += size
        for name, part in parts(holder):
            is_code = isinstance(part, type | ModuleType | FunctionType | CodeType)
            if id(part) not in seen and not is_code:
                seen.add(id(part))
                queue.append(((*path, name)[-DEPTH:] if name and name not in path else path, part))
    print(f"\n{shard.prober.sent:,} probes: {sizes.total() / 1e6:.0f} MB")
    print(", ".join(f"{kind} {size / 1e6:.0f}" for kind, size in kinds.most_common(12)))
    for path, size in sizes.most_common(SHOWN):
        print(f"{size / 1e6:7.1f}", *path, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="medium")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--every", type=int, default=1_000_000, help="probes")
    options = parser.parse_args()
    network = generate(shape := SIZES[options.size].changed(options.set), 1)
    job = network.job(settings=Settings(budget=Budget(shape.rate, shape.burst), shards=1))
    shards, due = [], options.every

    def make_shard(*arguments):
        shards.append(Shard(*arguments))
        return shards[-1]

    def progress(_, statuses):
        nonlocal due
        if statuses[0].probes > due:
            due += options.every
            show(shards[-1])

    gc.disable()
    with tempfile.TemporaryDirectory() as scratch:
        simulate(network, job, Path(scratch, "map"), progress=progress, make_shard=make_shard)
    show(shards[-1])
    print(f"{gc.collect():,} objects were in dead cycles")


if __name__ == "__main__":
    main()
