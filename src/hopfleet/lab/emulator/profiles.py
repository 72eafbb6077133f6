"""The panel: kinds of network on which a change to the planner or the budget is judged."""

from collections.abc import Iterable
from dataclasses import dataclass
from importlib.util import find_spec
from pathlib import Path

from msgspec.structs import replace

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator import graphs
from hopfleet.lab.emulator.generator import generate
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.shape import Shape

OPERATOR_GRAPHS = "data/caida/2024-08"  # in the topohub package


@dataclass(frozen=True)
class Profile:
    shape: Shape
    real_graphs: bool = False
    asn: bool = True  # the fleet is told each prefix's origin

    @classmethod
    def named(cls, name: str, shape: Shape, settings: Iterable[str] = ()) -> "Profile":
        """The profile at the size of `shape`, and then changed by settings such as `loss=0`."""
        match name:
            case "plain":
                pass
            case "crowded":
                shape = replace(shape, agents=min(5 * shape.agents, 1_000))
            case "operators":
                core = min(shape.routers * 15 // 100, 1_200)
                shape = replace(shape, tier1s=min(shape.tier1s, 5), core_routers=core, hubs=0)
            case "narrow":
                shape = replace(shape, core_routers=min(shape.core_routers // 2, 12), inventory=0)
            case "field":
                shape = shape.field()
            case "churn":
                shape = replace(shape, churn_routes=0.02, churn_links=0.002)
            case "internet":
                shape = shape.internet()
            case "rough":
                shape = shape.rough()
            case _:
                raise InputError(f"there is no profile {name!r}")
        return cls(shape.changed(settings), real_graphs=name == "operators", asn=name != "crowded")

    def network(self, seed: int) -> Network:
        if self.real_graphs:
            network = graphs.from_operators(
                graphs.read_graphs(_operator_graphs()), self.shape, seed
            )
        else:
            network = generate(self.shape, seed)
        network.routes["asn"] *= self.asn
        return network


def _operator_graphs() -> Path:
    if not (package := find_spec("topohub")) or not package.origin:
        raise InputError("real operators' graphs come from `pip install topohub`")
    return Path(package.origin).parent / OPERATOR_GRAPHS
