"""Uploads that were open at a restore. The catalogue that was replaced may have confirmed them, and moved them."""

from collections.abc import Iterable

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)


async def note_all(tx: Tx) -> None:
    await tx.execute(SQL.note_all)


async def among(tx: Tx, files: list[int]) -> set[int]:
    """Their incarnations."""
    return set(await tx.column(SQL.among, files)) if files else set()


def forget(tx: Tx, ended: Iterable[tuple[int, int]]) -> None:
    """Each is a file and an incarnation."""
    tx.defer(SQL.forget, list(ended))
