from pathlib import Path

import networkx as nx
import pytest
import topohub

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator import SIZES, evolve
from hopfleet.lab.emulator.graphs import from_graph, from_operators, read_graph, read_graphs

ZOO = Path(topohub.__file__).parent / "data" / "topozoo"


@pytest.mark.parametrize(
    ("name", "write"), [("a.graphml", nx.write_graphml), ("a.gml", nx.write_gml)]
)
def test_a_graph_becomes_one_as_with_shortest_paths(tmp_path, name, write):
    graph = nx.MultiGraph(nx.petersen_graph())
    graph.add_edges_from([(0, 1), (2, 2), (10, 11)])  # a parallel link, a self-loop and an island
    path = tmp_path / name
    write(graph, path)
    network = from_graph(read_graph(path), SIZES["small"], 1)
    edges = network.edges[network.edges["link"] >= 0]
    assert sorted(edges[["near", "far"]].tolist()) == sorted(
        [*nx.petersen_graph().to_directed().edges, (0, 1), (1, 0)]
    )
    for hops in evolve(network).sample_paths[:200]:
        assert len(hops) == 1 + nx.shortest_path_length(graph, hops[0].router, hops[-1].router)


def test_gml_as_operators_publish_it(tmp_path):
    nodes = 'node [ id 0 label "A" Latitude 0 Longitude 0 ] '
    nodes += 'node [ id 1 label "A" Latitude 0 Longitude 90.0 ]'
    (tmp_path / "two.GML").write_text(
        f"\ufeffgraph [\r\n{nodes}" + " edge [ source 0 target 1 ]" * 2 + "]"
    )
    network = from_graph(read_graph(tmp_path / "two.GML"), SIZES["small"], 1)
    assert network.edges["delay_s"][network.edges["link"] >= 0] == pytest.approx(
        [0.05] * 4, abs=1e-3
    )


def test_an_internet_of_real_operators():
    graphs = read_graphs(ZOO)
    network = from_operators(graphs, SIZES["small"], 1)
    assert set(network.domains["routers"].tolist()) - {1, 2} <= {len(graph) for graph in graphs}
    for prefix in range(0, len(network.prefixes), 7):
        path = network.path(prefix % 12, network.target(prefix))
        assert path[-1].router == network.prefixes["router"][prefix]


@pytest.mark.parametrize("name", ["a.gml", "a.graphml", "a.json", "a.txt"])
@pytest.mark.parametrize("content", ["", "[]", "graph [ node [ id 0 ] ]", "<graphml/>", None])
def test_bad_files_are_refused_by_name(tmp_path, name, content):
    if content is not None:
        (tmp_path / name).write_text(content)
    with pytest.raises(InputError, match=name):
        read_graph(tmp_path / name)
