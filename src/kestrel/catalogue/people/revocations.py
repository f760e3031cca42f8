"""Keeps a restore from giving back access that was taken away since its backup.

Nothing is granted from the replaced catalogue, since an intruder may be the reason for the restore.
"""

import secrets
from datetime import datetime
from typing import Any, NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.catalogue.people import passwords
from kestrel.model.accounts import ROOT
from kestrel.model.settings import (
    API_PROXIES,
    OIDC_AUDIENCE,
    OIDC_GROUPS,
    OIDC_GROUPS_CLAIM,
    OIDC_ISSUER,
    OIDC_SCOPE,
    Setting,
)

SQL = statements_beside(__file__)

_TRUST: tuple[tuple[Setting[Any], ...], ...] = (
    (OIDC_ISSUER, OIDC_AUDIENCE, OIDC_SCOPE),
    (OIDC_GROUPS, OIDC_GROUPS_CLAIM),
    (API_PROXIES,),
)

Rows = list[tuple[object, ...]]


class Access(NamedTuple):
    founded_at: datetime  # Tells one cluster's line of catalogues from another's.
    keys: Rows
    store_keys: Rows  # Of S3 stores, by URL.
    accounts: Rows
    members: Rows
    leavers: Rows
    registrars: Rows
    webhooks: Rows
    trust: dict[str, str]  # The settings that say whose word on a caller is believed.


async def read(tx: Tx) -> Access:
    queries = (SQL.keys, SQL.store_keys, SQL.accounts, SQL.members, SQL.leavers)
    keys, store_keys, accounts, members, leavers = [list(map(tuple, await tx.rows(query))) for query in queries]
    registrars = await _if_it_has(tx, "registrars", SQL.registrars)
    webhooks = await _if_it_has(tx, "webhooks", SQL.webhooks)
    founded_at = await tx.value(SQL.founded_at, ROOT)
    return Access(founded_at, keys, store_keys, accounts, members, leavers, registrars, webhooks, await _trust(tx))


async def _if_it_has(tx: Tx, table: str, query: str) -> Rows:
    """The catalogue may be an earlier release's, and never have been migrated."""
    return list(map(tuple, await tx.rows(query))) if await tx.value(SQL.has_table, table) else []


async def repeat(tx: Tx, newer: Access) -> list[str]:
    """Returns what people have lost by it. Root is left alone, so that someone can mend the rest."""
    if newer.founded_at != await tx.value(SQL.founded_at, ROOT):
        return ["The backup is of another cluster, so revoke again what was revoked there since."]
    if newer.keys:  # Only someone with the catalogue's own password can add one.
        await tx.execute(SQL.drop_keys)
        await tx.for_all(SQL.add_keys, newer.keys)
    newcomers = await tx.for_all(SQL.add_shut_out, newer.accounts)
    await tx.for_all(SQL.note_leavers, newer.leavers)
    closed = {name for name, status, _, kind in newer.accounts if kind == "user" and status != "active"}
    await tx.for_all(SQL.note_put_out, (row[:2] for row in newer.members if row[1] in closed))
    # With no hash at all, the grid file's first password would be set again.
    unknown = await passwords.hashed(secrets.token_hex())
    identities, accounts, hashes = _columns(newer.members, 3)
    locked = await tx.column(SQL.lock, identities, hashes, unknown, ROOT)
    locked += await tx.column(SQL.add_locked, identities, hashes, unknown)
    await tx.for_all(SQL.tie_to_groups, (row[:2] for row in newer.members if row[3]))
    revoked = await tx.rows(SQL.drop_registrars, *_columns(newer.registrars, 3))
    removed = await tx.column(SQL.drop_webhooks, *_columns(newer.webhooks, 3))
    return [
        *(f"{name} keeps its newer keys." for (name,) in await tx.for_all(SQL.set_store_keys, newer.store_keys)),
        *(f"{name} stays shut out." for (name,) in (*newcomers, *await tx.for_all(SQL.shut_out, newer.accounts))),
        *(f"{name} is still no administrator." for (name,) in await tx.for_all(SQL.demote, newer.accounts)),
        *(f"{who} stays out of {name}." for who, name in await tx.rows(SQL.drop_members, identities, accounts, ROOT)),
        *(f"{who} needs a new password." for who in locked),
        *(f"{who} still may not register files of {scope} at {store}." for who, scope, store in revoked),
        *(f"Webhook {id_} is removed, since it was removed or given another URL after the backup." for id_ in removed),
        *await _distrust(tx, newer.trust),
    ]


def _columns(rows: Rows, count: int) -> list[list[object]]:
    return [[row[column] for row in rows] for column in range(count)]


async def _trust(tx: Tx) -> dict[str, str]:
    stated = {row["key"]: row["value"] for row in await tx.rows(SQL.settings)}
    return {one.key: stated.get(one.key, one.default) for group in _TRUST for one in group}


async def _distrust(tx: Tx, newer: dict[str, str]) -> list[str]:
    older = await _trust(tx)
    changed = [group[0].key for group in _TRUST if any(older[one.key] != newer[one.key] for one in group)]
    off = {key: "" for key in changed if older[key]}
    await settings.change(tx, off)
    return [f"{key} is switched off, since what it trusts was changed after the backup." for key in off]
