"""Signature version 4, always in the query. So every request expires, and any of them can be lent."""

import hashlib
import hmac
import time
from collections.abc import Mapping
from enum import StrEnum
from urllib.parse import quote, urlsplit

from kestrel.model.stores import Store
from kestrel.net.clock import clock

_CLOCK_SKEW = 300  # A store whose clock is this many seconds behind still accepts a new URL.
_LONGEST_LIFE = 7 * 86400

COPY_SOURCE = "x-amz-copy-source"

Fields = Mapping[str, str]


class Ban(StrEnum):
    """How a lent URL for writing forbids `COPY_SOURCE`, which would read any object that our keys can."""

    IMPLIED = ""  # The store refuses unsigned headers, as AWS does.
    EMPTY = "empty"  # It is signed as empty, and stands in the query for a server that must find it somewhere.
    ABSENT = "absent"  # It is named as signed, at a server that leaves out of the sum whatever the request lacks.


def prefix_of(store: Store) -> str:
    """What stands before each path in its key."""
    return store.url.split("/", 4)[4]


def as_source(store: Store, path: str) -> str:
    """The value of `COPY_SOURCE`."""
    return quote(urlsplit(store.url).path + path)


def signed_url(
    store: Store,
    method: str,
    path: str | None,
    expires: float,
    query: Fields | None = None,
    headers: Fields | None = None,
    ban: Ban = Ban.IMPLIED,
) -> str:
    """With no path, it is the bucket's. The request must have exactly these headers."""
    assert store.keys
    scheme, host, root, *_ = urlsplit(store.url)
    target = quote(f"/{root.split('/')[1]}" if path is None else root + path)
    since = min(int(clock.seconds()) - _CLOCK_SKEW, int(expires) - 1)
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(since))
    scope = f"{stamp[:8]}/{store.keys.region}/s3/aws4_request"
    host = host.lower().removesuffix(":443" if scheme == "https" else ":80")  # As clients send it.
    bound = {"host": host} | {name.lower(): value for name, value in (headers or {}).items()}
    empty = {COPY_SOURCE: ""} if ban is Ban.EMPTY else {}
    names = ";".join(sorted(bound := bound | empty))
    terms = {
        **empty,
        **(query or {}),
        "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
        "X-Amz-Credential": f"{store.keys.id}/{scope}",
        "X-Amz-Date": stamp,
        "X-Amz-Expires": str(min(int(expires) - since, _LONGEST_LIFE)),
        "X-Amz-SignedHeaders": ";".join(sorted([*bound, COPY_SOURCE])) if ban is Ban.ABSENT else names,
    }
    asked = "&".join(f"{name}={quote(value, '')}" for name, value in sorted(terms.items()))
    lines = (f"{name}:{value}" for name, value in sorted(bound.items()))
    request = hashlib.sha256("\n".join([method, target, asked, *lines, "", names, "UNSIGNED-PAYLOAD"]).encode())
    signature = f"AWS4{store.keys.secret}".encode()
    for step in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{request.hexdigest()}"):
        signature = hmac.digest(signature, step.encode(), "sha256")
    return f"{scheme}://{host}{target}?{asked}&X-Amz-Signature={signature.hex()}"
