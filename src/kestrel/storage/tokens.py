"""WLCG tokens: what Kestrel shows to a store, or lends to a client."""

import json
import re
import secrets
from base64 import urlsafe_b64encode
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, Literal
from urllib.parse import quote, urlsplit

import msgspec
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature
from jwt.algorithms import ECAlgorithm, RSAAlgorithm

from kestrel.decisions.stores.store_habits import habits_of, is_s3
from kestrel.model.stores import Store
from kestrel.net.clock import clock

Operation = Literal["read", "create", "delete", "stage"]

# A writer probes its path with GET before it writes, so creating includes reading.
_RIGHTS: dict[Operation, tuple[str, ...]] = {
    "read": ("read",),
    "create": ("create", "read"),
    "delete": ("modify",),
    "stage": ("stage",),
}
# Where only `storage.modify` may write, a writer's token has a subject of its own. The site maps that to an account
# which can create a file, and can neither change nor delete one. `webdav.uploading` makes sure that it has.
WRITE_ONCE = "kestrel-write-once"
# Where any token may rename what its account may, a reader's has a third subject, whose account can only read.
READ_ONLY = "kestrel-read-only"
_END_OF_KEY = "-----END PRIVATE KEY-----\n"
_NEEDS_ESCAPING = re.compile(r"[^\w.~+=@/-]")
_PLAIN = re.compile(r"[A-Za-z0-9_.~/-]*")  # What `quote` leaves as it is, at several times the cost.
_UNSPELLABLE = re.compile(r"\s|%[0-9a-fA-F]{2}")
_CLOCK_SKEW = 300  # A store whose clock is this many seconds behind still accepts a new token.
_SHA256 = hashes.SHA256()
_ECDSA = ec.ECDSA(_SHA256)


@dataclass(frozen=True, slots=True)
class SigningKey:
    id: str
    private_pem: str = field(repr=False)  # An elliptic-curve key, then an RSA key.

    @property
    def rsa_pem(self) -> str:
        return self.private_pem.partition(_END_OF_KEY)[2]

    @property
    def rsa_id(self) -> str:
        return f"{self.id}-rsa"


def new_signing_key() -> SigningKey:
    pems = _pem(ec.generate_private_key(ec.SECP256R1())), _pem(rsa.generate_private_key(65537, 2048))
    return SigningKey(secrets.token_hex(8), "".join(pems))


def _pem(key: ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey) -> str:
    forms = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    return key.private_bytes(*forms).decode()


def jwks(keys: Iterable[SigningKey]) -> dict[str, Any]:
    """The public halves, as stores fetch them from the issuer."""
    published = []
    for key in keys:
        published.append(ECAlgorithm.to_jwk(_load(key).public_key(), as_dict=True) | {"kid": key.id, "alg": "ES256"})
        numbers = RSAAlgorithm.to_jwk(_load_rsa(key).public_key(), as_dict=True)
        published.append({"kty": "RSA", "n": numbers["n"], "e": numbers["e"], "kid": key.rsa_id, "alg": "RS256"})
    return {"keys": [one | {"use": "sig"} for one in published]}


def url_of(store: Store, path: str, root: str = "") -> str:
    """`root` is the store's at one of its data servers."""
    return (root or store.url) + (path if _PLAIN.fullmatch(path) else quote(path))


class Signer:
    """A token's audience is the store's URL, and its paths are relative to that URL. The path "" is the whole store."""

    def __init__(self, issuer: str, key: SigningKey) -> None:
        self.issuer = issuer
        self.key = key
        self._private = _load(key)
        self._header = _segment({"alg": "ES256", "kid": key.id, "typ": "JWT"})
        self._rsa_header = _segment({"alg": "RS256", "kid": key.rsa_id, "typ": "JWT"})

    def _signed(self, claims: object, *, by_rsa: bool) -> str:
        """What `jwt.encode` gives. That takes longer over its checks and its JSON than over the signature."""
        text = b"%b.%b" % (self._rsa_header if by_rsa else self._header, _segment(claims))
        if by_rsa:
            signature = _load_rsa(self.key).sign(text, padding.PKCS1v15(), _SHA256)
        else:
            r, s = decode_dss_signature(self._private.sign(text, _ECDSA))
            signature = r.to_bytes(32) + s.to_bytes(32)
        return (b"%b.%b" % (text, _base64(signature))).decode()

    def token(
        self, store: Store, operation: Operation, paths: Sequence[str], expires: float, *, lent: bool = True
    ) -> str:
        """One that is not `lent` is shown only to the store itself."""
        habits, subject, rights = habits_of(store), "kestrel", _RIGHTS[operation]
        if habits.writes_by_modifying and operation == "create":
            subject, rights = WRITE_ONCE, ("modify", "read")
        elif habits.moves_by_account and operation == "read" and lent:
            subject = READ_ONLY
        if store.token_base:
            root = scope_root(store)
            paths = [(root + path).rstrip("/") for path in paths]
        scopes = (scope for path in paths for scope in _spellings(path))
        issued = int(clock.seconds()) - _CLOCK_SKEW
        claims = {
            "wlcg.ver": "1.0",
            "iss": self.issuer,
            "sub": subject,
            "aud": store.url,
            "iat": issued,
            "nbf": issued,
            "exp": int(expires),
            "jti": secrets.token_hex(8),
            "scope": " ".join(f"storage.{right}:/{scope}" for scope in scopes for right in rights),
        }
        return self._signed(claims, by_rsa=habits.needs_rsa)

    def signed_url(self, store: Store, operation: Operation, path: str, expires: float) -> str:
        """For a client, so it opens that path alone, even at a store that then refuses it."""
        token = self.token(store, operation, [path], expires)
        return f"{url_of(store, path)}?{habits_of(store).token_parameter}{token}"


def _segment(value: object) -> bytes:
    """In ASCII, so that no store's choice of a character set can change a path."""
    text = msgspec.json.encode(value)
    return _base64(text if text.isascii() else json.dumps(value, separators=(",", ":")).encode())


def _base64(data: bytes) -> bytes:
    return urlsafe_b64encode(data).rstrip(b"=")


def scope_root(store: Store) -> str:
    """What stands before each path in a token for the store."""
    return urlsplit(store.url).path.removeprefix(store.token_base) if store.token_base else ""


def _spellings(path: str) -> list[str]:
    """Escaped, as the profile asks, and also as it is for XRootD, unless another store would misread that."""
    if not _NEEDS_ESCAPING.search(path):
        return [path]
    return [quote(path)] if needs_decoding(path) else [quote(path), path]


def needs_decoding(path: str) -> bool:
    """Whether a scope can name it only with escapes, which XRootD does not decode."""
    unusual = "%" in path or " " in path or not path.isprintable()  # Many times quicker than the search.
    return unusual and bool(_UNSPELLABLE.search(path))


def can_be_lent(store: Store, path: str) -> bool:
    """Whether the store is known to take a URL that opens this path alone."""
    return not needs_decoding(path) or is_s3(store) or habits_of(store).decodes_scopes


def nameable_folder(path: str) -> str:
    """The deepest folder above the path that any store understands in a scope."""
    while needs_decoding(path):
        path = path.rpartition("/")[0]
    return path


def _load(key: SigningKey) -> ec.EllipticCurvePrivateKey:
    private = serialization.load_pem_private_key(key.private_pem.removesuffix(key.rsa_pem).encode(), None)
    if not isinstance(private, ec.EllipticCurvePrivateKey):
        raise ValueError(f"Signing key {key.id} is not an elliptic-curve key.")
    return private


@lru_cache(maxsize=16)
def _load_rsa(key: SigningKey) -> rsa.RSAPrivateKey:
    """We made it ourselves, and checking its primes again would hold up the process."""
    private = serialization.load_pem_private_key(key.rsa_pem.encode(), None, unsafe_skip_rsa_key_validation=True)
    if not isinstance(private, rsa.RSAPrivateKey):
        raise ValueError(f"The second part of signing key {key.id} is not an RSA key.")
    return private
