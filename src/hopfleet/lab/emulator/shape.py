"""The parameters of a generated network. The defaults describe the `meridian` size."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from hopfleet.core.errors import InputError

Share = Annotated[float, Meta(ge=0, le=1)]
Seconds = Annotated[float, Meta(ge=0, le=1)]

REAL_ORIGINS = 32_500  # ASes that announced IPv6 prefixes in January 2024


class Shape(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    agents: Annotated[int, Meta(ge=1, le=10_000)] = 600
    prefixes: Annotated[int, Meta(ge=1, le=20_000_000)] = 2_000_000
    routers: Annotated[int, Meta(ge=10, le=1_000_000)] = 80_000

    # Routing
    tier1s: Annotated[int, Meta(ge=1, le=100)] = 10
    transits: Annotated[int, Meta(ge=1, le=5_000)] = 800
    origins: Annotated[int, Meta(ge=1, le=50_000)] = 12_000
    core_routers: Annotated[int, Meta(ge=1, le=10_000)] = 300  # those of the tier-1 ASes
    core_skew: Annotated[float, Meta(ge=0, le=2)] = 0.6  # Zipf's exponent for who is favoured
    hubs: Share = 0.25  # of the core, at least, has 40 or more interfaces
    mean_hops: Annotated[float, Meta(ge=1, le=40)] = 15.0  # that the vantages are placed for
    transit_routers: Share = 0.35  # of the routers outside the core
    resellers: Share = 0.35  # transit ASes that buy from other transit ASes
    exchanges: Annotated[int, Meta(ge=0, le=60)] = 24
    peerings: Annotated[float, Meta(ge=0, le=50)] = 2.0  # that a transit AS opens, of each kind
    core_customers: Share = 0.2  # of the origins' providers are tier-1 ASes
    multihomed: Share = 0.55
    # Among equally good routes an AS prefers by a hash of the destination, or takes the nearer
    # exit. The rest rank their neighbours once for all destinations.
    hashed_ties: Share = 0.35
    nearest_ties: Share = 0.2

    # Inside an AS
    pop_routers: Annotated[int, Meta(ge=2, le=100)] = 6  # in a point of presence, on average
    meshing: Share = 0.7  # the chance of each link that is not needed for connectivity
    parallel_links: Share = 0.12
    core_parallel_links: Share = 0.6
    widest_diamond: Annotated[int, Meta(ge=2, le=16)] = 16

    # Prefixes
    zipf: Annotated[float, Meta(ge=0, le=2)] = 0.9
    largest_last_hop: Share = 0.01
    adjacent_prefixes: Share = 0.5  # origins that number a last hop's prefixes side by side
    engineered_origins: Share = 0.4  # of the multi-homed ones
    engineered_prefixes: Share = 0.25  # of such an origin's
    routing_classes: Annotated[int, Meta(ge=1, le=10)] = 1  # splits each announcement so often
    single_prefix_origins: Share = 0.0  # the smallest ones
    nested: Share = 0.0  # prefixes that lie inside another

    # Load balancing, as shares of routers. The others balance per flow.
    per_destination: Share = 0.25
    per_packet: Share = 0.002

    # Targets. The others stay dark.
    answering: Share = 0.10
    unreachable: Share = 0.15
    late_unreachable: Share = 0.3  # of the unreachable ones
    slow_discovery: Share = 0.0  # of the late ones take 18 s, and not 3
    looping: Share = 0.03
    dark_origins: Share = 0.0  # in which all targets are dark. They count toward the shares above
    looping_origins: Share = 0.0

    # Routers. The others answer from the ingress interface.
    rate: Annotated[float, Meta(ge=1, le=1e9)] = 100.0
    burst: Annotated[int, Meta(ge=1, le=10**9)] = 10
    silent: Share = 0.03
    silent_hot_spots: bool = False  # the hottest core router and the largest last hop
    from_loopback: Share = 0.05
    from_egress_to_destination: Share = 0.025
    from_egress_to_source: Share = 0.025

    # Alias signals, drawn independently
    shared_fragment_counter: Share = 1 / 3
    common_source: Share = 0.2

    longest_delay_s: Seconds = 0.15
    jitter_s: Seconds = 0.005  # the most that is added, each way
    inventory: Share = 0.5  # of the core

    # Between rounds
    changed_routes: Share = 0.03
    changed_links: Share = 0.005

    # Off by default
    loss: Share = 0.0  # half of it before the router, half after
    lossy_links: Share = 0.0  # of the links
    link_loss: Share = 0.25  # on such a link, of the probes and again of their replies
    link_failures: Annotated[int, Meta(ge=0, le=100)] = 0
    failure_interval_s: Annotated[float, Meta(gt=0)] = 20.0  # counted from the first probe
    churn_routes: Annotated[float, Meta(ge=0, le=100)] = 0.0  # of the classes, move in an hour
    churn_links: Annotated[float, Meta(ge=0, le=100)] = 0.0  # of the links, fail or return in one
    transients: Share = 0.2  # of those changes pass through a loop, no route or a black hole
    transient_s: Annotated[float, Meta(ge=0, le=3600)] = 30.0  # at most
    tight_budgets: Share = 0.0  # routers with a tenth of the rate and half the burst
    tight_listed: bool = False  # the inventory also lists those, with their budgets
    drained: Share = 0.0  # routers that also answer other people
    drain: Share = 0.3  # of such a router's rate
    mpls: Share = 0.0  # ASes whose inner routers quote a label stack
    odd_replies: Share = 0.0  # routers with each of the quirks
    odd_sources: Share = 0.0  # routers that answer as the target; targets that answer as another
    refusing_unused: Share = 0.0  # routers that refuse all addresses of a prefix but its target
    blackout_at_s: Annotated[float, Meta(ge=0)] = 10.0  # counted from the first probe
    blackout_s: Annotated[float, Meta(ge=0)] = 0.0  # in which every packet is lost
    # Limits that no inventory lists, as shares of the routers outside the core
    unlisted_tight: Share = 0.0  # a tenth of the rate and half the burst
    unlisted_per_source: Share = 0.0  # 1 a second for each source, burst 6, as on older Linux
    unlisted_unreachables: Share = 0.0  # 1 Unreachable a second
    unlisted_slow: Share = 0.0  # 1 a second in all
    windowed: Share = 0.0  # of the unlisted tight ones count in windows of 10 s
    last_hops_per_source: Share = 0.0  # at least so many of the last hops limit each source
    # A last hop of over 300 prefixes has a tenth of the rate at least, one of over 3,000 all of it.
    provisioned: bool = False
    vantages_down: Share = 0.0  # at any time
    down_s: Annotated[float, Meta(gt=0)] = 300.0  # for which each is down
    faulty_vantages: Share = 0.0  # lack routes, police ICMPv6 or flap; at least one
    wild_gates: bool = False  # the audit judges unlisted tight routers by their share of drops

    @property
    def has_churn(self) -> bool:
        return bool(self.churn_routes or self.churn_links)

    def rough(self) -> "Shape":
        """The same size with every trouble turned on."""
        return replace(
            self,
            loss=0.01,
            link_failures=3,
            tight_budgets=0.05,
            drained=0.05,
            mpls=0.3,
            odd_replies=0.004,
            odd_sources=0.004,
        )

    def field(self) -> "Shape":
        """The same size with limits, loss and replies as on the public internet."""
        return replace(
            self,
            unlisted_tight=0.1,
            unlisted_per_source=0.02,
            unlisted_unreachables=0.2,
            loss=0.01,
            odd_replies=0.004,
            odd_sources=0.004,
        )

    def internet(self) -> "Shape":
        """The same size with tight routers, loss, change and faulty vantages all at once."""
        has_whole_table = self.prefixes >= Shape().prefixes
        return replace(
            self,
            origins=max(self.origins, REAL_ORIGINS * has_whole_table),
            routing_classes=2,
            single_prefix_origins=1 / 3,
            nested=1 / 3,
            answering=0.05,
            slow_discovery=0.09,
            dark_origins=1 / 3,
            looping_origins=0.01,
            silent=0.08,
            shared_fragment_counter=0.15,
            common_source=0.1,
            loss=0.01,
            churn_routes=0.01,
            churn_links=0.001,
            drained=0.05,
            mpls=0.1,
            odd_replies=0.001,
            odd_sources=0.001,
            unlisted_tight=0.27,
            unlisted_per_source=0.04,
            unlisted_unreachables=0.1,
            unlisted_slow=0.04,
            windowed=1 / 3,
            last_hops_per_source=0.2,
            provisioned=True,
            vantages_down=0.03,
            faulty_vantages=0.02,
            wild_gates=True,
        )

    def changed(self, settings: Iterable[str]) -> "Shape":
        """Apply settings such as `core_routers=20`."""
        values = msgspec.structs.asdict(self)
        for setting in settings:
            name, _, value = setting.partition("=")
            values[name.strip().replace("-", "_")] = value.strip()
        try:
            return msgspec.convert(values, Shape, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"bad network parameter: {error}") from None


SIZES = {
    "small": Shape(
        agents=12,
        prefixes=3_000,
        routers=500,
        tier1s=3,
        transits=12,
        origins=40,
        core_routers=18,
        transit_routers=0.45,
        resellers=0.6,
        core_customers=0.1,
        exchanges=2,
        peerings=0.5,
        pop_routers=4,
    ),
    "medium": Shape(
        agents=60,
        prefixes=100_000,
        routers=8_000,
        tier1s=6,
        transits=100,
        origins=1_100,
        core_routers=60,
        resellers=0.45,
        core_customers=0.15,
        exchanges=8,
        peerings=1.0,
    ),
    "meridian": Shape(),
    "continent": Shape(
        agents=1_000, prefixes=20_000_000, routers=120_000, origins=20_000, largest_last_hop=0.002
    ),
}
