"""The checksums in a store's answer."""

import re
from collections.abc import Callable

from kestrel.model.byte_scale import scaled
from kestrel.storage.driver import Facts

SUMMING_RATE = scaled(20e6)  # Bytes a second. XRootD reads the whole file when first asked for its checksum.

_ADLER32 = re.compile(r"\badler32=([0-9a-f]{1,8})\b", re.IGNORECASE)
_BY_PROGRAM = re.compile(r"\bUNIXcksum=([0-9a-f]{8})\b", re.IGNORECASE)


def adler32_in(header: Callable[[str], str]) -> int | None:
    return int(found[1], 16) if (found := _ADLER32.search(header("digest"))) else None


def program_sum_in(header: Callable[[str], str]) -> int | None:
    """If this equals the file's adler32, `deploy/kestrel-checksum` has just read the file and synced it."""
    return int(found[1], 16) if (found := _BY_PROGRAM.search(header("digest"))) else None


def summed_in(header: Callable[[str], str], wanted: int | None) -> int | None:
    """The adler32, by either name. A program's sum that is not the `wanted` one may be a true `cksum`."""
    return wanted if wanted is not None and program_sum_in(header) == wanted else adler32_in(header)


def facts_in(status: int, header: Callable[[str], str]) -> Facts | None:
    """Of the answer to a HEAD, if it has both a size and a checksum."""
    size, digest = header("content-length"), adler32_in(header)
    return Facts(int(size), digest) if status == 200 and digest is not None and size.isdecimal() else None
