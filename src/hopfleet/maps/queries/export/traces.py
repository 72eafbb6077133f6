"""What was measured, one flow to a record, as RIPE Atlas or scamper JSON lines.

Stop sets leave most hops of a flow unprobed. Such a hop must never read as one that did not answer.

Each result gets its piece of the text. The first and last of a record also open and close it.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from itertools import chain, islice, pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hopfleet.core import addresses
from hopfleet.core.arrays import Array, run_starts, to_numpy
from hopfleet.core.probes import PORT_UNREACHABLE, Method
from hopfleet.core.pruning import HOPS
from hopfleet.maps.queries.pieces import (
    contents,
    each,
    join,
    members,
    numbered,
    opening,
    quoted,
    spaced,
    where,
)
from hopfleet.maps.reader import Map
from hopfleet.packets import probes

PARTS_AT_ONCE = 4  # each in a thread, and with a few hundred MB
FLOWS_AT_ONCE = 50_000  # about 35 MB of text

_FLOW = ("vantage", "target", "method", "flow")
_RESULT = ("hop_limit", "responder", "rtt_ms", "outcome", "code", "mpls_labels", "time")

_ATLAS_FIRMWARE = 5080  # readers choose their parser by it
_ATLAS_ERRORS = {0: "N", 1: "A", 2: "h", 3: "H"}
_ATLAS_LEAST_MS = 0.001  # readers take 0 for no answer
_SCAMPER_METHODS = {"udp": "udp-paris", "icmp": "icmp-echo-paris", "tcp": "tcp"}
_ICMP_TYPES = {"unreachable": 1, "packet_too_big": 2, "time_exceeded": 3, "reached": 129}


def atlas(map_: Map) -> Iterator[memoryview]:
    return _in_parts(map_, _atlas_records)


def _atlas_records(map_: Map, rows: pa.RecordBatch, opens: Array) -> memoryview:
    hop = to_numpy(rows["hop_limit"])
    target = quoted(rows["target"])
    head = each(partial(_atlas_head, map_), rows["vantage"], rows["method"])
    began, ended = (times.astype(np.int64) for times in _spans(map_, rows, opens))
    start = head, ',"dst_addr":', target, ',"dst_name":', target, ',"paris_id":', rows["flow"]
    rtt_ms = pc.max_element_wise(rows["rtt_ms"], _ATLAS_LEAST_MS)
    remarks = each(_atlas_remarks, rows["outcome"], rows["code"], rows["mpls_labels"])
    reply = '{"from":', quoted(rows["responder"]), ',"rtt":', rtt_ms, remarks, "}"
    return contents(
        where(opens, *start, ',"timestamp":', began, ',"endtime":', ended, ',"result":['),
        each(_atlas_step, np.where(opens, 0, np.roll(hop, 1)), hop),
        pc.fill_null(join(*reply), '{"x":"*"}'),
        where(np.roll(opens, -1), "]}]}\n"),
    )


def _atlas_head(map_: Map, vantage: str, method: str) -> str:
    manifest, number = map_.manifest, map_.vantage_ids[vantage]
    source = addresses.text(map_.vantages[number].address)
    head = {
        "type": "traceroute",
        "fw": _ATLAS_FIRMWARE,
        "msm_id": manifest.version,
        "msm_name": "Traceroute",
        "prb_id": number + 1,
        "vantage": vantage,
        "size": probes.payload_bytes(Method[method.upper()]),
        "af": 6,
        "proto": method.upper(),
        "src_addr": source,
        "from": source,
    }
    return opening(head)


def _atlas_step(before: int, hop: int) -> str:
    """Readers go by position, so an unprobed hop keeps its place, with no results."""
    if hop == before:
        return ","
    hops = (f'{{"hop":{n},"result":[' for n in range(before + 1, hop + 1))
    return "]}," * (before > 0) + "]},".join(hops)


def _atlas_remarks(outcome: str, code: int, labels: str) -> str:
    remarks: dict[str, object] = {}
    if outcome == "unreachable" and code != PORT_UNREACHABLE:
        remarks["err"] = _ATLAS_ERRORS.get(code, code)
    if outcome == "packet_too_big":
        remarks["err"] = "F"  # as traceroute writes it; Atlas has only `mtu`, which a map lacks
    # Readers require the fields that a map does not keep: `exp`, `ttl` and `rfc4884`.
    if stack := [{"label": int(label), "exp": 0, "s": 0, "ttl": 0} for label in labels.split()]:
        stack[-1]["s"] = 1
        objects = [{"class": 1, "type": 1, "mpls": stack}]
        remarks["icmpext"] = {"version": 2, "rfc4884": 0, "obj": objects}
    return members(remarks)


def scamper(map_: Map) -> Iterator[memoryview]:
    """Here a missing hop is a silent one, so each run of probed hops is a trace of its own."""
    return _in_parts(map_, _scamper_records)


def _scamper_records(map_: Map, rows: pa.RecordBatch, opens_flow: Array) -> memoryview:
    hop, answered = to_numpy(rows["hop_limit"]), to_numpy(rows["responder"].is_valid())
    opens = opens_flow | (hop > np.roll(hop, 1) + 1)
    first = np.flatnonzero(opens)[opens.cumsum() - 1]  # of each row's trace
    replies_before = answered.cumsum() - answered
    head = each(partial(_scamper_head, map_), rows["vantage"], rows["method"])
    seconds, micros = np.divmod((_spans(map_, rows, opens)[0] * 1e6).astype(np.int64), 10**6)
    start = (
        head,
        each(_scamper_start, seconds),
        micros,
        '},"dst":',
        quoted(rows["target"]),
        ',"userid":',
        rows["flow"],
    )
    kind = rows["method"], rows["outcome"], rows["code"], rows["mpls_labels"]
    reply = '{"addr":', quoted(rows["responder"]), ',"probe_ttl":', rows["hop_limit"]
    probes = pa.array(np.arange(len(hop)) - first + 1)
    end = '],"hop_count":', rows["hop_limit"], ',"probe_count":', probes
    return contents(
        where(opens, *start, ',"firsthop":', rows["hop_limit"], ',"hops":['),
        where(answered & (replies_before > replies_before[first]), ","),
        where(answered, *reply, ',"rtt":', rows["rtt_ms"], each(_scamper_remarks, *kind), "}"),
        where(np.roll(opens, -1), *end, each(_stop, rows["outcome"], rows["code"]), "}\n"),
    )


def _scamper_head(map_: Map, vantage: str, method: str) -> str:
    head = {
        "type": "trace",
        "version": "0.1",
        "method": _SCAMPER_METHODS[method],
        "monitor": vantage,
        "src": addresses.text(map_.vantages[map_.vantage_ids[vantage]].address),
    }
    return opening(head)


def _scamper_start(seconds: int) -> str:
    text = f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M:%S}"
    return f',"start":{opening({"sec": seconds, "ftime": text})},"usec":'


def _scamper_remarks(method: str, outcome: str, code: int, labels: str) -> str:
    remarks: dict[str, object] = {}
    if outcome in _ICMP_TYPES and (method, outcome) != ("tcp", "reached"):
        sent = "unreachable" if (method, outcome) == ("udp", "reached") else outcome
        remarks |= {"icmp_type": _ICMP_TYPES[sent], "icmp_code": code}
    if stack := [{"mpls_label": int(label)} for label in labels.split()]:
        extension = {"ie_cn": 1, "ie_ct": 1, "ie_dl": 4 * len(stack), "mpls_labels": stack}
        remarks["icmpext"] = [extension]
    return members(remarks)


def _stop(outcome: str, code: int) -> str:
    """Why a trace ended, from its last result."""
    reason, data = {
        "unanswered": ("HALTED", 0),
        "time_exceeded": ("GSS", 0),
        "packet_too_big": ("ICMP", _ICMP_TYPES["packet_too_big"]),
        "reached": ("COMPLETED", 0),
        "unreachable": ("COMPLETED", 0) if code == PORT_UNREACHABLE else ("UNREACH", code),
    }[outcome]
    return members({"stop_reason": reason, "stop_data": data})


def _spans(map_: Map, rows: pa.RecordBatch, opens: Array) -> tuple[Array, Array]:
    """When each row's record began and ended. An older map has only the round's times."""
    sent = rows["time"].to_numpy(zero_copy_only=False)
    answered = sent + to_numpy(rows["rtt_ms"].fill_null(0)) / 1000
    starts, record = np.flatnonzero(opens), opens.cumsum() - 1
    began = np.nan_to_num(np.minimum.reduceat(sent, starts), nan=int(map_.manifest.started))
    ended = np.nan_to_num(np.maximum.reduceat(answered, starts), nan=map_.manifest.finished)
    return began[record], ended[record]


def _in_parts(
    map_: Map, records: Callable[[Map, pa.RecordBatch, Array], memoryview]
) -> Iterator[memoryview]:
    """A prefix's results are all in one part, and so are a flow's."""

    def text(part: pa.BufferReader) -> list[memoryview]:
        return [records(map_, rows, opens) for rows, opens in _flows(part)]

    parts = map_.parts(HOPS)
    with ThreadPoolExecutor(PARTS_AT_ONCE) as pool:
        while some := list(islice(parts, PARTS_AT_ONCE)):
            yield from chain.from_iterable(pool.map(text, some))


def _flows(part: pa.BufferReader) -> Iterator[tuple[pa.RecordBatch, Array]]:
    """Results by flow and hop limit, silence first, and which of them open a flow."""
    schema = pa.unify_schemas([pq.read_schema(part), pa.schema({"time": pa.float64()})])
    traced = pc.field("purpose") != "alias"
    table = pq.read_table(part, columns=[*_FLOW, *_RESULT], schema=schema, filters=traced)
    columns = {name: table[name].combine_chunks() for name in table.column_names}
    columns["mpls_labels"] = spaced(columns["mpls_labels"]).fill_null("")
    rows = pa.record_batch(columns)
    flow = numbered(*(rows[name] for name in _FLOW))
    answered = to_numpy(rows["responder"].is_valid())
    order = np.lexsort((answered, to_numpy(rows["hop_limit"]), flow))
    cuts = run_starts(flow[order])[::FLOWS_AT_ONCE].tolist()
    for start, stop in pairwise([*cuts, len(order)]):
        some = order[start:stop]
        yield rows.take(some), np.diff(flow[some], prepend=-1) != 0
