"""A Port Unreachable from another address names an alias only with a second sign, since a firewall
in front of the address sends the same."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.findings import Purpose, Signals
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.maps.arrays import to_numpy
from hopfleet.topology.rules import way_back

_WAYS_BACK = np.array([way_back(left) for left in range(256)], np.uint8)


def corroborate(aliases: pa.Table, hops: pa.Table) -> pa.Table:
    """Without the common sources whose refusal came from nearer than any reply of the
    address itself to that vantage."""
    is_common = to_numpy(aliases["signals"]) & Signals.COMMON_SOURCE.value != 0
    hops = hops.select(
        ["purpose", "outcome", "code", "vantage", "target", "responder", "reply_hop_limit"]
    )
    is_refusal = (pc.field("outcome") == Outcome.UNREACHABLE.value) & (
        pc.field("code") == PORT_UNREACHABLE
    )
    refusals = hops.filter(is_refusal & (pc.field("purpose") == Purpose.ALIAS.value))
    own = hops.filter(pc.is_in(hops["responder"], aliases["address"].filter(is_common).unique()))
    met = _distances(refusals, "target", "max").join(
        _distances(own, "responder", "min"), ["address", "vantage"], join_type="inner"
    )
    met = met.filter(pc.field("routers_max") >= pc.field("routers_min"))
    stands = ~is_common | to_numpy(pc.is_in(aliases["address"], met["address"].unique()))
    alias = pc.if_else(stands, aliases["alias"], None)
    return aliases.set_column(aliases.schema.get_field_index("alias"), "alias", alias)


def _distances(replies: pa.Table, address: str, extreme: str) -> pa.Table:
    routers = _WAYS_BACK[to_numpy(replies["reply_hop_limit"])]
    table = pa.table(
        {"address": replies[address], "vantage": replies["vantage"], "routers": routers}
    )
    return table.group_by(["address", "vantage"]).aggregate([("routers", extreme)])
