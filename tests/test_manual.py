"""The manual's links lead somewhere, and its walks print what it shows."""

import os
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import duckdb
import pytest
import typer

from hopfleet.cli import app
from hopfleet.lab.emulator import Network
from hopfleet.lab.simulator import simulate
from hopfleet.net import free_addresses
from tests.support.manual import DOCS, blocks

ROOT = DOCS.parent
PAGES = sorted(DOCS.rglob("*.md"))
FIRST_MAP = "first-steps/first-map.md"
PATIENCE_S = 400


def links(page):
    for target, anchor in re.findall(r"\]\((?!http)([\w./-]*)#?([\w-]*)\)", page.read_text()):
        yield (page.parent / target).resolve() if target else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings}


def test_every_link_leads_somewhere():
    assert not [
        f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
        for page in (*ROOT.glob("*.md"), *PAGES, *(ROOT / "journal").rglob("*.md"))
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]


def test_the_index_lists_every_page():
    index = DOCS / "README.md"
    assert {target for target, _ in links(index)} == set(PAGES) - {index}


def test_every_option_that_it_names_exists():
    def options(command):
        own = {name for each in command.params for name in each.opts + each.secondary_opts}
        return own.union(*map(options, getattr(command, "commands", {}).values()))

    text = "".join(page.read_text() for page in PAGES)
    text = re.sub(r"(bench[./]|docker|systemctl|useradd|unshare|--network host)[^`\n]*", "", text)
    named = set(re.findall(r"(?<![\w-])--[a-z][a-z-]*", text))
    assert named - options(typer.main.get_command(app)) == {"--help"}


def shows(printed, shown):
    """A page may leave lines out, and has "…" for what varies."""
    lines = (" ".join(line.split()) for line in printed.splitlines())
    patterns = (re.escape(" ".join(line.split())).replace("…", ".*") for line in shown.splitlines())
    return all(any(re.fullmatch(pattern, line) for line in lines) for pattern in patterns)


def follow(*pages):
    """Type the pages' commands. One that ends in "&" runs on once it has printed its lines."""
    (api,) = free_addresses(1)
    text = "".join(block for page in pages for block in blocks(page, "console"))
    _, *steps = re.split(
        r"^\$ ", text.replace("\\\n", "").replace("127.0.0.1:8080", api), flags=re.M
    )
    assert steps
    with ExitStack() as stack:
        for number, step in enumerate(steps):
            command, _, shown = step.partition("\n")
            log = Path(f"{number}.log")
            line = "exec " + command.removesuffix("&")
            process = subprocess.Popen(line, shell=True, stdout=stack.enter_context(log.open("w")))
            stack.enter_context(process)
            stack.callback(process.send_signal, signal.SIGTERM)
            if not command.endswith("&"):
                assert process.wait(PATIENCE_S) == 0, command
            deadline = time.monotonic() + PATIENCE_S
            while not shows(printed := log.read_text(), shown):
                assert process.poll() is None and time.monotonic() < deadline, f"{step}\n{printed}"
                time.sleep(0.2)


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    exec(*blocks(FIRST_MAP, "python"), {})
    return Network.load(Path("net"))


def test_the_walks_on_a_saved_map(network):
    assert simulate(network, network.job(), Path("map")).score.paths.branch_recall.share == 1
    follow("tasks/drain.md", "tasks/sql.md")
    pair = {"vantage": "v000", "prefix": "3fff:4::/48"}
    with duckdb.connect() as database:
        slowest, hops, _, interfaces, ases = (
            database.execute(query, pair if "$" in query else None).fetchall()
            for query in blocks("tasks/sql.md", "sql")
        )
        assert database.execute("SELECT count(*) FROM pair_paths").fetchone() == (48,)
    assert len(slowest) == 8 and slowest[0][2] > 0
    assert len(hops) == 3
    assert interfaces[0][1:] == ("core-1", 48)
    assert [pairs for _, pairs in ases] == [48, 12, 12, 12]  # the first also has the backbone


@pytest.mark.longest
def test_the_walks_on_a_running_fleet(network):
    follow(FIRST_MAP, "tasks/incident.md")
    printed = "".join(log.read_text() for log in Path().glob("*.log"))
    assert re.search(r"^Of 3:( \d (as mapped|on another branch)[,.])+$", printed, re.M)


@pytest.mark.longest
def test_the_walks_of_an_engineer_on_call(network):
    follow(FIRST_MAP, "tasks/maintenance.md", "tasks/loss.md")
