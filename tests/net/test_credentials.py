import asyncio
import os
import shutil
from contextlib import closing, suppress
from pathlib import Path

import pytest
from cryptography import x509
from typer.testing import CliRunner

from hopfleet.api.access import Access
from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.net import (
    Client,
    Method,
    Role,
    Server,
    TlsNetwork,
    Unavailable,
    agent_file,
    coordinator_file,
    etcd_file,
)
from hopfleet.net.authority import make_credentials, revoke
from hopfleet.net.tokens import accepted_tokens, digest_of, read_revoked


def certificates(path):
    return x509.load_pem_x509_certificates(path.read_bytes())


def test_every_file_and_its_name_are_synced_and_private(tmp_path, monkeypatch):
    synced = {}  # by inode: a file's size, or the names in a folder

    def note(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}")
        synced[path.stat().st_ino] = contents(path)

    def contents(path):
        return {each.name for each in path.iterdir()} if path.is_dir() else path.stat().st_size

    monkeypatch.setattr(os, "fsync", note)
    make_credentials(tmp_path / "keys", ["oslo"])
    for path in tmp_path, *tmp_path.rglob("*"):
        assert synced.get(path.stat().st_ino) == contents(path), path
        assert path == tmp_path or not path.stat().st_mode & 0o077


def test_a_second_run_adds_agents_and_hosts_under_the_same_authorities(tmp_path):
    keys, vantages = tmp_path / "keys", tmp_path / "vantages.csv"
    make_credentials(keys, ["oslo"])
    oslo, etcd_authority = agent_file(keys, "oslo").read_bytes(), certificates(etcd_file(keys))[1]

    vantages.write_text("name,address\noslo,2001:db8::1\nlima,2001:db8::2\n")
    options = ["--vantages", str(vantages), "--host", "replica-1", "--host", "2001:db8::9"]
    assert CliRunner().invoke(app, ["credentials", str(keys), *options]).exit_code == 0

    assert agent_file(keys, "oslo").read_bytes() == oslo
    lima = certificates(agent_file(keys, "lima"))[0]
    lima.verify_directly_issued_by(certificates(coordinator_file(keys))[1])
    member = certificates(etcd_file(keys))[0]
    member.verify_directly_issued_by(etcd_authority)
    names = member.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert {str(name.value) for name in names} == {"127.0.0.1", "replica-1", "2001:db8::9"}


def test_only_the_owner_can_read_them(tmp_path):
    make_credentials(tmp_path / "keys", ["oslo"])
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*")} == {0}


def test_a_lost_authority_is_not_silently_replaced(tmp_path):
    make_credentials(tmp_path, ["oslo"])
    shutil.rmtree(tmp_path / "authority")
    make_credentials(tmp_path, ["oslo"])
    with pytest.raises(InputError, match=r"fleet\.pem is missing"):
        make_credentials(tmp_path, ["lima"])


def test_bad_input_is_named(tmp_path):
    with pytest.raises(InputError, match="'replica:2379' is not a host name"):
        make_credentials(tmp_path, hosts=["replica:2379"])
    (tmp_path / "junk.pem").write_text("junk")
    for name in "junk.pem", "absent.pem":
        with pytest.raises(InputError, match=f"{name}: not usable"):
            TlsNetwork(tmp_path / name)


def test_names_of_200_bytes_in_any_script_get_files_of_their_own(tmp_path):
    names = ["東" * 66 + "a", "東" * 66 + "b", "/" * 200, "x" * 200]
    make_credentials(tmp_path, names)
    assert len({agent_file(tmp_path, name).read_bytes() for name in names}) == len(names)
    assert agent_file(tmp_path, names[-1]).stem == names[-1]


def revoked(directory, name):
    """The credentials before and after."""
    make_credentials(keys := directory / "keys", ["oslo"])
    before = shutil.copytree(keys, directory / "before")
    assert CliRunner().invoke(app, ["credentials", str(keys), "--revoke", name]).exit_code == 0
    return before, keys


def test_the_readers_token_can_be_replaced_alone(tmp_path):
    before, keys = revoked(tmp_path, "read.token")
    shutil.copy(keys / "revoked.txt", before)
    valid = {(before / "api.token").read_bytes(), (keys / "read.token").read_bytes()}
    assert accepted_tokens(before).keys() == valid
    assert (before / "read.token").read_bytes() not in valid


CERTIFICATES = "operator.pem", "worker.pem", "agents/oslo.pem"


@pytest.mark.parametrize("name", CERTIFICATES)
def test_so_can_a_certificate(tmp_path, name):
    before, keys = revoked(tmp_path, name)
    method = Method("ping", int, int, callers=set(Role))

    async def is_served(path):
        with closing(Server(TlsNetwork(coordinator_file(keys)))) as server, suppress(Unavailable):
            server.handle(method, lambda number, _: number)
            with closing(Client(TlsNetwork(path), await server.listen())) as client:
                return await client.call(method, 1, 10)
        return False

    paths = [folder / each for folder in (before, keys) for each in CERTIFICATES]
    assert [path for path in paths if not asyncio.run(is_served(path))] == [before / name]


@pytest.mark.parametrize("name", ["coordinator.pem", "authority/fleet.pem", "agents/lima.pem"])
def test_no_other_file_is_taken_for_one(tmp_path, name):
    make_credentials(tmp_path)
    with pytest.raises(InputError, match="--revoke takes"):
        revoke(tmp_path, Path(name))


def test_a_mistyped_file_revokes_none_of_the_others(tmp_path):
    def run(second):
        options = "--revoke", "agents/oslo.pem", "--revoke", second
        return CliRunner().invoke(app, ["credentials", str(tmp_path), *options]).exit_code

    make_credentials(tmp_path, ["oslo"])
    leaked = agent_file(tmp_path, "oslo").read_bytes()
    assert run("read.tokn") and agent_file(tmp_path, "oslo").read_bytes() == leaked
    assert run("read.token") == 0 and agent_file(tmp_path, "oslo").read_bytes() != leaked
    assert len((tmp_path / "revoked.txt").read_text().split()) == 2


def test_a_running_api_follows_the_fleets_list(tmp_path):
    before, keys = revoked(tmp_path, "read.token")
    old, new = ((each / "read.token").read_bytes() for each in (before, keys))
    leaked = set()
    access = Access("127.0.0.1", before, None, lambda: frozenset(leaked))

    def accepted():
        return [token for token in (old, new) if asyncio.run(access._holder(token))]

    assert accepted() == [old]
    leaked |= read_revoked(keys)
    assert accepted() == [new]
    leaked.add(digest_of((keys / "api.token").read_bytes()))
    assert accepted() == []
    access = Access("192.0.2.1", before, None, lambda: frozenset(leaked))  # as after a restart
    assert accepted() == []
