import re
from pathlib import Path

import pytest

from tests.api.test_server import fetch


@pytest.mark.parametrize("file", ["alerts.yml", "grafana.json"])
def test_the_examples_use_only_metrics_that_are_served(url, file):
    used = re.findall(r"hopfleet_\w+", (Path(__file__).parents[2] / "deploy" / file).read_text())
    served = re.findall(r"# TYPE (\w+)", fetch(url, "/metrics").body.decode())
    assert used and set(used) <= set(served)
