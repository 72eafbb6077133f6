from hopfleet.lab.emulator import SIZES, generate
from tests.support.census import Count


def test_every_last_hop_of_a_generated_network_is_found():
    count = Count(generate(SIZES["small"], 1))
    assert count.census.ended == len(count.ends) == len(count.network.prefixes)
    assert not count.wrong() and not count.unfinished()
