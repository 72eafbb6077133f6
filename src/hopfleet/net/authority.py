"""Issues a fleet's credentials."""

import ipaddress
import re
import secrets
from base64 import b64encode
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.net.identity import (
    PLANNERS,
    SERVER_NAME,
    Peer,
    Role,
    agent_file,
    coordinator_file,
    etcd_file,
    etcd_trust_file,
    founding_file,
    operator_file,
    trust_file,
    worker_file,
)
from hopfleet.net.network import LOOPBACK
from hopfleet.net.tokens import (
    WEBHOOK_PREFIX,
    Scope,
    accepted_tokens,
    digest_of,
    read_revoked,
    revoked_file,
    token_file,
    webhook_file,
)

# Wide, so that a stepped wall clock cannot shut a machine out.
NOT_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
LIFETIME = timedelta(days=20 * 365)

_PEM = serialization.Encoding.PEM


def make_credentials(
    directory: Path, agents: Iterable[str] = (), hosts: Sequence[str] = ()
) -> None:
    """Write whichever credentials `directory` lacks, so that a second call can add agents.

    etcd checks host names, so its certificate is issued anew when its members' `hosts` are given.
    """
    for folder in directory, directory / "agents", directory / "authority":
        durable.make_folder(folder, 0o700)
    holders = {
        coordinator_file(directory): Peer(Role.COORDINATOR),
        worker_file(directory): Peer(Role.WORKER),
        operator_file(directory): Peer(Role.OPERATOR),
        **{agent_file(directory, name): Peer(Role.AGENT, name) for name in agents},
    }
    fleet_path = directory / "authority" / "fleet.pem"
    missing = {path: peer for path, peer in holders.items() if not path.exists()}
    if [*missing] == [worker_file(directory)] and not fleet_path.exists():
        missing = {}  # a copy of older credentials, which works as before without
    if not (fleet_path.exists() or coordinator_file(directory).exists()):
        durable.replace(founding_file(directory), b"%d" % directory.stat().st_ino)
    if missing:
        fleet = _Authority(fleet_path, issued=coordinator_file(directory))
        for path, peer in missing.items():
            serves = peer.role in PLANNERS
            names: list[x509.GeneralName] = [x509.UniformResourceIdentifier(peer.uri)]
            if serves:
                names.append(x509.DNSName(SERVER_NAME))
            durable.replace(path, fleet.issue(peer.role, names, serves=serves))
    if not token_file(directory, Scope.TRACE).exists():
        durable.replace(token_file(directory, Scope.TRACE), secrets.token_hex().encode())
    if not webhook_file(directory).exists():
        durable.replace(webhook_file(directory), WEBHOOK_PREFIX + b64encode(secrets.token_bytes()))
    _make_for_readers(directory)
    if hosts or not etcd_file(directory).exists():
        etcd = _Authority(fleet_path.with_stem("etcd"), issued=etcd_file(directory))
        names = [_host_name(host) for host in dict.fromkeys([LOOPBACK, *hosts])]
        durable.replace(etcd_trust_file(directory), etcd.certificate.public_bytes(_PEM))
        durable.replace(etcd_file(directory), etcd.issue("member", names, serves=True))


def revoke(directory: Path, *names: Path) -> list[str]:
    """List all these files as revoked and delete them, or none. Return the agents among them."""
    paths = {(directory / name).resolve() for name in names}
    leaked = [_leaked(directory.resolve(), path) for path in sorted(paths)]
    digests = sorted({*read_revoked(directory), *(digest_of(secret) for secret, _ in leaked)})
    durable.replace(revoked_file(directory), "".join(f"{each}\n" for each in digests).encode())
    for path in paths:
        path.unlink()
    return [holder.name for _, holder in leaked if holder and holder.role is Role.AGENT]


def _leaked(directory: Path, path: Path) -> tuple[bytes, Peer | None]:
    """What its holder shows, and who that is. Raise InputError unless it can be replaced."""
    is_token = path in (token_file(directory, Scope.READ), token_file(directory, Scope.TRACE))
    certificates = operator_file(directory), worker_file(directory), *directory.glob("agents/*.pem")
    if not ((is_token or path in certificates) and path.exists()):
        raise InputError(
            f"{path}: --revoke takes read.token, api.token, operator.pem, worker.pem or "
            f"agents/NAME.pem, which {directory} must have"
        )
    if is_token:
        return path.read_bytes().strip(), None
    _Authority(directory / "authority" / "fleet.pem", issued=path)
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise InputError(f"{path}: not usable as credentials") from None
    return certificate.public_bytes(serialization.Encoding.DER), holder_of(certificate)


def holder_of(certificate: x509.Certificate) -> Peer:
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    (uri,) = names.get_values_for_type(x509.UniformResourceIdentifier)
    return Peer.from_uri(uri)


def check_etcd_host(directory: Path, host: str) -> None:
    certificate = x509.load_pem_x509_certificate((path := etcd_file(directory)).read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    if str(_host_name(host).value).lower() not in {str(each.value).lower() for each in names}:
        raise InputError(f"{path} is not for {host}; run `hopfleet credentials` with every --host")


def _make_for_readers(directory: Path) -> None:
    """Both follow from other files, and are made again if those have been replaced."""
    try:
        *_, authority = x509.load_pem_x509_certificates(coordinator_file(directory).read_bytes())
    except ValueError:
        raise InputError(f"{coordinator_file(directory)}: not usable as credentials") from None
    _update(trust_file(directory), authority.public_bytes(_PEM))
    for token, scope in accepted_tokens(directory).items():
        if scope is Scope.READ:
            _update(token_file(directory, scope), token)


def _update(path: Path, content: bytes) -> None:
    if not (path.exists() and path.read_bytes() == content):
        durable.replace(path, content)


class _Authority:
    def __init__(self, path: Path, issued: Path) -> None:
        if not path.exists():
            if issued.exists():
                raise InputError(f"{path} is missing: only the authority of {issued} can add to it")
            key = ec.generate_private_key(ec.SECP256R1())
            subject = _subject(f"{path.stem} authority")
            signs = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
            certificate = (
                _certificate(subject, key, subject)
                .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
                .add_extension(signs, critical=True)
                .sign(key, hashes.SHA256())
            )
            durable.replace(path, _key_text(key) + certificate.public_bytes(_PEM))
        try:
            text = path.read_bytes()
            loaded = serialization.load_pem_private_key(text, password=None)
            self.certificate = x509.load_pem_x509_certificate(text)
        except ValueError:
            raise InputError(f"{path}: not an authority's key and certificate") from None
        assert isinstance(loaded, ec.EllipticCurvePrivateKey)
        self._key = loaded

    def issue(self, holder: str, names: list[x509.GeneralName], *, serves: bool) -> bytes:
        key = ec.generate_private_key(ec.SECP256R1())
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH] + [ExtendedKeyUsageOID.SERVER_AUTH] * serves
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        certificate = (
            _certificate(_subject(holder), key, self.certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(issuer, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        return _key_text(key) + certificate.public_bytes(_PEM) + self.certificate.public_bytes(_PEM)


def _certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer: x509.Name
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=NOT_BEFORE,
        not_valid_after=datetime.now(UTC) + LIFETIME,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _subject(holder: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"hopfleet {holder}")])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not re.fullmatch(r"[A-Za-z0-9_.-]+", host):
            raise InputError(f"{host!r} is not a host name or an address") from None
        return x509.DNSName(host)


def _key_text(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
