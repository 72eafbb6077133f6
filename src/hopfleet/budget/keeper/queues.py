"""What probes wait for."""

from hopfleet.budget._calendar import Account, Stream
from hopfleet.budget.calendar import AliasGate, HopLimit
from hopfleet.budget.routers import Family, Router, Vicinity

_STREAMS = "like", "guess", "origin", "place", "step", "fleet"  # by level
_KINDS = {Family: "family", Vicinity: "vicinity", HopLimit: "hop_limit", AliasGate: "alias_gate"}


def kind_of(account: Account | Stream) -> str:
    if isinstance(account, Stream):
        return f"{_STREAMS[account.level]}_stream"
    if not isinstance(account, Router):
        return _KINDS.get(type(account), "limit")
    if account.is_shadow:
        return "trial" if account.is_trial else "shadow"
    if account.is_block:
        return "newcomers"
    if account.slot_s > account.pace.slot_s:
        return "limit"
    return "slow_start" if account.allowance_s > account.slot_s else "router"
