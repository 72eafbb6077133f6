"""An event loop in virtual time, whose blocking calls run inline after a delay."""

import asyncio
import selectors


class _Selector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task waits, and no timer is set"
        self.now += timeout
        return []


class SimulatedLoop(asyncio.SelectorEventLoop):
    """`blocking_s()` says how long each half of a blocking call takes: until it has its
    effect, and until its caller hears of it. A call that is cancelled early has no effect."""

    def __init__(self):
        self.clock = _Selector()
        self.blocking_s = lambda: 0.001
        super().__init__(self.clock)

    def time(self):
        return self.clock.now

    def run_in_executor(self, executor, function, *args):
        future = self.create_future()

        def run():
            if not future.cancelled():
                try:
                    outcome = future.set_result, function(*args)
                except Exception as error:
                    outcome = future.set_exception, error
                self.call_later(self.blocking_s(), finish, *outcome)

        def finish(settle, value):
            if not future.cancelled():
                settle(value)

        self.call_later(self.blocking_s(), run)
        return future


def simulate(coroutine, limit_s=3600):
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(asyncio.wait_for(coroutine, limit_s))
