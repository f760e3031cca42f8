"""When the things that a restore carries over were last changed.

A catalogue that went on from an older backup, or from an old disk, differs from a backup in much that it never changed.
"""

import json
from collections.abc import Mapping
from datetime import datetime

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.accounts import is_x509
from kestrel.model.subjects import respelt

FIRST_TO_NOTE = "1362_last_changes"
_ADD = """INSERT INTO last_changes SELECT kind, ARRAY(SELECT jsonb_array_elements_text(key::jsonb)), at
    FROM unnest($1::text[], $2::text[], $3::timestamptz[]) n (kind, key, at)"""

Thing = tuple[str, ...]  # Its kind and its key.
Changes = Mapping[Thing, datetime]

BEGINNING: Thing = ("restore",)  # With this, they have been noted ever since a restore began the catalogue.


async def read(tx: Tx) -> Changes:
    if not await tx.value("SELECT to_regclass('last_changes') IS NOT NULL"):  # An earlier release's catalogue.
        return {}
    changes: dict[Thing, datetime] = {}
    for kind, key, at in await tx.rows("SELECT kind, key, at FROM last_changes ORDER BY at"):
        changes[kind, *key] = at
        if kind == "members" and is_x509(key[0]):  # 0.6 noted a subject as it was entered.
            changes[kind, respelt(key[0]), *key[1:]] = at
    return changes


async def write(tx: Tx, changes: Changes) -> None:
    await tx.execute("DELETE FROM last_changes")
    await tx.for_all(_ADD, [(kind, json.dumps(key), at) for (kind, *key), at in changes.items()])


def since(known: Changes, theirs: Changes) -> Changes:
    return {thing: at for thing, at in theirs.items() if thing not in known or at > known[thing]}
