"""Which kind of account each claim waited at, and for how long."""

import linecache
import sys
from collections import Counter, defaultdict

from hopfleet.budget import calendar
from hopfleet.budget._calendar import Account, Stream
from hopfleet.budget.pricing.discovery import Discovery
from hopfleet.budget.routers import Router

STREAMS = "like", "guess", "origin", "place", "step", "fleet"


class Named(Account):
    """Goes by the name that it was first given in the code."""

    def __init__(self):
        frame = sys._getframe(1)
        self.kind = linecache.getline(frame.f_code.co_filename, frame.f_lineno).split()[0][:20]


def kind_of(account):
    if isinstance(account, Stream):
        return STREAMS[account.level] + " stream"
    if not isinstance(account, Router):
        return getattr(account, "kind", type(account).__name__)
    if account.is_shadow:
        return "trial" if account.is_trial else "shadow"
    if len(account.identity) < 16:
        return "newcomers"
    if account.rate < account.pace.budget.rate:
        return "learned limit"
    return "slow start" if account.allowance_s > account.slot_s else "own slots"


class Queues:
    def __init__(self):
        self.waited = Counter()  # by kind, over all claims
        self._claims = defaultdict(Counter)  # by shard and id
        for name, module in list(sys.modules.items()):
            if name.startswith("hopfleet.budget.") and "._" not in name:
                module.Account = Named
        self._held_at = {}
        holds = Discovery.holds
        Discovery.holds = lambda *args: self._hold(holds, *args)
        book = calendar.Calendar.book
        calendar.Calendar.book = lambda *args: self._book(book, *args)

    def take(self, prober, request):
        """The seconds that its claim waited, by kind."""
        waits = self._claims.pop((prober.booker._shard, request.claim), {})
        return {**waits, **self._claims.pop(request, {})}

    def _hold(self, holds, discovery, request):
        if since := self._held_at.pop(request, None):
            self._claims[request]["discovery"] += discovery._now - since
            self.waited["discovery"] += discovery._now - since
        if is_held := holds(discovery, request):
            self._held_at[request] = discovery._now
        return is_held

    def _book(self, book, keeper, booking, *args):
        if not (shard := keeper._shards.get(booking.shard)):
            return book(keeper, booking, *args)
        shard.waits = []
        slots = book(keeper, booking, *args)
        for claim, account, seconds in shard.waits:
            self._claims[booking.shard, claim][kind := kind_of(account)] += seconds
            self.waited[kind] += seconds
        return slots
