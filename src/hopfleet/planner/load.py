"""Recent rates, for operators."""

import heapq

from hopfleet.budget.accounts import Account
from hopfleet.budget.ledger import Ledger
from hopfleet.core import addresses
from hopfleet.core.reports import RouterLoad

HOTTEST = 20
WINDOW_S = 2.0
ACCOUNTS_PER_S = 5_000  # that are searched; a large network has a longer window


class Meter:
    def __init__(self, ledger: Ledger, now: float) -> None:
        self._ledger = ledger
        self._read_at, self._window_s = now, WINDOW_S
        self._probes: int | None = None
        self._probes_per_s = 0.0
        self._replies: dict[Account, int] = {}
        self._rates: dict[Account, float] = {}

    def read(self, now: float, probes: int) -> float:
        """Probes a second. Routers' rates are taken over the same stretch."""
        elapsed_s = now - self._read_at
        if self._probes is None or elapsed_s >= self._window_s:
            accounts = list(self._ledger.accounts())
            self._window_s = max(WINDOW_S, len(accounts) / ACCOUNTS_PER_S)
            busy = heapq.nlargest(10 * HOTTEST, accounts, key=self._heat)
            if self._probes is not None:
                self._probes_per_s = (probes - self._probes) / elapsed_s
            before = self._replies
            self._rates = {
                a: (a.replies - a.absorbed - before[a]) / elapsed_s for a in busy if a in before
            }
            self._read_at, self._probes = now, probes
            self._replies = {account: account.replies - account.absorbed for account in busy}
        return self._probes_per_s

    @staticmethod
    def _heat(account: Account) -> int:
        return account.replies + 10 * len(account.queue)

    def hottest(self) -> list[RouterLoad]:
        loads = (self.load(account) for account in self._replies if account.addresses)
        return heapq.nlargest(HOTTEST, loads, key=lambda load: load.pressure)

    def load(self, account: Account) -> RouterLoad:
        return RouterLoad(
            identity=addresses.text(account.identity),
            name=account.name,
            interfaces=len(account.addresses),
            rate=account.pace.budget.rate,
            replies=account.replies,
            replies_per_s=max(self._rates.get(account, 0.0), 0.0),
            waiting=len(account.queue),
            backed_off=account.is_backed_off(self._ledger.cursor),
            known_s=max(self._ledger.cursor - account.known_since, 0.0),
        )
