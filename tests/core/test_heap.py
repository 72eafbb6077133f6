"""The allocator of shards and the keeper. It cannot be undone, so it gets a process of its own."""

import subprocess
import sys

PROGRAM = """
from concurrent.futures import ThreadPoolExecutor
from hopfleet.core._heap import use_huge_pages

def depth(left):
    return left and 1 + depth(left - 1)

earlier = [(n, str(n)) for n in range(100_000)]
use_huge_pages()
use_huge_pages()
for _ in range(3):  # more than one region, and then arenas that were freed
    rows = [(n, str(n)) for n in range(600_000)]
    assert rows[: len(earlier)] == earlier and rows[-1] == (599_999, "599999")
    earlier = rows[:100_000]
    with ThreadPoolExecutor() as threads:  # stacks of frames come from the same allocator
        assert threads.submit(depth, 900).result() == depth(900) == 900
"""


def test_objects_and_frames_keep_their_contents():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
