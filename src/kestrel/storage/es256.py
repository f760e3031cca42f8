"""Compact JWS with ES256 and nothing else. A general JWT library doubled the cost of each token."""

import base64

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature, encode_dss_signature
from cryptography.hazmat.primitives.hashes import SHA256

_ECDSA = ec.ECDSA(SHA256())


def sign(header: bytes, claims: bytes, key: ec.EllipticCurvePrivateKey) -> str:
    signed = _encode(header) + b"." + _encode(claims)
    r, s = decode_dss_signature(key.sign(signed, _ECDSA))
    return (signed + b"." + _encode(r.to_bytes(32) + s.to_bytes(32))).decode()


def unverified_header(token: str) -> bytes:
    return _decode(token.partition(".")[0])


def verified_claims(token: str, key: ec.EllipticCurvePublicKey) -> bytes:
    """Raises ValueError. The header has no say in the algorithm."""
    header, claims, signature = token.split(".")
    numbers = _decode(signature)
    der = encode_dss_signature(int.from_bytes(numbers[:32]), int.from_bytes(numbers[32:]))
    try:
        key.verify(der, f"{header}.{claims}".encode(), _ECDSA)
    except InvalidSignature:
        raise ValueError("its signature is wrong") from None
    return _decode(claims)


def _encode(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")


def _decode(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "==")
