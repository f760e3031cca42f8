"""What the machines say of their certificates and disks. One that has been silent for an hour may have been retired."""

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.measures import Disk, Machine

ALL = "SELECT host, certificates_end, disks FROM machines WHERE seen_at > catalogue_now() - interval '1h' ORDER BY 1"
REPORT = """INSERT INTO machines VALUES ($1, catalogue_now(), $2, $3, $4, catalogue_now())
    ON CONFLICT (host) DO UPDATE
    SET seen_at = excluded.seen_at, certificates_end = $2, disks = $3, release = $4, release_at = excluded.seen_at"""


async def listed(tx: Tx) -> list[Machine]:
    return [Machine(host, end, [Disk(*disk) for disk in disks]) for host, end, disks in await tx.rows(ALL)]


async def report(tx: Tx, machine: Machine, release: str | None = None) -> None:
    """`release` is that of everything on it."""
    await tx.execute(REPORT, *machine, release)
