"""Silent routers that many of a tree's paths pass."""

from hopfleet.core.job import Settings
from hopfleet.lab.emulator import SIZES, generate
from tests.support.scripted import Round


def test_a_silence_stands_although_a_shorter_way_past_it_is_found_late(tmp_path):
    """Three vantages reach one loopback across a silence. It has a direct link too, which only
    the last trees show."""
    sizes = "agents=4 prefixes=100 routers=100 core_routers=9 transits=4 origins=10"
    network = generate(SIZES["small"].changed(sizes.split()), 404)
    job = network.job(settings=Settings(shards=3, seed=404))
    result = Round(network, job, tmp_path, seed=404).check_promises()
    assert result.score.paths.accuracy.share > 0.95
