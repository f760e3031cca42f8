"""What an import last took from Rucio, so that a repeat can tell Rucio's changes from an operator's."""

from collections.abc import Mapping

from kestrel.catalogue.db.transaction import Tx

VALUES = "SELECT thing, value FROM imported_values"
NOTE = """INSERT INTO imported_values SELECT * FROM unnest($1::text[], $2::text[])
    ON CONFLICT (thing) DO UPDATE SET value = excluded.value"""


async def values(tx: Tx) -> dict[str, str]:
    return {row["thing"]: row["value"] for row in await tx.rows(VALUES)}


async def note(tx: Tx, taken: Mapping[str, str]) -> None:
    await tx.for_all(NOTE, sorted(taken.items()))
