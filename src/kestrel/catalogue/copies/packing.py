"""The values in a row of `file_states`. The views `replicas` and `locks` read the same layout in SQL.

Files that are handled together mostly agree in their times, locks and datasets, so each value is converted once. Equal
sets of locks then are one object, which makes them quick to compare.
"""

from collections.abc import Callable, Iterable, Iterator, Sized
from datetime import UTC, datetime, timedelta
from struct import Struct
from typing import TypeVar

import msgspec

from kestrel.model.attempts import Attempt
from kestrel.model.files import Lock, Replica, ReplicaState

Key = TypeVar("Key")
Value = TypeVar("Value")

STATES = tuple(ReplicaState)  # A state is stored as its place here, so a new one must come last.
MOST_REMEMBERED = 200_000  # Entries, counting each by its length if it has one.

_REPLICA = Struct(">qiBqqq")
_PLACE = Struct(">qiB24x")
_LOCK = Struct(">qii?")
_ID = Struct(">q")
_CODES = {state: code for code, state in enumerate(STATES)}
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)


class _Memo(dict[Key, Value]):
    def __init__(self, convert: Callable[[Key], Value]) -> None:
        self._convert, self._weight = convert, 0

    def __missing__(self, key: Key) -> Value:
        if self._weight > MOST_REMEMBERED:
            self.clear()
            self._weight = 0
        value = self[key] = self._convert(key)
        self._weight += 10 + (len(value) if isinstance(value, Sized) else 0)
        return value


def _pack_locks(locks: frozenset[Lock]) -> bytes:
    """In order, on which `locks_of_rule` relies."""
    return b"".join(sorted([_LOCK.pack(lock.rule, lock.store, lock.account, lock.leaving) for lock in locks]))


_TIMES = _Memo[int, datetime | None](lambda packed: _EPOCH + packed * _MICROSECOND if packed else None)
_PACKED_TIMES = _Memo[datetime | None, int](lambda time: (time - _EPOCH) // _MICROSECOND if time else 0)

unpack_locks = _Memo[bytes, frozenset[Lock]](
    lambda packed: frozenset([Lock(*fields) for fields in _LOCK.iter_unpack(packed)])
).__getitem__
pack_locks = _Memo(_pack_locks).__getitem__
unpack_ids = _Memo[bytes, frozenset[int]](lambda packed: frozenset([n for (n,) in _ID.iter_unpack(packed)])).__getitem__
pack_ids = _Memo[frozenset[int], bytes](lambda ids: b"".join(map(_ID.pack, sorted(ids)))).__getitem__
unpack_attempt = msgspec.json.Decoder(Attempt).decode


def pack_attempt(attempt: Attempt) -> str:
    return msgspec.json.encode(attempt).decode()


def unpack_replicas(packed: bytes) -> tuple[Replica, ...]:
    """Without their notes."""
    times = _TIMES
    return tuple(
        [
            Replica(incarnation, store, STATES[state], times[verified], times[read], times[kept])
            for incarnation, store, state, verified, read, kept in _REPLICA.iter_unpack(packed)
        ]
    )


def pack_replicas(replicas: Iterable[Replica]) -> bytes:
    times, pack = _PACKED_TIMES, _REPLICA.pack
    return b"".join(
        [
            pack(r.incarnation, r.store, _CODES[r.state], times[r.verified_at], times[r.read_at], times[r.keep_until])
            for r in replicas
        ]
    )


def places(packed: bytes) -> Iterator[tuple[int, int, int]]:
    """Each replica's incarnation, its store, and the place of its state in STATES."""
    return _PLACE.iter_unpack(packed)
