"""Keeps a restore from giving back access that was taken away since its backup.

Nothing is granted from the replaced catalogue, since an intruder may be the reason for the restore.
"""

import json
import secrets
from collections.abc import Container, Iterable
from datetime import datetime
from typing import Any, NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import careful, last_changes
from kestrel.catalogue.grid.last_changes import Changes, Thing
from kestrel.catalogue.people import passwords, registrars
from kestrel.model.accounts import ROOT, is_x509
from kestrel.model.subjects import respelt

SQL = statements_beside(__file__)

# For each kind of `last_changes`: how many columns of its statement are the key.
_KEYED = {
    **dict.fromkeys(("store_keys", "accounts", "admins", "passwords", "scopes", "webhooks", "settings"), 1),
    "keys": 0,
    "members": 2,
    "registrars": 3,
}
_NOTED_SETTINGS = "oidc.", "api."  # `last_changes` has no word on the others, so they always count.
SECRETS = {"keys", "store_keys", "webhooks"}
RIGHTS = _KEYED.keys() - {"keys", "store_keys"}
_HANDED_ON = "leavers", "shut_out_people", "reserved_names", "revocations", "departures", "revoked_people"
# The live catalogue may be an earlier release's, and never have been migrated. These statements need that table.
_NEEDS = {name: name for name in ("registrars", "webhooks", *_HANDED_ON)} | {"shut_out_people": "revocations"}

Rows = list[tuple[Any, ...]]


class Access(NamedTuple):
    founded_at: datetime  # Tells one cluster's line of catalogues from another's.
    rows: dict[str, Rows]  # By their statement's name.
    changes: Changes

    def only(self, changed: Container[Thing], backup: "Access", kinds: Iterable[str]) -> "Access":
        """Of these kinds, what it has not changed is as in the backup."""
        rows = dict(self.rows)
        for kind in kinds:
            width = _KEYED[kind]
            noted = (row for row in backup.rows[kind] if kind != "settings" or row[0].startswith(_NOTED_SETTINGS))
            unchanged = [row for row in noted if (kind, *row[:width]) not in changed]
            keys = {row[:width] for row in unchanged}
            rows[kind] = unchanged + [row for row in rows[kind] if row[:width] not in keys]
        return self._replace(rows=rows)


async def read(tx: Tx) -> Access:
    rows = {}
    for kind in (*_KEYED, *_HANDED_ON, "stores"):
        has_it = kind not in _NEEDS or await tx.value(SQL.has_table, _NEEDS[kind])
        rows[kind] = list(map(tuple, await tx.rows(getattr(SQL, kind)))) if has_it else []
    users = {name for name, _ in rows["passwords"]}
    for kind in "members", "shut_out_people", "leavers":  # 0.6 kept a subject as it was entered.
        rows[kind] = [(respelt(who) if is_x509(who) and who not in users else who, *rest) for who, *rest in rows[kind]]
    return Access(await tx.value(SQL.founded_at, ROOT), rows, await last_changes.read(tx))


async def repeat(tx: Tx, newer: Access) -> list[str]:
    """Returns what people have lost by it. Root is left alone, so that someone can mend the rest."""
    if newer.founded_at != await tx.value(SQL.founded_at, ROOT):
        return ["The backup is of another cluster, so revoke again what was revoked there since."]
    rows = newer.rows
    if rows["keys"]:  # Only someone with the catalogue's own password can add one.
        await tx.execute(SQL.drop_keys)
        await tx.for_all(SQL.add_keys, rows["keys"])
    removed = await tx.column(SQL.drop_webhooks, *_columns(rows["webhooks"], 3))
    return [
        *(f"{name} keeps its newer keys." for (name,) in await tx.for_all(SQL.set_store_keys, rows["store_keys"])),
        *await _shut_out(tx, rows),
        *await _lock(tx, rows["passwords"]),
        *(
            f"The scope {scope} had passed to {owner}, so it is root's until you give it to someone."
            for scope, owner in await tx.rows(SQL.take_scopes, *_columns(rows["scopes"], 2), ROOT)
        ),
        *await _narrow_grants(tx, rows["registrars"]),
        *(f"Webhook {id_} is removed, since it was removed or given another URL after the backup." for id_ in removed),
        *await careful.keep(tx, dict(rows["settings"]), {name: json.loads(row) for name, row in rows["stores"]}),
    ]


async def _shut_out(tx: Tx, rows: dict[str, Rows]) -> list[str]:
    accounts, members = rows["accounts"], rows["members"]
    await tx.for_all(SQL.add_revocations, rows["revocations"] + rows["departures"] + rows["revoked_people"])
    newcomers = await tx.for_all(SQL.add_shut_out, accounts)
    await tx.for_all(SQL.note_leavers, rows["leavers"])
    users = {name: status for name, status, kind, _ in accounts if kind == "user"}
    made_for = {name: who for who, name, by_group in members if by_group and name in users}
    await tx.for_all(SQL.reserve, [(name, made_for.get(name)) for name, *_ in accounts] + rows["reserved_names"])
    closed = {name for name, status in users.items() if status != "active"}
    entered = [(who, name) for who, name, by_group in members if name in (closed if by_group else users)]
    await tx.for_all(SQL.note_put_out, entered)
    await tx.for_all(SQL.tie_to_groups, (row[:2] for row in members if row[2]))
    suspended = await tx.for_all(SQL.shut_out, (row[:2] for row in accounts))
    demoted = await tx.column(SQL.demote, *_columns(rows["admins"], 1), ROOT)
    left = await tx.rows(SQL.drop_members, *_columns(members, 2), ROOT)
    left += await tx.for_all(SQL.drop_shut_out, (row[:1] for row in rows["shut_out_people"] if row[1] in closed))
    await tx.execute(SQL.clear_members)
    return [
        *(f"{name} stays shut out." for (name,) in (*newcomers, *suspended)),
        *(f"{name} is still no administrator." for name in demoted),
        *(f"{who} stays out of {name}." for who, name in left),
    ]


async def _lock(tx: Tx, hashes: Rows) -> list[str]:
    """With no hash at all, the grid file's first password would be set again."""
    unknown = await passwords.hashed(secrets.token_hex())
    locked = await tx.column(SQL.lock, *_columns(hashes, 2), unknown, ROOT)
    locked += await tx.column(SQL.add_locked, *_columns(hashes, 1), unknown)
    return [f"{who} needs a new password." for who in locked]


async def _narrow_grants(tx: Tx, grants: Rows) -> list[str]:
    notes, newer = [], {row[:3]: registrars.folders(row[1], row[3]) for row in grants}
    for who, scope, store, under in await tx.rows(SQL.registrars):
        was, became = registrars.folders(scope, under), newer.get((who, scope, store), [])
        both = sorted(one for one in {*was, *became} if all(registrars.reaches(its, one) for its in (was, became)))
        if not set(was) <= set(both):
            await tx.execute(SQL.narrow_grant, who, scope, store, both)
            but = f", but for those under {', '.join(both)}" * bool(both)
            notes.append(f"{who} still may not register files of {scope} at {store}{but}.")
    return notes


def _columns(rows: Rows, count: int) -> list[list[object]]:
    return [[row[column] for row in rows] for column in range(count)]
