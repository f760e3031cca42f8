"""Which authority vouches for a subject, and the certificates that its tokens rest on."""

from collections.abc import Collection

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import CannotAuthenticate

SQL = statements_beside(__file__)


async def note_sign_in(tx: Tx, identity: int, authority: str, links: list[str], *, entitled: bool) -> None:
    """Unless a signing policy says that the authority is `entitled`, it must be the one that vouched first."""
    await tx.execute(SQL.bind, identity, authority, entitled)
    if (first := await tx.value(SQL.authority, identity)) != authority:
        raise CannotAuthenticate(f"This subject is known from {first}, and {authority} has no signing policy for it.")
    await tx.execute(SQL.note, identity, links)


async def links_in_use(tx: Tx) -> list[str]:
    return await tx.column(SQL.links)


async def revoke(tx: Tx, links: Collection[str]) -> None:
    """All tokens of those who have signed in by one of these, and those that they minted."""
    await tx.execute(SQL.begin_revoking)
    await tx.execute(SQL.revoke, list(links))
