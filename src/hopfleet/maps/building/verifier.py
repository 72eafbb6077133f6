"""What a map may state as fact."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, hashed, octets, run_starts, to_numpy
from hopfleet.maps.hops import flow_hashes
from hopfleet.maps.sightings import link_key
from hopfleet.topology import outages


def verified_links(links: ix.Links, proofs: Array) -> ix.Links:
    """Paths are inferred along likely links too, but only those with their own proof are links."""
    lacks_proof = (links.doubt == 0) & ~np.isin(link_key(links.near, links.far, links.gap), proofs)
    return replace(links, doubt=np.where(lacks_proof, np.uint8(ix.UNCONFIRMED), links.doubt))


def refuted_replies(hops: pa.Table) -> Array:
    """For each result, whether its probe was often sent again once an outage would have passed, and
    never drew that router's reply."""
    probe = hashed(flow_hashes(hops), to_numpy(hops["vantage"]), to_numpy(hops["hop_limit"]))
    time, order = to_numpy(hops["time"].fill_null(np.nan)), probe.argsort()
    counts = np.diff(run_starts(probe[order]), append=len(order))
    rows = order[(counts > outages.REFUTING).repeat(counts)]
    rows, counts = rows[np.lexsort((time[rows], probe[rows]))], counts[counts > outages.REFUTING]
    asked_again = time[rows[counts.cumsum() - outages.REFUTING]].repeat(counts)

    is_reply = to_numpy(hops["outcome"])[rows] == Outcome.TIME_EXCEEDED
    rows, asked_again = rows[is_reply], asked_again[is_reply]
    responder = octets(to_numpy(hops["responder"].take(rows))).view("<u4")
    reply = np.unique(hashed(probe[rows], *responder.T), return_inverse=True)[1]
    last_drawn, is_refuted = np.full(len(rows), np.nan), np.zeros(len(hops), bool)
    np.fmax.at(last_drawn, reply, time[rows])
    is_refuted[rows] = outages.has_lasted(last_drawn[reply], asked_again)
    return is_refuted
