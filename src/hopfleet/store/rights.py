"""What others than replicas may change.

An operator only reads. A worker saves findings, but begins, publishes and prunes nothing.
"""

from typing import TypeVar, cast

from msgspec.structs import replace

from hopfleet.net import Denied, Method, Role
from hopfleet.net.wire import Reply
from hopfleet.store.marks import JOB, Marks
from hopfleet.store.protocol import SPREAD, Record

T = TypeVar("T")


def allowed(role: Role, method: Method[T, Reply], request: T) -> T:
    """As much of the request as that role may make."""
    if role is Role.COORDINATOR:
        return request
    if isinstance(request, Marks) and role is Role.OPERATOR:
        return cast(T, Marks())
    if isinstance(request, Marks):
        fences = {log: term for log, term in request.fences.items() if log.shard is not None}
        # One that finds a saved record lost on every replica sets the round aside, and a keeper
        # that keeps crashing seals it.
        sealed, lost = request.sealed, request.unbuilt
        marks = Marks(epoch=request.epoch, fences=fences, sealed=sealed, unbuilt=lost)
        return cast(T, replace(marks, meant_for=request.meant_for))
    if isinstance(request, Record):
        log = request.segment.log
        if log.shard is None and (log.kind, method.name) != (JOB, SPREAD.name):  # as any reader
            raise Denied(f"a worker may write no {log.kind}")
    return request
