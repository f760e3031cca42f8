"""Background files for benchmarks, whose bytes follow from their names.

A name picks one of 65,536 slices of a fixed block, so the size and checksum of millions of names cost a look-up each.
"""

import hashlib
import zlib
from functools import cache

from kestrel.model.names import INCARNATION_SUFFIX

VARIANTS = 1 << 16
INCARNATIONS = 1 << 16  # A path with an incarnation below this names a background file.
_SMALLEST, _LARGEST = 1 << 10, 16 << 10
_BLOCK = hashlib.shake_128(b"kestrel").digest(VARIANTS + _LARGEST)


def content(name: str) -> bytes:
    return _slice(_variant(name))


def facts(name: str) -> tuple[int, int]:
    """The size and adler32 of `content(name)`."""
    return _facts(_variant(name))


def name_in(path: str) -> str | None:
    """The flattened name, if the path is that of a background file."""
    last = path.rpartition("/")[2]
    suffix = INCARNATION_SUFFIX.search(last)
    return last[: suffix.start()] if suffix and int(suffix[2], 16) < INCARNATIONS else None


def _variant(name: str) -> int:
    return zlib.crc32(name[:200].replace("/", "~").encode()) % VARIANTS


def _slice(variant: int) -> bytes:
    return _BLOCK[variant : variant + _SMALLEST + variant % (_LARGEST - _SMALLEST + 1)]


@cache
def _facts(variant: int) -> tuple[int, int]:
    data = _slice(variant)
    return len(data), zlib.adler32(data)
