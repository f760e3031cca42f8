"""Lets a store pull from S3. XRootD sends a HEAD before its GET, and a URL at S3 is signed for one method.

So it gets a URL at Kestrel's API, which sends each method on. No bytes pass through there.
A reader gets such a URL for a path that its store cannot name in a token. Those bytes do pass through.
"""

import hmac
from base64 import urlsafe_b64encode
from collections.abc import Mapping

import jwt

from kestrel.model.stores import Store
from kestrel.net.clock import clock

ROUTE = "/v1/sources"


def signpost(api_url: str, store: Store, path: str, expires: float, secret: str = "") -> str:
    """A store without keys needs a `secret` of the cluster's."""
    ticket = jwt.encode({"store": store.id, "path": path, "until": int(expires)}, _key(store, secret), "HS256")
    return f"{api_url.rstrip('/')}{ROUTE}/{ticket}"


def follow(stores: Mapping[int, Store], ticket: str, secret: str = "") -> tuple[Store, str, float] | None:
    """What it opens, and until when."""
    named = named_by(stores, ticket, secret)
    return named if named and clock.seconds() < named[2] else None


def named_by(stores: Mapping[int, Store], ticket: str, secret: str) -> tuple[Store, str, float] | None:
    """Also if it has expired, so this gives no right to the file."""
    try:
        store = stores[jwt.decode(ticket, options={"verify_signature": False})["store"]]
        claims = jwt.decode(ticket, _key(store, secret), ["HS256"])
    except (jwt.PyJWTError, KeyError, TypeError, ValueError):
        return None
    return store, claims["path"], claims["until"]


def _key(store: Store, secret: str) -> jwt.PyJWK:
    if not (secret := store.keys.secret if store.keys else secret):
        raise ValueError(f"{store.name} has no keys.")
    derived = hmac.digest(secret.encode(), f"kestrel signpost {store.url}".encode(), "sha256")
    return jwt.PyJWK({"kty": "oct", "k": urlsafe_b64encode(derived).decode().rstrip("=")}, "HS256")
