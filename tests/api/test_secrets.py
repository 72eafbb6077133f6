"""What a server hands out, and where a client sends its token."""

import json
import shutil
import socket
import ssl
import zlib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client, Unavailable
from hopfleet.core.errors import InputError
from hopfleet.net.authority import make_credentials
from hopfleet.net.identity import agent_file, coordinator_file
from hopfleet.net.network import tls_context
from hopfleet.net.tokens import Scope, token_file
from tests.api.test_server import fetch
from tests.support.released import unpack


def files_in(root):
    return {path.relative_to(root).as_posix() for path in root.rglob("*") if path.is_file()}


@pytest.mark.parametrize("is_old", [False, True])
def test_only_a_maps_own_files_are_served(serve, maps, tmp_path, is_old):
    out = unpack(tmp_path) / "map" if is_old else shutil.copytree(maps[0], tmp_path / "out")
    own = files_in(out)
    make_credentials(out / "state" / "credentials")
    (out / "index" / "notes.txt").write_text("mine")
    (tmp_path / "current").symlink_to(out)
    url = serve(SavedMaps([tmp_path / "current"]))
    for name in files_in(out) - own:
        assert fetch(url, f"/v1/maps/1/files/{name}").status == 404
    Client(url).download(tmp_path / "copy")
    assert files_in(tmp_path / "copy") == own


@pytest.mark.parametrize("name", ["links.parquet", "../secret", "{}/secret"])
def test_a_map_cannot_name_a_file_elsewhere(serve, maps, tmp_path, name):
    out, name = shutil.copytree(maps[0], tmp_path / "out"), name.format(tmp_path)
    (tmp_path / "secret").write_text("hush")
    if name == "links.parquet":
        (out / name).unlink()
        (out / name).symlink_to(tmp_path / "secret")
    listed = msgspec.msgpack.decode((out / "checksums.msgpack").read_bytes())
    content = msgspec.msgpack.encode(
        listed | {name: [4, zlib.crc32(b"hush").to_bytes(4, "little")]}
    )
    (out / "checksums.msgpack").write_bytes(content)
    manifest = json.loads((out / "manifest.json").read_text()) | {"checksum": zlib.crc32(content)}
    (out / "manifest.json").write_text(json.dumps(manifest))
    url = serve(SavedMaps([out]))
    for route in "files", f"files/{name.replace('/', '%2F')}":
        response = fetch(url, f"/v1/maps/1/{route}")
        assert response.status >= 400 and b"hush" not in response.body


@pytest.mark.parametrize("host", ["localhost:x", "localhost:99999"])
def test_a_malformed_host_is_the_clients_mistake(url, host):
    assert fetch(url, "/v1/maps", Host=host).status in (400, 401)


@pytest.fixture
def remote(monkeypatch):
    """A listener on loopback, to which every host name leads."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        connect = socket.create_connection
        monkeypatch.setattr(
            socket, "create_connection", lambda _, *rest: connect(listener.getsockname(), *rest)
        )
        yield listener


def overhear(listener, context=None):
    connection, _ = listener.accept()
    try:
        with context.wrap_socket(connection, True) if context else connection as stream:
            return stream.recv(1 << 16)
    except OSError:
        return b""


@pytest.mark.parametrize("server", ["plain", "stranger", "agent", "coordinator"])
def test_the_token_goes_only_to_a_coordinator(remote, tmp_path, server):
    own, other = tmp_path / "own", tmp_path / "other"
    make_credentials(own, ["oslo"])
    make_credentials(other)
    files = {
        "stranger": coordinator_file(other),
        "agent": agent_file(own, "oslo"),
        "coordinator": coordinator_file(own),
    }
    if context := server in files and tls_context(files[server], server=True):
        context.verify_mode = ssl.CERT_NONE
    with ThreadPoolExecutor() as pool:
        heard = pool.submit(overhear, remote, context)
        with pytest.raises(Unavailable):
            Client("replica.invalid:8400", own).versions()
    assert (token_file(own, Scope.TRACE).read_bytes() in heard.result()) == (
        server == "coordinator"
    )


def test_plain_http_beyond_loopback_is_refused_with_a_token(remote, credentials):
    with pytest.raises(InputError, match="in clear"):
        Client("http://replica.invalid:8400", credentials, timeout_s=1).versions()
