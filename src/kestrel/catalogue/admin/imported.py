"""What an import last took from Rucio, so that a repeat can tell Rucio's changes from an operator's."""

from collections.abc import Mapping

from kestrel.catalogue.db.transaction import Tx

PAGE = "SELECT thing, value FROM imported_values WHERE thing > $1 ORDER BY thing LIMIT 1000"
NOTE = """INSERT INTO imported_values SELECT * FROM unnest($1::text[], $2::text[])
    ON CONFLICT (thing) DO UPDATE SET value = excluded.value"""


async def page(tx: Tx, after: str) -> list[tuple[str, str]]:
    return [(row["thing"], row["value"]) for row in await tx.rows(PAGE, after)]


async def note(tx: Tx, taken: Mapping[str, str]) -> None:
    await tx.for_all(NOTE, sorted(taken.items()))
