"""Networks from real operators' graphs, in GraphML, GML or node-link JSON (as `topohub` ships)."""

import dataclasses
import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

import networkx as nx
from msgspec.structs import replace

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.generator import finish, generate
from hopfleet.lab.emulator.interiors import build_interior
from hopfleet.lab.emulator.internet import MAX_DOMAIN_ROUTERS
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import Tier
from hopfleet.lab.emulator.wiring import Domain, Place, Wiring

SUFFIXES = (".graphml", ".gml", ".json")
SIMILAR_GRAPHS = 5  # an AS gets one of so many that are nearest to its planned size


def read_graph(path: Path) -> nx.MultiGraph:
    """The file's largest connected part, undirected and without self-loops."""
    try:
        match path.suffix.lower():
            case ".graphml":
                graph = nx.read_graphml(path)
            case ".gml":
                # Published GML often repeats labels, and has parallel links without saying so.
                text = path.read_text("utf-8-sig").replace("graph [", "graph [ multigraph 1", 1)
                graph = nx.parse_gml(text, label="id")
            case ".json":
                graph = nx.node_link_graph(json.loads(path.read_bytes()), edges="edges")
            case _:
                raise ValueError(f"its name ends in none of {', '.join(SUFFIXES)}")
        graph = nx.MultiGraph(graph.to_undirected())
    except (
        OSError,
        ValueError,
        KeyError,
        AttributeError,
        ParseError,
        nx.NetworkXException,
    ) as error:
        raise InputError(f"{path} cannot be read as a graph: {error}") from None
    graph.remove_edges_from(list(nx.selfloop_edges(graph)))
    largest: set[Any] = max(nx.connected_components(graph), key=len, default=set())
    graph.remove_nodes_from([node for node in graph if node not in largest])
    if not 2 <= len(graph) <= MAX_DOMAIN_ROUTERS:
        raise InputError(f"{path} has {len(graph)} connected nodes, not 2 to {MAX_DOMAIN_ROUTERS}")
    return graph


def read_graphs(directory: Path) -> list[nx.MultiGraph]:
    paths = sorted(path for path in directory.rglob("*") if path.suffix.lower() in SUFFIXES)
    if not paths:
        raise InputError(f"{directory} holds no {', '.join(SUFFIXES)} file")
    return [read_graph(path) for path in paths]


def from_graph(graph: nx.MultiGraph, shape: Shape, seed: int) -> Network:
    """One AS with exactly the graph's routers and links. Vantages and prefixes hang on any."""
    shape = replace(shape, parallel_links=0, core_parallel_links=0)
    wiring = Wiring(shape, seed)
    wiring.spare_links = 0
    domain = wiring.add_domain(Tier.CORE, region=0)
    domain.weight = 1
    _copy(wiring, domain, graph, [_place(node) for node in graph.nodes.values()])
    spots = wiring.rng.sample(domain.routers, len(domain.routers))
    wiring.vantages = [spots[n % len(spots)] for n in range(shape.agents)]
    return dataclasses.replace(finish(wiring), real_graphs=True)


def from_operators(graphs: Sequence[nx.MultiGraph], shape: Shape, seed: int) -> Network:
    """A generated internet whose ASes are real graphs, wherever one has about the right size."""

    def interior(wiring: Wiring, domain: Domain, size: int, cities: Sequence[Place]) -> None:
        similar = [graph for graph in graphs if size / 2 <= len(graph) <= size * 1.5]
        if not similar:
            return build_interior(wiring, domain, size, cities)
        graph = wiring.rng.choice(
            sorted(similar, key=lambda g: abs(len(g) - size))[:SIMILAR_GRAPHS]
        )
        _copy(wiring, domain, graph, [wiring.favourite(cities, 0.8) for _ in graph])

    return dataclasses.replace(generate(shape, seed, interior), real_graphs=True)


def _copy(wiring: Wiring, domain: Domain, graph: nx.MultiGraph, places: list[Place]) -> None:
    routers = {node: wiring.add_router(place) for node, place in zip(graph, places, strict=True)}
    tree = set(nx.minimum_spanning_edges(graph, weight=None, data=False))
    for a, b, key in graph.edges(keys=True):
        wiring.join(routers[a], routers[b], redundant=(a, b, key) not in tree)
    by_degree = [routers[node] for node in sorted(graph, key=graph.degree, reverse=True)]
    domain.backbone = by_degree[: math.ceil(len(by_degree) / 3)]
    domain.access = by_degree[::-1]


def _place(node: dict[str, Any]) -> Place:
    """A node without usable coordinates lies at the origin."""
    named = {name.lower(): value for name, value in node.items()}
    position = named.get("pos") or (named.get("longitude"), named.get("latitude"))
    match position:
        case [float(longitude) | int(longitude), float(latitude) | int(latitude)]:
            return Place(latitude, longitude, 0)
    return Place(0, 0, 0)
