"""Reads a file, or a part of it, from the best of its copies. If one breaks off or crawls, another sends the rest."""

import math
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import IO

import msgspec

from kestrel.client.stores import (
    HASTY,
    PATIENT,
    SILENCES,
    DeadServer,
    Facts,
    Moved,
    OtherSize,
    Span,
    StoreFailure,
    Stores,
    TooSlow,
)
from kestrel.client.transport import Transport
from kestrel.model.errors import DataIdentifierNotFound, KestrelError
from kestrel.model.names import Did, parse_did

TRIES = 3  # Of all a file's copies, each after a new look-up, since URLs expire and replicas move.
CRAWL = 500_000  # Bytes a second, below which another copy is tried. What has come is kept, so that costs little.
HEADWAY = 64 << 10  # Bytes for which a broken answer earns another request.
ROUND_TRIPS = 0.5  # Seconds of a request that say nothing of its store's speed.
REMEMBERED_FOR = 60.0  # Seconds, in which a store that has crawled comes after the others.


class Unfit(Exception):
    """Raised by a check of bytes that no store is to blame for. Its text follows the store's name."""


class Source(msgspec.Struct):
    store: str
    tape: bool
    url: str
    without_tls: bool = False


class Copies(msgspec.Struct):
    bytes: int = 0
    adler32: str = ""
    sources: list[Source] = []  # Best first.
    away: list[str] = []  # Which stores that have it are in downtime.

    @property
    def disks(self) -> list[Source]:
        return [source for source in self.sources if not source.tape]


@dataclass
class Piece:
    """What is wanted of a file, and how much of that has come. It outlasts tries, and so they resume."""

    size: int  # The file's.
    into: IO[bytes]  # It holds nothing else.
    moved: Moved
    # Gets the facts of the bytes if they came in one answer. They are fetched anew unless it passes them.
    check: Callable[[Facts | None], bool]
    start: int = 0
    stop: int | None = None
    senders: set[str] = field(default_factory=set)
    mixing: bool = True  # False once bytes from several stores were wrong, since then none can be blamed.

    def rest(self) -> Span | None:
        start = self.start + self.into.tell()
        return Span(start, self.stop) if start or self.stop is not None else None

    @property
    def lacking(self) -> int:
        return (self.size if self.stop is None else self.stop) - self.start - self.into.tell()

    def discard(self) -> None:
        self.moved(-self.into.tell())
        self.into.truncate(self.into.seek(0))
        self.senders.clear()


@dataclass
class Outcome:
    done: bool = False
    failures: list[str] = field(default_factory=list)
    suspects: list[str] = field(default_factory=list)  # Stores at which it is missing or damaged.
    unanswered: bool = False  # Some store was away or too busy.


class Reader:
    """Threads may share one. It learns which stores are silent or slow."""

    def __init__(self, api: Transport, *, where: str | None, site: str | None) -> None:
        self._api, self.where, self._site = api, where, site
        self._stores = Stores(api.profile.ca_file)
        self._silences: Counter[str] = Counter()
        self._crawls: dict[str, tuple[float, float]] = {}  # By store: until when it counts, and its bytes a second.
        self._paces: dict[str, tuple[int, float]] = {}  # By store: bytes and seconds, since it was last judged.
        self.reported: set[tuple[Did, str]] = set()

    def close(self) -> None:
        self._stores.close()

    def look_up(self, wanted: Iterable[Did]) -> dict[Did, Copies]:
        """Leaves out those that have ended."""
        try:
            question = {"dids": [str(did) for did in wanted], "where": self.where, "site": self._site}
            listed = self._api.post("/v1/downloads", question)
        except DataIdentifierNotFound:
            return {}
        return {parse_did(entry["did"]): msgspec.convert(entry, Copies) for entry in listed}

    def has_given_up(self, source: Source) -> bool:
        return self._silences[source.store] >= SILENCES

    def forgive(self) -> None:
        """Stores that were given up are asked again, though after the others."""
        for store in list(self._silences):
            self._silences[store] = min(self._silences[store], 1)

    def why_none(self, copies: Copies) -> str:
        reason = "It is only on tape" if copies.sources else "It has no available replica"
        return f"{reason}{f' among {self.where}' if self.where else ''}."

    def report(self, suspects: Iterable[tuple[Did, str]]) -> None:
        if new := set(suspects) - self.reported:
            replicas = [{"did": str(did), "store": store} for did, store in new]
            try:
                self._api.post("/v1/suspects", {"replicas": replicas, "reason": "missing or damaged in a download"})
            except KestrelError:
                return  # A report is a favour, and must not cost the user the download.
            self.reported |= new

    def read(self, piece: Piece, sources: list[Source], *, patient: bool = False) -> Outcome:
        """One try of each source. Those that crawl get another at the end, the quickest first."""
        outcome, crawled = Outcome(), set[str]()
        waiting = deque(sorted(sources, key=lambda one: (self._silences[one.store], -self._speed(one))))
        while waiting and not outcome.done:
            if self.has_given_up(source := waiting.popleft()):
                outcome.failures.append(f"{source.store} is not answering")
                outcome.unanswered = True
                continue
            rivals = [] if source.store in crawled or not piece.mixing else [self._speed(one) for one in waiting]
            slowest = max(1, int(min(CRAWL, max(rivals, default=0))))
            patience = HASTY if waiting and not (patient or source.store in crawled) else PATIENT
            mixing, began, had = piece.mixing, time.monotonic(), piece.lacking
            try:
                self._read_from(source, piece, patience, slowest, outcome)
            except StoreFailure as failure:
                if isinstance(failure, TooSlow) and slowest > 1:
                    self._note_crawl(source, max(1, had - piece.lacking) / (time.monotonic() - began))
                    crawled.add(source.store)
                    again = [one for one in (*waiting, source) if one.store in crawled]
                    untried = [one for one in waiting if one.store not in crawled]
                    waiting = deque([*untried, *sorted(again, key=self._speed, reverse=True)])
                else:
                    self._note(failure, source, outcome)
            if mixing and not piece.mixing:
                waiting = deque(sources)
        return outcome

    def _speed(self, source: Source) -> float:
        until, speed = self._crawls.get(source.store, (0, 0))
        return speed if time.monotonic() < until else math.inf

    def _note_crawl(self, source: Source, speed: float) -> None:
        self._crawls[source.store] = time.monotonic() + REMEMBERED_FOR, speed

    def _note_pace(self, source: Source, size: int, seconds: float) -> None:
        """Of a finished request. Short ones are added up, since none of them lasts long enough to be given up."""
        before = self._paces.pop(source.store, (0, 0.0))
        size, seconds = before[0] + size, max(0, before[1] + seconds - ROUND_TRIPS)
        if seconds >= HASTY and size / seconds < CRAWL:
            self._note_crawl(source, size / seconds)
        elif 0 < seconds < HASTY:
            self._paces[source.store] = size, seconds

    def _read_from(self, source: Source, piece: Piece, patience: int, slowest: int, outcome: Outcome) -> None:
        if source.without_tls:
            self._stores.allow_plain(source.url)
        if piece.senders - {source.store} and not piece.mixing:
            piece.discard()
        began, lacked = time.monotonic(), piece.lacking
        facts = self._get(source, piece, patience, slowest)
        self._note_pace(source, lacked - piece.lacking, time.monotonic() - began)
        try:
            if not piece.lacking and piece.check(facts):
                self._silences[source.store], outcome.done = 0, True
                return
            if len(piece.senders) > 1:
                piece.mixing = False
            else:
                outcome.failures.append(f"{source.store} sent the wrong bytes")
                outcome.suspects.append(source.store)
        except Unfit as why:
            outcome.failures.append(f"{source.store} {why}")
        piece.discard()

    def _get(self, source: Source, piece: Piece, patience: int, slowest: int) -> Facts | None:
        while True:
            had = piece.into.tell()
            try:
                facts = self._stores.get(
                    source.url, piece.into, piece.size, piece.moved, patience, piece.rest(), slowest
                )
                return None if had else facts
            except StoreFailure as failure:
                if piece.into.tell() > had and piece.lacking <= 0:  # It broke off after the last byte.
                    return None
                crawls = isinstance(failure, TooSlow) and (slowest > 1 or patience == HASTY)
                if crawls or piece.into.tell() < had + HEADWAY:
                    raise
            finally:
                if piece.into.tell() > had:
                    piece.senders.add(source.store)

    def _note(self, failure: StoreFailure, source: Source, outcome: Outcome) -> None:
        outcome.failures.append(f"{source.store}{'' if failure.status else ' is not answering'}: {failure}")
        outcome.unanswered |= failure.passing
        if isinstance(failure, DeadServer):
            self._silences[source.store] = 1  # It comes after the others, and is not given up.
        elif failure.status is None:
            self._silences[source.store] += 1
        elif failure.status in (404, 410, 416) or isinstance(failure, OtherSize):
            outcome.suspects.append(source.store)
