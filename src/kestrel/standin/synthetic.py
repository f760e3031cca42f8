"""Background files for benchmarks, whose bytes follow from their names.

A name picks one of 65,536 slices of a fixed block, so the size and checksum of millions of names cost a look-up each.
Those that begin with LIFELIKE have a thousandth of the sizes of an experiment's files: log-normal, with a long tail.
"""

import hashlib
import math
import zlib
from functools import cache
from statistics import NormalDist

from kestrel.model.names import own_name

VARIANTS = 1 << 16
INCARNATIONS = 1 << 16  # A path with an incarnation from 0 up to this names a background file.
_SMALLEST, _LARGEST = 1 << 10, 16 << 10
LIFELIKE, LIFELIKE_VARIANTS = "real.", 1 << 12  # They are numbered after the others.
_MEDIAN, _SIGMA, _MOST = 163_000, 1.2, 10_000_000


def content(name: str) -> bytes:
    return _slice(_variant(name))


def facts(name: str) -> tuple[int, int]:
    """The size and adler32 of `content(name)`."""
    return _facts(_variant(name))


def name_in(path: str) -> str | None:
    """The flattened name, if the path is that of a background file."""
    return own.name if (own := own_name(path)) and 0 <= own.incarnation < INCARNATIONS else None


def _variant(name: str) -> int:
    number = zlib.crc32(name[:200].replace("/", "~").encode())
    return VARIANTS + number % LIFELIKE_VARIANTS if name.startswith(LIFELIKE) else number % VARIANTS


def _slice(variant: int) -> bytes:
    if variant < VARIANTS:
        return _block(_LARGEST)[variant : variant + _SMALLEST + variant % (_LARGEST - _SMALLEST + 1)]
    start = variant - VARIANTS
    size = _MEDIAN * math.exp(_SIGMA * NormalDist().inv_cdf((start + 0.5) / LIFELIKE_VARIANTS))
    return _block(_MOST)[start : start + min(_MOST, 100 * round(size / 100))]


@cache
def _block(largest: int) -> bytes:
    return hashlib.shake_128(b"kestrel").digest(VARIANTS + largest)


@cache
def _facts(variant: int) -> tuple[int, int]:
    data = _slice(variant)
    return len(data), zlib.adler32(data)
