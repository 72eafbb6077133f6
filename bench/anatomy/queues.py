"""Which kind of account each claim waited at, and for how long."""

from collections import Counter, defaultdict

from hopfleet.budget import calendar
from hopfleet.budget.keeper.queues import kind_of
from hopfleet.budget.pricing.discovery import Discovery


class Queues:
    def __init__(self):
        self.waited = Counter()  # by kind, over all claims
        self._claims = defaultdict(Counter)  # by shard and id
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
