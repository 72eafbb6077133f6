"""What was measured, one flow to a record, as RIPE Atlas or scamper JSON lines.

Stop sets leave most hops of a flow unprobed. Such a hop must never read as one that did not answer.
"""

from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import groupby
from operator import attrgetter
from typing import Any

import msgspec
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hopfleet.core import addresses
from hopfleet.maps.hops import HOPS
from hopfleet.maps.reader import Map

ROWS_AT_ONCE = 10_000  # held as Python objects

_ATLAS_FIRMWARE = 5080  # readers choose their parser by it
_ATLAS_ERRORS = {0: "N", 1: "A", 2: "h", 3: "H"}
_PORT_UNREACHABLE = 4
_SCAMPER_METHODS = {"udp": "udp-paris", "icmp": "icmp-echo-paris", "tcp": "tcp"}
_ICMP_TYPES = {"unreachable": 1, "packet_too_big": 2, "time_exceeded": 3, "reached": 129}

_encode = msgspec.json.Encoder().encode


class _Row(msgspec.Struct, gc=False):
    vantage: str
    target: str
    method: str
    flow: int
    hop_limit: int
    responder: str | None
    rtt_ms: float
    outcome: str
    code: int
    mpls_labels: list[int] | None


_FLOW = ("vantage", "target", "method", "flow")


def _flows(map_: Map) -> Iterator[list[_Row]]:
    """Each flow's results, by hop limit. A prefix's results are all in one part."""
    for part in sorted((map_.directory / HOPS).iterdir()):
        table = pq.read_table(
            part, columns=list(_Row.__struct_fields__), filters=pc.field("purpose") != "alias"
        )
        table = table.sort_by([(name, "ascending") for name in (*_FLOW, "hop_limit")])
        rows = (
            row
            for batch in table.to_batches(ROWS_AT_ONCE)
            for row in map(_Row, *(column.to_pylist() for column in batch.columns))
        )
        for _, flow in groupby(rows, attrgetter(*_FLOW)):
            yield list(flow)


def atlas(map_: Map) -> Iterator[bytes]:
    manifest = map_.manifest
    sources = [addresses.text(vantage.address) for vantage in map_.vantages]
    # Readers go by position, so an unprobed hop keeps its place, with no results.
    unprobed = [msgspec.Raw(_encode({"hop": hop, "result": []})) for hop in range(1, 256)]
    for rows in _flows(map_):
        first, source = rows[0], map_.vantage_ids[rows[0].vantage]
        hops: list[object] = list(unprobed[: rows[-1].hop_limit])
        for hop, tries in groupby(rows, attrgetter("hop_limit")):
            hops[hop - 1] = {"hop": hop, "result": list(map(_atlas_reply, tries))}
        record = {
            "type": "traceroute",
            "fw": _ATLAS_FIRMWARE,
            "msm_id": manifest.version,
            "prb_id": source + 1,
            "vantage": first.vantage,
            "timestamp": int(manifest.started),
            "endtime": int(manifest.finished),
            "af": 6,
            "proto": first.method.upper(),
            "src_addr": sources[source],
            "from": sources[source],
            "dst_addr": first.target,
            "dst_name": first.target,
            "paris_id": first.flow,
            "result": hops,
        }
        yield _encode(record) + b"\n"


def _atlas_reply(row: _Row) -> dict[str, Any]:
    if row.responder is None:
        return {"x": "*"}
    reply = {"from": row.responder, "rtt": max(row.rtt_ms, 0.001)}  # readers take 0 for no answer
    if row.outcome == "unreachable" and row.code != _PORT_UNREACHABLE:
        reply["err"] = _ATLAS_ERRORS.get(row.code, row.code)
    if row.mpls_labels:
        stack = [{"label": label} for label in row.mpls_labels]
        reply["icmpext"] = {"version": 2, "obj": [{"class": 1, "type": 1, "mpls": stack}]}
    return reply


def scamper(map_: Map) -> Iterator[bytes]:
    """Here a missing hop is a silent one, so each run of probed hops is a trace of its own."""
    sources = {vantage.name: addresses.text(vantage.address) for vantage in map_.vantages}
    started = datetime.fromtimestamp(map_.manifest.started, UTC)
    start = {"sec": int(started.timestamp()), "usec": 0, "ftime": f"{started:%Y-%m-%d %H:%M:%S}"}
    for flow in _flows(map_):
        for rows in _runs(flow):
            first = rows[0]
            reason, data = _stop_reason(rows)
            record = {
                "type": "trace",
                "version": "0.1",
                "userid": first.flow,
                "method": _SCAMPER_METHODS[first.method],
                "monitor": first.vantage,
                "src": sources[first.vantage],
                "dst": first.target,
                "stop_reason": reason,
                "stop_data": data,
                "start": start,
                "firsthop": first.hop_limit,
                "hop_count": rows[-1].hop_limit,
                "probe_count": len(rows),
                "hops": [_scamper_reply(row) for row in rows if row.responder],
            }
            yield _encode(record) + b"\n"


def _runs(rows: list[_Row]) -> Iterator[list[_Row]]:
    start = 0
    for n in range(1, len(rows)):
        if rows[n].hop_limit > rows[n - 1].hop_limit + 1:
            yield rows[start:n]
            start = n
    yield rows[start:]


def _stop_reason(rows: list[_Row]) -> tuple[str, int]:
    last = max(rows, key=lambda row: (row.hop_limit, row.responder is not None))
    if last.responder is None:
        return "HALTED", 0
    if last.outcome == "time_exceeded":
        return "GSS", 0
    if last.outcome == "packet_too_big":
        return "ICMP", _ICMP_TYPES[last.outcome]
    if last.outcome == "reached" or last.code == _PORT_UNREACHABLE:
        return "COMPLETED", 0
    return "UNREACH", last.code


def _scamper_reply(row: _Row) -> dict[str, Any]:
    reply: dict[str, Any] = {"addr": row.responder, "probe_ttl": row.hop_limit, "rtt": row.rtt_ms}
    if (row.method, row.outcome) != ("tcp", "reached"):
        reply["icmp_type"], reply["icmp_code"] = _ICMP_TYPES[row.outcome], row.code
    if row.mpls_labels:
        stack = [{"mpls_label": label} for label in row.mpls_labels]
        reply["icmpext"] = [{"ie_cn": 1, "ie_ct": 1, "ie_dl": 4 * len(stack), "mpls_labels": stack}]
    return reply
