"""Signs what agents keep for a fleet that goes back in time, so that none can make it up.

A signature brings its certificate along, since the restored replicas may have been issued another.
"""

from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hopfleet.net import Role, coordinator_file
from hopfleet.net.authority import holder_of

_ALGORITHM = ec.ECDSA(hashes.SHA256())
_FLAWS = ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion

_decode_pair = msgspec.msgpack.Decoder(tuple[bytes, bytes]).decode


class Seals:
    def __init__(self, credentials: Path, purpose: str) -> None:
        text = coordinator_file(credentials).read_bytes()
        key = serialization.load_pem_private_key(text, password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        own, *_, self._authority = x509.load_pem_x509_certificates(text)
        self._key, self._certificate = key, own.public_bytes(serialization.Encoding.DER)
        self._purpose = f"hopfleet {purpose}\0".encode()

    def signature(self, body: bytes) -> bytes:
        proof = self._key.sign(self._purpose + body, _ALGORITHM)
        return msgspec.msgpack.encode((self._certificate, proof))

    def has_signed(self, body: bytes, signature: bytes) -> bool:
        """Whether any replica under this authority has."""
        with suppress(*_FLAWS):
            encoded, proof = _decode_pair(signature)
            certificate = x509.load_der_x509_certificate(encoded)
            certificate.verify_directly_issued_by(self._authority)
            if isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
                key.verify(proof, self._purpose + body, _ALGORITHM)
                return holder_of(certificate).role is Role.COORDINATOR
        return False

    def sealed(self, body: bytes) -> bytes:
        return msgspec.msgpack.encode((body, self.signature(body)))

    def opened(self, sealed: bytes) -> bytes | None:
        with suppress(ValueError):
            if self.has_signed(*(pair := _decode_pair(sealed))):
                return pair[0]
        return None
