"""Up to version 0.5, what Rucio's client wrote was deleted or forgotten if its registration failed."""

from kestrel.catalogue.db.transaction import Tx

_KEEP = """DELETE FROM loose_paths l WHERE store > $1::bigint AND store <= $2::bigint AND EXISTS (
    SELECT FROM regexp_match(l.path, '([0-9a-f]{1,16})-([0-9a-f]{16})$') found, early_paths e
    WHERE e.file = ('x' || lpad(found[1], 16, '0'))::bit(64)::bigint
        AND e.incarnation = ('x' || found[2])::bit(64)::bigint AND e.store = l.store OFFSET 0)"""
_LOOK_AT = "UPDATE early_paths SET due = expires_at WHERE file > $1 AND file <= $2 AND due IS NULL"


async def keep(tx: Tx, after: int, last: int) -> None:
    await tx.execute(_KEEP, after, last)


async def look_at(tx: Tx, after: int, last: int) -> None:
    """Each is now looked at until it is seen empty."""
    await tx.execute(_LOOK_AT, after, last)
