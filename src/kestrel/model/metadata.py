"""Metadata keys, and the conditions that a search puts on them."""

import re
import sys
from typing import NamedTuple

import msgspec

from kestrel.model.errors import InvalidObject, UnsupportedOperation

LARGEST_VALUE = 2000  # Bytes of JSON. More would not fit in an index.
MOST_KEYS = 200
MOST_CONDITIONS = 100
NUMBER = re.compile(r"[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,3})?")
_KEY = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_-]{0,99}")
_RELATIONS = {"": "=", "ne": "<>", "gt": ">", "gte": ">=", "lt": "<", "lte": "<="}
_SYNONYMS = {"did_type": "type", "created_after": "created_at.gte", "created_before": "created_at.lte"}
BUILT_IN = (
    "name",
    "type",
    "account",
    "bytes",
    "length",
    "adler32",
    "md5",
    "guid",
    "created_at",
    "expired_at",
    "is_open",
    "monotonic",
)
# Rucio gives every DID these by itself. Here they are free keys, so a search that expects them would find nothing.
KEPT_BY_RUCIO = frozenset((
    "access_cnt", "accessed_at", "availability", "closed_at", "complete", "constituent", "deleted_at", "hidden",
    "is_archive", "is_new", "obsolete", "suppressed", "transient", "updated_at",
))  # fmt: skip
FALSE_UNLESS_SET = frozenset(("hidden", "transient"))  # Of those, the flags that only a DID's owner sets.
# And those that Rucio fills in and searches by. That a few DIDs here have one as a free key says nothing of the rest.
WORKED_OUT_BY_RUCIO = frozenset(("access_cnt", "accessed_at", "closed_at", "deleted_at", "is_new", "purge_replicas"))
NEVER_INHERITED = KEPT_BY_RUCIO | {"events", "purge_replicas"}  # Each says something of one DID alone.
_RESERVED = (*BUILT_IN, *_SYNONYMS, "scope")


class Condition(NamedTuple):
    key: str
    relation: str  # As in SQL.
    value: str
    is_number: bool = False  # It was given as one, and not as text.


def check_settable(key: str) -> None:
    _check_key(key)
    if key in _RESERVED:
        raise UnsupportedOperation(f"Kestrel does not support setting the metadata key {key!r}.")


def encoded(key: str, value: object) -> str:
    """The JSON of a value that may be stored under this key."""
    check_settable(key)
    if key == "purge_replicas" and value is not None:
        value = _not_purged(value)
    try:
        text = msgspec.json.encode(value)
    except RecursionError:
        raise InvalidObject(f"The value of {key} is nested too deeply.") from None
    if len(text) > LARGEST_VALUE or b"\\u0000" in text:
        raise InvalidObject(f"The value of {key} may have {LARGEST_VALUE:,} bytes, and no NUL.")
    return text.decode()


def _not_purged(value: object) -> bool:
    """Rucio's order that a DID's end shall not hasten the deletion of what other data needs. Here it never does."""
    if as_text(value).lower() not in ("0", "false"):
        raise UnsupportedOperation("A DID's purge_replicas can only be false. To empty caches, set it on its rules.")
    return False


def is_deeper(value: object, levels: int) -> bool:
    level = [value]
    for _ in range(levels):
        nested = (one.values() if isinstance(one, dict) else one for one in level if isinstance(one, dict | list))
        if not (level := [inner for one in nested for inner in one]):
            return False
    return True


def as_text(value: object) -> str:
    return value if isinstance(value, str) else msgspec.json.encode(value).decode()


def condition(key: str, value: object) -> Condition:
    """From Rucio's form, in which the key may end in .gt, .gte, .lt, .lte or .ne."""
    name, _, suffix = _SYNONYMS.get(key, key).partition(".")
    _check_key(name)
    if suffix not in _RELATIONS:
        raise InvalidObject(f"{key!r} is not a filter: a key may end in .gt, .gte, .lt, .lte or .ne.")
    if isinstance(value, int | float) and not abs(value) <= sys.float_info.max:
        raise InvalidObject(f"The number in the filter on {name} is too large.")
    if not isinstance(value, str | int | float) or not (text := as_text(value)).isprintable():
        raise InvalidObject(f"The filter on {name} needs printable text, a number, true or false.")
    if len(text) > LARGEST_VALUE:
        raise InvalidObject(f"The filter on {name} may have {LARGEST_VALUE:,} characters, as a value may.")
    if name in _RESERVED and name not in BUILT_IN:
        raise UnsupportedOperation(f"Kestrel does not support searching by {name!r}.")
    if name == "name":  # No name has a per cent sign, which Rucio takes for a wildcard too.
        text = text.replace("%", "*")
    return Condition(name, _RELATIONS[suffix], text, type(value) in (int, float))


def _check_key(key: str) -> None:
    if not _KEY.fullmatch(key):
        raise InvalidObject(f"{key[:120]!r} is not a metadata key: use up to 100 letters, digits, _ and -.")
