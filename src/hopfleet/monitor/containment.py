"""Keeps the monitor's exceptions from the round whose shard it runs in."""

from collections.abc import Coroutine
from typing import Any, TypeVar

from hopfleet.core.tasks import Future, Group, Task, Tasks, Work
from hopfleet.planner.probing import Prober

T = TypeVar("T")


class ContainedTasks(Tasks):
    """They take their turns among the `host`'s. An exception in one ends them all, and no other."""

    def __init__(self, host: Tasks) -> None:
        self.ready = host.ready
        self.error: Exception | None = None

    def spawn(self, work: Work[T], group: Group | None = None) -> Task[T]:
        guarded: Any = _Guarded(self, work)
        return super().spawn(guarded, group)


class _Guarded:
    __slots__ = ("_tasks", "_work")

    def __init__(self, tasks: ContainedTasks, work: Work[Any]) -> None:
        self._tasks, self._work = tasks, work

    def send(self, _: None) -> Any:
        try:
            if self._tasks.error is None:
                return self._work.send(None)
        except StopIteration:
            raise
        except Exception as error:
            self._tasks.error = error
        if isinstance(self._work, Coroutine):
            self._work.close()
        return Future()  # which nothing resolves


class ContainedProber:
    """A prober with such tasks."""

    def __init__(self, host: Prober) -> None:
        self._host, self.tasks = host, ContainedTasks(host.tasks)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)
