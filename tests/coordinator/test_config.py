from pathlib import Path

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.core.errors import InputError

EXAMPLE = Path(__file__).parents[2] / "deploy" / "fleet.toml"


def test_the_example_is_valid_as_an_editor_saves_it(tmp_path):
    path = tmp_path / "fleet.toml"
    path.write_text(EXAMPLE.read_text(), "utf-8-sig", newline="\r\n")
    config = read_config(path)
    assert config.job.targets == tmp_path / "targets.csv"
    assert config.data == Path("/var/lib/hopfleet")
    assert config.every_s == 6 * 3600
    replica = config.replica("b")
    assert replica.member.peer == "b.hopfleet.example:7402"
    assert config.role_address("b", 2) == "b.hopfleet.example:7406"


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("share = 0.5", "share = 50", "job.share"),
        ("share = 0.5", "shares = 0.5", "unknown field `shares`"),
        ("rate = 100", "rate = ", "line 15"),
        ('targets = "targets.csv"', "targets = 7", "job.targets"),
        ('name = "b"', 'name = "a"', "same name"),
        ('name = "b"', 'name = "../b"', "name"),
        ('host = "b.', 'host = "a.', "same address"),
        ("[job]", '[[replica]]\nname = "d"\nhost = "d"\n[job]', "odd number"),
    ],
)
def test_a_mistake_names_the_file_and_the_cause(tmp_path, old, new, cause):
    path = tmp_path / "fleet.toml"
    path.write_text(EXAMPLE.read_text().replace(old, new))
    with pytest.raises(InputError, match=f"fleet.toml: .*{cause}"):
        read_config(path)


def test_the_operators_as_reaches_the_job_and_its_own_routes(tmp_path):
    route = "TABLE_DUMP2|1|B|::1|0|2001:db8::/32||IGP|::1|0|0||NAG||\n"
    (tmp_path / "targets.csv").write_text(route)
    (tmp_path / "vantages.csv").write_text("name,address\nv,2001:db8::1\n")
    for name in "routers.csv", "blocklist.txt":
        (tmp_path / name).write_text("router,address\n" * (name == "routers.csv"))
    (path := tmp_path / "fleet.toml").write_text(EXAMPLE.read_text().replace("# own_", "own_"))
    job = read_config(path).job.load()
    assert (job.settings.own_asn, job.targets.asn.tolist()) == (64500, [64500])
