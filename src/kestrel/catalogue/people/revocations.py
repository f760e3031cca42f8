"""Keeps a restore from giving back access that was taken away since its backup.

Nothing is granted from the replaced catalogue, since an intruder may be the reason for the restore.
"""

import secrets
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import passwords
from kestrel.model.accounts import ROOT

SQL = statements_beside(__file__)

Rows = list[tuple[object, ...]]


class Access(NamedTuple):
    founded_at: datetime  # Tells one cluster's line of catalogues from another's.
    keys: Rows
    accounts: Rows
    members: Rows
    leavers: Rows


async def read(tx: Tx) -> Access:
    tables = [list(map(tuple, await tx.rows(query))) for query in (SQL.keys, SQL.accounts, SQL.members, SQL.leavers)]
    return Access(await tx.value(SQL.founded_at, ROOT), *tables)


async def repeat(tx: Tx, newer: Access) -> list[str]:
    """Returns what people have lost by it. Root is left alone, so that someone can mend the rest."""
    if newer.founded_at != await tx.value(SQL.founded_at, ROOT):
        return ["The backup is of another cluster, so revoke again what was revoked there since."]
    if newer.keys:  # Only someone with the catalogue's own password can add one.
        await tx.execute(SQL.drop_keys)
        await tx.for_all(SQL.add_keys, newer.keys)
    newcomers = await tx.for_all(SQL.add_shut_out, newer.accounts)
    await tx.for_all(SQL.note_leavers, newer.leavers)
    # With no hash at all, the grid file's first password would be set again.
    unknown = await passwords.hashed(secrets.token_hex())
    identities, accounts, hashes = ([row[column] for row in newer.members] for column in range(3))
    locked = await tx.column(SQL.lock, identities, hashes, unknown, ROOT)
    locked += await tx.column(SQL.add_locked, identities, hashes, unknown)
    return [
        *(f"{name} stays shut out." for (name,) in (*newcomers, *await tx.for_all(SQL.shut_out, newer.accounts))),
        *(f"{name} is still no administrator." for (name,) in await tx.for_all(SQL.demote, newer.accounts)),
        *(f"{who} stays out of {name}." for who, name in await tx.rows(SQL.drop_members, identities, accounts, ROOT)),
        *(f"{who} needs a new password." for who in locked),
    ]
