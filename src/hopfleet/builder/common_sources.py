"""A Port Unreachable from another address names an alias only with a second sign, since a firewall
in front of the address sends the same."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import to_numpy
from hopfleet.core.findings import Purpose, Signals
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.evidence.rules import way_back

_WAYS_BACK = np.array([way_back(left) for left in range(256)], np.uint8)


class CommonSources:
    def __init__(self, aliases: pa.Table) -> None:
        self._aliases = aliases
        self._is_common = to_numpy(aliases["signals"]) & Signals.COMMON_SOURCE.value != 0
        self._addresses = aliases["address"].filter(self._is_common).unique()
        self._refusals: list[pa.Table] = []
        self._own: list[pa.Table] = []

    def hear(self, hops: pa.Table) -> None:
        """Some of the round's results, in any thread."""
        hops = hops.select(
            ["purpose", "outcome", "code", "vantage", "target", "responder", "reply_hop_limit"]
        )
        purpose, outcome, code = map(to_numpy, hops.columns[:3])
        is_refusal = (outcome == Outcome.UNREACHABLE) & (code == PORT_UNREACHABLE)
        refusals = hops.filter(is_refusal & (purpose == Purpose.ALIAS))
        self._refusals.append(_distances(refusals, "target", "max"))
        own = hops.filter(pc.is_in(hops["responder"], self._addresses))
        self._own.append(_distances(own, "responder", "min"))

    def corroborated(self) -> pa.Table:
        """The aliases without the common sources whose refusal came from nearer than any reply of
        the address itself to that vantage."""
        own, refusals = pa.concat_tables(self._own), pa.concat_tables(self._refusals)
        met = own.join(refusals, ["address", "vantage"], join_type="inner")
        met = met.filter(pc.field("routers_max") >= pc.field("routers_min"))
        aliases = self._aliases
        stands = ~self._is_common | to_numpy(pc.is_in(aliases["address"], met["address"].unique()))
        alias = pc.if_else(stands, aliases["alias"], None)
        return aliases.set_column(aliases.schema.get_field_index("alias"), "alias", alias)


def _distances(replies: pa.Table, address: str, extreme: str) -> pa.Table:
    routers = _WAYS_BACK[to_numpy(replies["reply_hop_limit"])]
    table = pa.table(
        {"address": replies[address], "vantage": replies["vantage"], "routers": routers}
    )
    return table.group_by(["address", "vantage"], use_threads=False).aggregate(
        [("routers", extreme)]
    )
