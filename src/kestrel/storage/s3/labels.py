"""S3 gives no adler32. So each object that Kestrel makes has its sums as a label, which serves as a cached checksum."""

import hashlib
import re
from collections.abc import Callable, Sequence

from kestrel.storage.driver import Sums

HEADER = "x-amz-meta-kestrel"
_LABEL = re.compile(r"(\d{1,19})-([0-9a-f]{8})-([0-9a-f]{32})?")


def label(sums: Sums) -> dict[str, str]:
    return {HEADER: f"{sums.size}-{sums.adler32:08x}-{(sums.md5 or b'').hex()}"}


def etag_of(md5s: Sequence[bytes]) -> str:
    """Of an object whose parts have these."""
    return f"{hashlib.md5(b''.join(md5s), usedforsecurity=False).hexdigest()}-{len(md5s)}"


def adler32_in(header: Callable[[str], str], size: int) -> int | None:
    """None if there is no label, or the store's own size or MD5 belies it."""
    found, etag = _LABEL.fullmatch(header(HEADER)), header("etag").strip('"')
    if not found or int(found[1]) != size or "-" not in etag:
        return None
    if found[3] and etag.endswith("-1") and etag != etag_of([bytes.fromhex(found[3])]):
        return None
    return int(found[2], 16)
