"""Notes each request that reaches a router, with what the calendar was told of its probe."""

from array import array
from collections import Counter

import numpy as np

from bench.anatomy.recorder import wrap
from hopfleet.budget.calendar import Calendar
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import text
from hopfleet.lab.emulator.routers import ECHO, Routers

EPISODE_S = 0.25
KEPT_CLAIMS = 400_000
FIELDS = "router", "at", "step", "vantage", "hop", "prefix", "chance", "doubt", "family", "outcome"


class Recorder:
    def __init__(self):
        self.begin(None)

        @wrap(Calendar, "book")
        def _(book, calendar, *args):
            self._accounts = calendar.routers
            return book(calendar, *args)

        @wrap(ResponderEstimate, "chances")
        def _(chances, responder_estimate, request):
            flow, claim = request.flow, chances(responder_estimate, request)
            if len(self._claims) > KEPT_CLAIMS:
                self._claims, self._older = {}, self._claims
            key = flow.vantage, flow.target, request.hop_limit
            self._claims[key] = request.step, flow.prefix, claim[0]
            return claim

        @wrap(Routers, "draft")
        def _(draft, routers, vantage, method, target, label, ports, hop, sent_s):
            answer = draft(routers, vantage, method, target, label, ports, hop, sent_s)
            if answer and 0 < answer.need < ECHO:
                self._note(answer, (vantage, target, hop))
            return answer

    def begin(self, network):
        self._network, self._rows = network, array("d")
        self._claims, self._older, self._numbers, self._owners = {}, {}, {}, {}

    def _note(self, answer, key):
        step, prefix, chances = self._claims.get(key) or self._older.get(key, ("?", 0, ()))
        chance = doubt = 0
        for address, each in chances:
            if address and address not in self._owners:
                self._owners[address] = self._network.router_of(address)
            chance += abs(each) * (self._owners.get(address) == answer.router)
            doubt -= max(each, 0) * bool(address)
        interface = self._accounts.get(answer.responder)
        family = self._number(interface.router.whole.identity if interface else answer.responder)
        place = answer.router, answer.arrival_s, self._number(step), key[0], key[2], prefix
        self._rows.extend((*place, min(chance, 1), 1 + doubt, family, answer.outcome))

    def _number(self, name):
        return self._numbers.setdefault(name, len(self._numbers))

    def bulk_s(self):
        """By when 95% of the requests had come. A round's end depends more on luck."""
        times = np.frombuffer(self._rows)[FIELDS.index("at") :: len(FIELDS)]
        return np.quantile(times, 0.95) - times.min()

    def draws(self, least=3):
        """Each time that a bucket of 100 a second sank so low: by how much, and the requests."""
        rows = np.frombuffer(self._rows, [(name, "f8") for name in FIELDS])
        rows, found = rows[np.lexsort((rows["at"], rows["router"]))], []
        rows["at"] -= rows["at"].min()
        for own in np.split(rows, np.flatnonzero(np.diff(rows["router"])) + 1):
            debt = np.arange(len(own)) - 100 * own["at"]
            depths = debt - np.minimum.accumulate(debt) + 1
            while (depth := depths.max()) > least:
                since = own["at"][depths.argmax()] - own["at"]
                found.append((depth, own[(since >= 0) & (since < EPISODE_S)]))
                depths[abs(since) < 1 + depth / 50] = 0
        return sorted(found, key=lambda draw: -draw[0])

    def describe(self, depth, rows, in_full=False):
        names = list(self._numbers)
        steps = Counter(names[int(k["step"])] + "!" * int(k["outcome"] != 1) for k in rows)
        kinds = [f"{len(set(rows[name]))} {name}" for name in ("family", "vantage", "prefix")]
        lines = [
            f"  {depth:.1f} at router {rows['router'][0]:.0f}, {rows['at'][-1]:.1f} s: "
            f"{dict(steps)}, {', '.join(kinds)}, foreseen {rows['chance'].mean():.2f}, "
            f"doubt {rows['doubt'].mean():.2f}"
        ]
        for _, at, step, vantage, hop, prefix, chance, doubt, family, _ in rows[: 40 * in_full]:
            lines.append(
                f"      {at:.3f} {names[int(step)]} v{vantage:.0f} h{hop:.0f} p{prefix:.0f} "
                f"{chance:.2f} {doubt:.2f} {text(names[int(family)])[-6:]}"
            )
        return "\n".join(lines)
