"""A store: one disk or tape endpoint."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime, timedelta


@dataclass(frozen=True, slots=True)
class Store:
    id: int
    name: str
    url: str  # Kestrel's root at the store, ending in a slash. Every replica path is relative to it.
    tape: bool = False
    attributes: Mapping[str, str] = field(default_factory=dict)
    capacity: int | None = None  # Bytes; None if unlimited.
    cache: bool = False  # Keeps unlocked replicas until their room is needed.
    settling: timedelta = timedelta(minutes=10)  # How long after a write the store may still lose it.
    max_inbound: int = 200  # Copies in flight, over all movers.
    max_outbound: int = 200
    can_read: bool = True  # The operator's switches.
    can_write: bool = True
    can_delete: bool = True
    draining: bool = False
    down_from: datetime | None = None  # Scheduled downtime.
    down_until: datetime | None = None
    sick_reading_since: datetime | None = None  # The breakers.
    sick_writing_since: datetime | None = None
    sickness: str | None = None
    marker: str | None = None  # A folder that Kestrel made under the root. A store that lacks it has lost its mount.
    rooted_at: datetime | None = None  # When it got its URL. What lay there before is not of Kestrel's making.

    @property
    def site(self) -> str:
        return self.attributes.get("site", self.name)

    @property
    def sick(self) -> bool:
        """Either breaker has tripped."""
        return self.sick_reading_since is not None or self.sick_writing_since is not None

    @property
    def down(self) -> bool:
        """Both breakers have tripped. It gets nothing but pings."""
        return self.sick_reading_since is not None and self.sick_writing_since is not None

    def in_downtime(self, now: datetime) -> bool:
        return self.down_from is not None and self.down_from <= now and (not self.down_until or now < self.down_until)

    def readable(self, now: datetime) -> bool:
        return self.can_read and not self.in_downtime(now)

    def writable(self, now: datetime) -> bool:
        return self.can_write and not self.draining and not self.in_downtime(now)

    def open_for_deletion(self, now: datetime) -> bool:
        return self.can_delete and not self.in_downtime(now)
