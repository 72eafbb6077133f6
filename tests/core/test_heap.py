"""The allocator of shards and the keeper. It cannot be undone, so it gets a process of its own."""

import subprocess
import sys

import pytest

PROGRAM = """
import random, tracemalloc
from concurrent.futures import ThreadPoolExecutor
from hopfleet.core._heap import use_own_heap

def depth(left):
    return left and 1 + depth(left - 1)

earlier, grown = [(n, str(n)) for n in range(100_000)], bytearray(b"older")
use_own_heap()
use_own_heap()
tracemalloc.stop()
for _ in range(3):  # more than one step of the heap, and then blocks that were released
    rows = [(n, str(n)) for n in range(600_000)]
    assert rows[: len(earlier)] == earlier and rows[-1] == (599_999, "599999")
    earlier = rows[:100_000]
    with ThreadPoolExecutor() as threads:
        assert threads.submit(depth, 900).result() == depth(900) == 900

noise, buffers = random.randbytes(3_000), [grown, *(bytearray() for _ in range(50))]
grown[:] = noise[:5]
for _ in range(20_000):  # they grow and shrink through every size, and past the largest
    buffer, size = random.choice(buffers), int(3_000 ** random.random()) - 1
    buffer += noise[len(buffer) : size]
    del buffer[size:]
    assert buffer == noise[:size] and bytes(size).count(0) == size
assert all(each == noise[: len(each)] for each in buffers)
"""

REUSE = """
from hopfleet.core._heap import use_own_heap

use_own_heap()
rows = [bytes(200) for _ in range(10_000)]
del rows[1::2]
for at in 10, 4_000, 2_000:
    place, rows[at] = id(rows[at]), None
    rows[at] = bytes(200)
    assert id(rows[at]) == place
"""


@pytest.mark.parametrize("options", [[], ["-X", "dev"], ["-X", "tracemalloc"]], ids=str)
def test_objects_keep_their_contents(options):
    program = PROGRAM.replace("range(3)", "range(1)") if options else PROGRAM
    subprocess.run([sys.executable, *options, "-c", program], check=True)


def test_the_block_that_was_released_last_is_taken_first():
    subprocess.run([sys.executable, "-c", REUSE], check=True)
