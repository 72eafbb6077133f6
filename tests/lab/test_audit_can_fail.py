"""The whole fleet with its leases off, which only this test can arrange, fails the audit."""

from hopfleet.budget.ledger import Ledger
from tests.support.lab import tiny
from tests.support.scripted import Round


class NoLeases(Ledger):
    """Lets every probe go at once."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.claims = []

    def submit(self, claim):
        self.claims.append(claim)

    def book(self, start, until):
        claims, self.claims, self.cursor = self.claims, [], until
        return [(claim, start) for claim in claims]


def test_without_leases_the_audit_finds_overruns_and_false_silent_hops(tmp_path, monkeypatch):
    network = tiny(1, agents=12, prefixes=400, rate=10, burst=5)
    Round(network, network.job(), tmp_path / "leased", limit_s=7200).check_promises()

    monkeypatch.setattr("hopfleet.planner.shard.Ledger", NoLeases)
    score = Round(network, network.job(), tmp_path / "unleased").score
    assert {"overruns", "false silent hops"} <= set(score.failures())
    assert score.load.overruns_known > 0
