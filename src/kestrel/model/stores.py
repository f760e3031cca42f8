"""A store: one disk or tape endpoint."""

import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from enum import StrEnum
from functools import lru_cache
from typing import Any, NamedTuple, cast

from kestrel.model.access_keys import AccessKeys
from kestrel.model.timeline import LEVEL, Timeline, WallTime


class StoreKind(StrEnum):
    """The storage system. `decisions.store_kinds` says how far each is believed."""

    XROOTD = "xrootd"  # One server.
    XROOTD_CLUSTER = "xrootd-cluster"  # Data servers behind a redirector.
    DCACHE = "dcache"
    EOS = "eos"
    STORM = "storm"
    S3 = "s3"
    STANDIN = "standin"
    OTHER = "other"


class Seal(StrEnum):
    """How an upload gets to a path for which its client has no token."""

    MOVE = "move"
    COPY = "copy"


class Sync(StrEnum):
    """The operator's word on a store's syncs. Without one, its trial decides."""

    # dCache syncs each copy that it pulls, and EOS does when asked. Uploads then take seconds at a grid that has no
    # XRootD. It is off because no trial can see it, and a site can undo it. See journal/synced-uploads.md.
    TRUSTED = "trusted"
    OFF = "off"  # Kestrel asks for none.


COMPUTED_ATTRIBUTES = ("rse", "type", "rse_type", "istape")  # They follow from a store's name and type.
NO_REPORT = "none"  # As a store's `space_report`.


@lru_cache(maxsize=10_000)
def as_place(value: str) -> str:
    """Values that differ only in case or spaces are one place, or a slip would put two copies into one building."""
    return "".join(unicodedata.normalize("NFKC", value).casefold().split())


class FreeSpace(NamedTuple):
    bytes: int
    at: datetime  # When the store measured it, or now if it names a later time.
    stamp: float | None = None  # The time that it names.
    share: str | None = None  # Of the report, as a URL. Other stores may be in it too.


class Abilities(NamedTuple):
    """What a trial has found at a store."""

    moves_safely: bool = False  # A move puts an upload out of its writer's reach.
    moving_servers: tuple[str, ...] = ()  # Behind a redirector: the roots at the data servers where it does.
    move_problem: str | None = None
    syncs: bool = False  # Kestrel's checksum program answers there.
    syncs_on_request: bool = False  # Over root://.
    sync_problem: str | None = None

    @property
    def tried(self) -> bool:
        return self.moves_safely or self.move_problem is not None


class Downtime(NamedTuple):
    start: WallTime
    end: WallTime | None = None  # None until it is cancelled.

    def over(self, now: WallTime) -> bool:
        return self.end is not None and self.end <= now

    def covers(self, now: WallTime) -> bool:
        return self.start <= now and not self.over(now)


def own_columns(row: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    """Of a store's row. The next release may have added others."""
    return {column: value for column, value in row if column in Store.__dataclass_fields__}


@dataclass(frozen=True, slots=True)
class Store:
    id: int
    name: str
    url: str  # Kestrel's root at the store, ending in a slash. Every replica path is relative to it.
    tape: bool = False
    attributes: Mapping[str, str] = field(default_factory=dict)
    capacity: int | None = None  # Bytes; None if unlimited. See `limit`.
    cache: bool = False  # Keeps unlocked replicas until their room is needed.
    settling: timedelta = timedelta(minutes=10)  # How long after a write the store may still lose it.
    max_inbound: int = 200  # Copies in flight, over all movers.
    max_outbound: int = 200
    can_read: bool = True  # The operator's switches.
    can_write: bool = True
    can_delete: bool = True
    draining: bool = False
    heirs: str | None = None  # While it drains, and after: the stores that stand in for it where too few others stay.
    heirs_at: datetime | None = None  # When they were named.
    downtimes: tuple[Downtime, ...] = ()  # In the order of their starts.
    sick_reading_since: datetime | None = None  # The breakers.
    sick_writing_since: datetime | None = None
    sickness: str | None = None
    marker: str | None = None  # A folder that it has shown under its root. A store that lacks it has lost its mount.
    next_marker: str | None = None  # The name of its next one. None only for a store that is being tried out.
    former_markers: tuple[str, ...] = ()  # Those on which another cluster may rely, since a restore. They are to go.
    shows: Mapping[str, int] = field(default_factory=dict)  # Other stores' markers in it: by path, that store.
    marked_at: tuple[str, ...] = ()  # Behind a redirector: the marker's URLs at the data servers that have had it.
    unmarked: tuple[str, ...] = ()  # And at those that lack it now.
    read_urls: tuple[str, ...] = ()  # The same root in other schemes, for readers that ask for them.
    space_report: str | None = None  # The URL of its report of free space. None for the usual way of its kind.
    reported_capacity: int | None = None  # The free space in its last report, plus what Kestrel then had there.
    reported_at: datetime | None = None
    report_stamp: float | None = None
    report_problem: str | None = None
    full_until: datetime | None = None  # It has refused copies for lack of room, and counts as full until then.
    full_with: int | None = None  # The bytes that Kestrel had there when it last did.
    full_limit: int | None = None  # Its `limit` then.
    reopened_at: datetime | None = None  # When the last downtime ended that is no longer in `downtimes`.
    rooted_at: datetime | None = None  # When it got its URL. What lay there before is not of Kestrel's making.
    kind: StoreKind | None = None  # None if it was never stated.
    token_base: str | None = None  # The folder from which it counts the paths in a token, if not that of its URL.
    failed_test: str | None = None  # What its last `kestrel store test` found wrong.
    seal: Seal | None = None  # The operator's choice. See `decisions.store_habits.seal_of`.
    # The site's word that its checksums are true to the bytes: a disk reads the file for each, and a tape system
    # checks its own tapes. It spares each deletion a copy of its witness, or a recall. It is off because rot behind a
    # checksum that is only cached then costs the file. See journal/rotten-witness.md.
    fresh_sums: bool = False
    # The operator's word that only Kestrel writes here, and that nothing here is a link or another store's root. It
    # lets Kestrel delete paths that it did not name. It is off because WebDAV cannot delete on condition, so a site's
    # write could go with them. None if nobody has said, since it got its URL. See journal/exclusive-stores.md.
    exclusive: bool | None = False
    sync: Sync | None = None
    moves_safely: bool = False  # These six are its `abilities`.
    moving_servers: tuple[str, ...] = ()
    move_problem: str | None = None
    syncs: bool = False
    syncs_on_request: bool = False
    sync_problem: str | None = None
    marker_since: datetime | None = None  # When it got this marker, URL and kind.
    keys: AccessKeys | None = None  # Of an S3 store.
    adopts: bool | None = False  # Some cell may list a path of the site's there. None until they have been asked.
    # Earlier stores from which it has yet to be told apart. It only ever shrinks, so it moves no rule.
    unsearched: tuple[int, ...] = ()
    redirects_plain: bool = False  # It has sent a reader to plain http, though its operator has not allowed that.
    readers: tuple[str, ...] = ()  # The URLs of the processes that sum its files at its site.
    reader_tests: Mapping[str, str] = field(default_factory=dict)  # By reader: what its last trial found wrong, or "".
    closed_since: datetime | None = field(default=None, compare=False)  # For writing, as far as this cell knows.
    timeline: Timeline = field(default=LEVEL, compare=False, repr=False)  # Downtimes are by the time of day.

    def __post_init__(self) -> None:
        """The catalogue gives plain lists and text."""
        object.__setattr__(self, "read_urls", tuple(self.read_urls))
        object.__setattr__(self, "readers", tuple(self.readers or ()))
        object.__setattr__(self, "reader_tests", self.reader_tests or {})
        object.__setattr__(self, "marked_at", tuple(self.marked_at))
        object.__setattr__(self, "moving_servers", tuple(self.moving_servers))
        object.__setattr__(self, "former_markers", tuple(self.former_markers))
        object.__setattr__(self, "unmarked", tuple(self.unmarked))
        object.__setattr__(self, "unsearched", tuple(self.unsearched or ()))
        object.__setattr__(self, "redirects_plain", bool(self.redirects_plain))
        object.__setattr__(self, "downtimes", tuple(Downtime(*pair) for pair in self.downtimes))
        object.__setattr__(self, "kind", self.kind and StoreKind(self.kind))
        object.__setattr__(self, "seal", self.seal and Seal(self.seal))
        object.__setattr__(self, "sync", self.sync and Sync(self.sync))
        if isinstance(packed := cast(object, self.keys), str):
            object.__setattr__(self, "keys", AccessKeys(*packed.split()))

    @property
    def former_suffix(self) -> str:
        """Ends its name if a restore brings it back after another store has taken that. Its rules have the old one."""
        return f"_FORMER_{self.id}"

    @property
    def site_name(self) -> str:
        """As it is spelt, for people and for expressions."""
        return self.attributes.get("site", self.name)

    @property
    def site(self) -> str:
        """The same for all stores of one site."""
        return as_place(self.site_name)

    @property
    def without_tls(self) -> bool:
        """The operator trusts the network between it and its users."""
        return self.attributes.get("without_tls", "").lower() == "true"

    @property
    def abilities(self) -> Abilities:
        return Abilities(*(getattr(self, name) for name in Abilities._fields))

    @property
    def dialect(self) -> tuple[object, ...]:
        """When any of this changes, earlier tests of it no longer count."""
        return self.url, self.kind, self.token_base, self.tape

    @property
    def syncs_when_summing(self) -> bool:
        """Kestrel's checksum program answers there, and its syncs are believed."""
        return self.syncs and self.sync is not Sync.OFF

    @property
    def sums_afresh(self) -> bool:
        """Each request for a checksum costs it a reading of the file, and finds rot."""
        return (self.fresh_sums or self.syncs) and not self.tape

    @property
    def in_use(self) -> bool:
        return self.can_read or self.can_write or self.can_delete

    @property
    def awaits_marker(self) -> bool:
        """It serves reads, and is trusted with nothing else."""
        return self.marker is None and self.next_marker is not None

    @property
    def contested(self) -> bool:
        """Another cluster may delete its copies. One that is only read may never let itself be claimed."""
        return bool(self.former_markers) and (self.can_write or self.can_delete)

    @property
    def bears_witness(self) -> bool:
        return not self.awaits_marker and not self.contested

    @property
    def marked_by_site(self) -> bool:
        """Kestrel cannot make its marker. A cluster's server without its mount looks like one that is new."""
        return self.kind is StoreKind.XROOTD_CLUSTER or not self.can_write

    @property
    def may_be_bare(self) -> bool:
        """Its root may be a mount point, which looks the same without its disk as with an empty one."""
        return self.kind in (None, StoreKind.OTHER, StoreKind.XROOTD, StoreKind.XROOTD_CLUSTER, StoreKind.STORM)

    def overlaps(self, other: "Store") -> bool:
        """One may be a folder of the other, or another name for it. So they are one place for a rule's copies."""
        return other.id in self.shows.values() or self.id in other.shows.values()

    def may_overlap(self, other: "Store") -> bool:
        """Also while the search for one within the other has not ended."""
        return self.overlaps(other) or other.id in self.unsearched or self.id in other.unsearched

    @property
    def entangled(self) -> bool:
        """Of two stores that may overlap, one is."""
        return bool(self.shows or self.unsearched)

    @property
    def max_readings(self) -> int:
        """Of large files at once, beside its copies in flight."""
        return min(self.max_inbound, self.max_outbound)

    @property
    def sound_readers(self) -> list[str]:
        return [url for url in self.readers if self.reader_tests.get(url) == ""]

    @property
    def reads_by_copy(self) -> bool:
        """Whether a copy within it is a way to read a large file. S3 may copy an object without reading it."""
        return not self.sums_afresh and self.kind is not StoreKind.S3 and self.max_readings >= 10

    @property
    def lost_markers(self) -> set[str]:
        """Their URLs, at the data servers that had one and lack it now. Only a cluster's record is kept up."""
        return set(self.unmarked) & set(self.marked_at) if self.kind is StoreKind.XROOTD_CLUSTER else set()

    @property
    def is_only_closed(self) -> bool:
        """Nothing but its switch for writing keeps new copies away."""
        return not (self.can_write or self.draining or self.failed_test or self.redirects_plain)

    @property
    def takes_rules(self) -> bool:
        """It may be chosen for new copies."""
        return self.can_write and not self.failed_test and not self.redirects_plain

    @property
    def limit(self) -> int | None:
        """The bytes that Kestrel may have there: what the operator allows, or what the store has room for if less."""
        if self.reported_capacity is None or self.capacity is None:
            return self.reported_capacity if self.capacity is None else self.capacity
        return min(self.capacity, self.reported_capacity)

    @property
    def report_source(self) -> tuple[object, ...]:
        """When any of this changes, earlier reports of its space no longer count."""
        return self.url, self.kind, self.tape, self.space_report

    @property
    def sick(self) -> bool:
        """Either breaker has tripped."""
        return self.sick_reading_since is not None or self.sick_writing_since is not None

    @property
    def down(self) -> bool:
        """Both breakers have tripped. It gets nothing but pings."""
        return self.sick_reading_since is not None and self.sick_writing_since is not None

    def is_full(self, now: datetime) -> bool:
        return self.full_until is not None and now < self.full_until

    def in_downtime(self, now: datetime) -> bool:
        return bool(self.downtimes) and any(one.covers(self.timeline.to_wall(now)) for one in self.downtimes)

    def down_until(self, now: datetime) -> WallTime | None:
        """The end of the downtime that it is in, if there is one and that has an end."""
        ends = [one.end for one in self.downtimes if one.covers(self.timeline.to_wall(now))]
        return max(filter(None, ends)) if ends and all(ends) else None

    def last_reopened(self, now: datetime) -> datetime | None:
        """When it last came out of a downtime. That is now, if it is in one."""
        wall = self.timeline.to_wall(now)
        begun = (one for one in self.downtimes if one.start <= wall)
        ends = (self.timeline.from_wall(one.end) if one.end and one.over(wall) else now for one in begun)
        return max(filter(None, (self.reopened_at, *ends)), default=None)

    def is_unwell(self, now: datetime) -> bool:
        """Copies to it have to wait, though rules may choose it."""
        return (
            self.sick_writing_since is not None or self.in_downtime(now) or (self.awaits_marker and self.marked_by_site)
        )

    def readable(self, now: datetime) -> bool:
        return self.can_read and not self.in_downtime(now)

    def writable(self, now: datetime) -> bool:
        return self.can_write and not (self.draining or self.redirects_plain or self.in_downtime(now))

    def takes_scratch(self, now: datetime) -> bool:
        """A copy that is made only to read another can be written, and will go again."""
        return self.writable(now) and self.can_delete and self.reads_by_copy

    def open_for_deletion(self, now: datetime) -> bool:
        return self.can_delete and not self.in_downtime(now)


def how_to_mark(names: Sequence[str]) -> str:
    """For stores that are not exclusive."""
    store, there = (names[0], "there") if len(names) == 1 else ("STORE", "at one")
    return (
        f"Adopted and dark files are never deleted at {', '.join(names)}, for lack of the mark. If only Kestrel writes "
        f"{there}, and it holds no link and no other store, run `kestrel store set {store} --exclusive`."
    )
