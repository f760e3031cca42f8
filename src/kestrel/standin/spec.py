"""What one stand-in process serves."""

import msgspec

from kestrel.standin.dialects import Dialect

PREFIX = "/data/"


class TapeSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Times are in seconds."""

    archive_delay: float = 0.3  # From a write until the file is on tape and leaves the buffer.
    drives: int = 4
    mount_delay: float = 0.3
    drive_rate: float = 400e6  # Bytes a second.
    buffer: int | None = None  # Bytes of recalled files that can be held; None if unlimited.


class StoreSpec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    port: int
    root: str  # Holds the replicas and nothing else.
    state: str  # Holds the log, the fault switch and the record of deleted background files.
    tape: TapeSpec | None = None
    rate: float | None = None  # Bytes a second, each way.
    linger: float = 30.0  # Seconds for which a client that has hung up may still be sending. See `link.Uplink`.
    delay: float = 0.0  # Seconds added to each request.
    stream_rate: float | None = None  # Of each single transfer.
    disk_rate: float | None = None  # Of all reads and writes together. With it, a copy within the store uses no link.
    summing_rate: float | None = None  # Of each reading for a checksum.
    region: str = ""  # With one, another store's requests take one of the next two in place of `delay`.
    near_delay: float = 0.0
    far_delay: float = 0.0
    log_readings: bool = False
    sync: bool = True
    capacity: int | None = None  # Bytes.
    dialect: Dialect = Dialect()
    synthetic: bool = False  # Serves background files computed from their names.
    processes: int = 1  # How many processes share this port. Each gets its share of the rate.

    def __post_init__(self) -> None:
        if self.processes > 1 and (self.tape or self.capacity is not None):
            raise ValueError(f"Store {self.name} has tape or a capacity, so it must be served by one process.")


class StandinSpec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    host: str  # As it stands in the stores' URLs, which are their tokens' audiences.
    cert_file: str
    key_file: str
    ca_file: str | None
    issuer: str
    stores: list[StoreSpec]
    bind: str | None = None  # The address to listen on, if not `host`.

    def url(self, store: StoreSpec) -> str:
        return f"https://{self.host}:{store.port}{PREFIX}"
