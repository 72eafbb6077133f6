"""Coroutines without a clock or an event loop, so that a trace reads as straight-line code.

asyncio would tie planners to real time, and costs several times more for each step.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterable
from functools import partial
from typing import Any, Generic, NoReturn, TypeAlias, TypeVar, cast

T = TypeVar("T")
Work: TypeAlias = Coroutine[Any, Any, T]


class Future(Generic[T]):
    """A value that tasks can await."""

    __slots__ = ("done", "value", "waiter")
    value: T

    def __init__(self) -> None:
        self.done = False
        # The last to come. A shard has a great many futures, and a list would double their size.
        self.waiter: Task[Any] | None = None

    def __await__(self) -> Generator["Future[T]", None, T]:
        if not self.done:
            yield self
        return self.value


class Task(Future[T]):
    __slots__ = ("behind", "group", "work")

    def __init__(self, work: Work[T], group: "Group | None") -> None:
        self.done, self.waiter, self.work, self.group = False, None, work, group
        self.behind: Task[Any] | None = None  # which came to wait for the same future before it


class _Call(partial[None]):
    """Work of a single step, which needs no frame while it waits."""

    def send(self, _: None) -> NoReturn:
        raise StopIteration(self())


class Tasks:
    """Runs tasks in the order in which they became ready. An exception in one is fatal."""

    def __init__(self) -> None:
        self.ready: deque[Task[Any]] = deque()

    def spawn(self, work: Work[T], group: "Group | None" = None) -> Task[T]:
        task = Task(work, group)
        self.ready.append(task)
        return task

    def after(self, future: Future[Any], call: Callable[..., None], *arguments: object) -> None:
        """Make the call in its turn, once the future is done."""
        task = self.spawn(cast("Work[None]", _Call(call, *arguments)))
        if not future.done:
            self.ready.pop()
            task.behind, future.waiter = future.waiter, task

    def resolve(self, future: Future[T], value: T) -> None:
        task, future.waiter = future.waiter, None
        future.done, future.value = True, value
        if task and not task.behind:
            return self.ready.append(task)
        woken = []
        while task:
            woken.append(task)
            task.behind, task = None, task.behind
        self.ready.extend(reversed(woken))

    def run(self, steps: int) -> None:
        """Resume at most `steps` tasks, so that the caller can keep its own deadlines."""
        ready = self.ready
        while ready and steps:
            steps -= 1
            task = ready.popleft()
            try:
                future = task.work.send(None)
            except StopIteration as end:
                del task.work  # its frame, which whoever holds the task would keep
                if task.group:
                    task.group.end_one()
                self.resolve(task, end.value)
            else:
                task.behind, future.waiter = future.waiter, task

    async def gather(self, works: Iterable[Work[T]]) -> list[T]:
        return [await task for task in [self.spawn(work) for work in works]]

    async def each(self, items: Iterable[T], do: Callable[[T], Work[object]], width: int) -> None:
        """Call `do` on every item, `width` at a time."""
        remaining = iter(items)

        async def worker() -> None:
            for item in remaining:
                await do(item)

        await self.gather(worker() for _ in range(width))


class Group:
    """Tasks that are waited for together, though they may start further ones."""

    def __init__(self, tasks: Tasks) -> None:
        self._tasks = tasks
        self._open = 0
        self._closed: Future[None] = Future()

    def start(self, work: Work[None]) -> None:
        self._open += 1
        self._tasks.spawn(work, self)

    @property
    def is_idle(self) -> bool:
        return not self._open

    def end_one(self) -> None:
        self._open -= 1
        if not self._open:
            self._tasks.resolve(self._closed, None)

    async def finish(self) -> None:
        while self._open:
            if self._closed.done:
                self._closed = Future()
            await self._closed


class Turnstile:
    """Lets `width` tasks be inside at once. Those with the lowest rank go in first."""

    def __init__(self, tasks: Tasks, width: float) -> None:
        self._tasks = tasks
        self.width = width
        self._inside = 0
        self._waiting: list[tuple[int, int, Future[None]]] = []
        self._age = itertools.count()

    async def enter(self, rank: int) -> None:
        if self._inside < self.width:
            self._inside += 1
            return
        turn: Future[None] = Future()
        heapq.heappush(self._waiting, (rank, next(self._age), turn))
        await turn

    def leave(self) -> None:
        self._inside -= 1
        while self._waiting and self._inside < self.width:
            self._inside += 1
            self._tasks.resolve(heapq.heappop(self._waiting)[2], None)
