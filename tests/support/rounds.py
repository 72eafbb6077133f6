"""What must hold of a deployed fleet's round, whatever befell it."""

from hopfleet.lab.audit import audit
from hopfleet.lab.faults import Evidence
from hopfleet.lab.faults.promises import saved_results_are_published
from hopfleet.mapfile.manifest import read_manifest


def assert_sound(site, version, source="--state=data"):
    """The agents must have run with `--receipts=receipts`. Return the map's directory."""
    out, counters = site.directory / f"map-{version}", site.emulator.counters()
    site.run("fetch", str(version), source, f"--out={out}")
    assert not read_manifest(out).partial
    score = audit(site.network, out, counters)
    assert score.targets.accounted.share == 1
    assert score.targets.last_hops.share > 0.95
    assert score.load.overruns == score.links.false == 0
    assert_receipts_are_in(site, out)
    return out


def assert_receipts_are_in(site, out):
    files = site.directory / "targets.csv", site.directory / "receipts"
    receipts, lost = saved_results_are_published(Evidence(*files, out, None, ()))
    assert receipts and not lost
