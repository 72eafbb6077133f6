"""Reading takes neither a private key nor the right to probe."""

import json
import shutil
import ssl
import subprocess
import sys
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

from hopfleet.api import access
from hopfleet.client import Client
from hopfleet.core.errors import InputError
from hopfleet.net.authority import make_credentials
from tests.api.test_server import TRACE, fetch

DEPLOY = Path(__file__).parents[2] / "deploy"
READERS_FILES = "ca.pem", "read.token"


@pytest.fixture
def remote(serve, fleet, monkeypatch):
    monkeypatch.setattr(access, "is_loopback", lambda host: False)
    return serve(fleet)


def handed_out(credentials, directory, *names):
    directory.mkdir()
    for name in names:
        shutil.copy(credentials / name, directory)
    return directory


def test_a_reader_reads_everything_and_cannot_trace(remote, credentials, tmp_path):
    reader = handed_out(credentials, tmp_path / "reader", *READERS_FILES)
    assert not any("PRIVATE" in path.read_text() for path in reader.iterdir())
    client = Client(remote, reader)
    assert client.download(tmp_path / "map") == 2
    assert len(client.paths([("v0", "2001:db8:1::1")])) == client.drain(["spare"]).exact == 1
    with pytest.raises(InputError, match=r"api\.token"):
        client.trace("v0", "2001:db8:1::1")
    status = "-m", "hopfleet", "status", "--json", f"--api={remote}", f"--credentials={reader}"
    assert json.loads(subprocess.check_output([sys.executable, *status]))["round"]["number"] == 3


def test_a_posted_question_needs_a_token_wherever_reading_does(url):
    asked = "/v1/maps/2/paths", b'{"pairs": []}'
    assert [fetch(url, *asked).status, fetch(url, *asked, Host="other.example").status] == [
        200,
        401,
    ]


def test_nor_on_loopback(url, credentials):
    token = (credentials / "read.token").read_text()
    assert fetch(url, "/v1/traces", TRACE, Authorization=f"Bearer {token}").status == 403


def test_prometheus_scrapes_with_a_readers_files(remote, credentials):
    lines = (DEPLOY / "prometheus.yml").read_text().splitlines()
    settings = dict(line.strip().partition(": ")[::2] for line in lines)
    trust, token = (Path(settings[key]).name for key in ("ca_file", "credentials_file"))
    assert (trust, token) == READERS_FILES
    context = ssl.create_default_context(cafile=credentials / trust)
    with closing(HTTPConnection(remote.removeprefix("https://"))) as scrape:
        scrape.connect()
        scrape.sock = context.wrap_socket(scrape.sock, server_hostname=settings["server_name"])
        headers = {"Authorization": f"Bearer {(credentials / token).read_text()}"}
        scrape.request("GET", "/metrics", headers=headers)
        assert b"hopfleet_map_version" in scrape.getresponse().read()


def test_older_credentials_go_on_working_and_gain_a_readers_files(remote, credentials, tmp_path):
    kept = "api.token", "operator.pem", "coordinator.pem", "etcd.pem", "etcd-trust.pem"
    older = handed_out(credentials, tmp_path / "older", *kept)
    assert Client(remote, older).trace("v0", "2001:db8:1::1").hops
    make_credentials(older)
    for name in kept + READERS_FILES:
        assert (older / name).read_bytes() == (credentials / name).read_bytes()


def test_a_new_token_replaces_the_readers_too(tmp_path):
    make_credentials(tmp_path)
    before = (tmp_path / "read.token").read_bytes()
    (tmp_path / "api.token").unlink()
    make_credentials(tmp_path)
    assert (tmp_path / "read.token").read_bytes() != before
