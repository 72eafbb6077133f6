"""Processes that examine the parts of a large map side by side."""

import multiprocessing
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Concatenate, NamedTuple, ParamSpec, TypeAlias, TypeVar

from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.maps.answers import Route

Pair: TypeAlias = tuple[int, int]  # a vantage and a prefix
PathsOf: TypeAlias = Callable[[Sequence[Pair]], Iterable[Route]]
_P = ParamSpec("_P")
_Result = TypeVar("_Result")


class Subject(NamedTuple):
    """What the parts of an audit read. Each process opens its own."""

    map_: Published
    history: History
    paths_of: PathsOf


_opened: Subject  # in a worker


class Workers:
    """Without a pool, a part runs here when its result is asked for."""

    def __init__(self, subject: Subject, pool: Executor | None = None, count: int = 1) -> None:
        self._subject, self._pool, self.count = subject, pool, count

    def start(
        self, part: Callable[Concatenate[Subject, _P], _Result], *args: _P.args, **named: _P.kwargs
    ) -> Callable[[], _Result]:
        if self._pool is None:
            return partial(part, self._subject, *args, **named)
        return self._pool.submit(partial(_run, part, *args, **named)).result


@contextmanager
def working(subject: Subject, reopen: Callable[[], Subject], count: int) -> Iterator[Workers]:
    if count == 1:
        yield Workers(subject)
        return
    fresh = multiprocessing.get_context("spawn")  # a fork would lack DuckDB's threads
    pool = ProcessPoolExecutor(count, fresh, _open, (reopen,))
    try:
        yield Workers(subject, pool, count)
    finally:
        pool.shutdown(cancel_futures=True)


def _open(reopen: Callable[[], Subject]) -> None:
    global _opened
    threading.Thread(target=_end_with_parent, daemon=True).start()
    _opened = reopen()


def _end_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _run(part: Callable[..., _Result], *args: object, **named: object) -> _Result:
    return part(_opened, *args, **named)
