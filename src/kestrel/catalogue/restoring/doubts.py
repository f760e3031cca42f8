"""Access after a restore, when no catalogue can say what was taken away since the backup. Any of it may have been."""

import secrets

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import careful
from kestrel.catalogue.people import passwords
from kestrel.model.accounts import ROOT
from kestrel.model.events import Event

KEYS = "SELECT id, private_pem, signs_from FROM signing_keys"
DROP_KEYS = "DELETE FROM signing_keys"
ADD_KEYS = "INSERT INTO signing_keys SELECT * FROM unnest($1::text[], $2::text[], $3::timestamptz[])"
SUSPEND = "UPDATE accounts SET status = 'suspended' WHERE status = 'active' AND name <> $1 RETURNING name"
LEAVE_ROOT = """DELETE FROM memberships m USING identities i, accounts a
    WHERE i.id = m.identity AND a.id = m.account AND a.name = $1 AND i.name <> $1 RETURNING i.name"""
LOCK = "UPDATE identities SET password_hash = $2 WHERE name <> $1 AND password_hash IS NOT NULL RETURNING name"

Keys = list[tuple[object, ...]]


async def keys(tx: Tx) -> Keys:
    return list(map(tuple, await tx.rows(KEYS)))


async def withhold_access(tx: Tx, sound_keys: Keys) -> list[str]:
    """From all but root, who can give it back. Returns what people have lost by it."""
    await tx.execute(DROP_KEYS)
    await tx.for_all(ADD_KEYS, sound_keys)
    suspended = await tx.column(SUSPEND, ROOT)
    locked = await tx.column(LOCK, ROOT, await passwords.hashed(secrets.token_hex()))
    off = await careful.withhold(tx)
    tx.events += [Event("setting.changed", detail=words) for words in off]
    return [
        "No catalogue here can say what access was taken away since the backup, so its signing keys are withdrawn, "
        f"and only root can sign in. Accounts suspended: {len(suspended):,}. Passwords to set anew: {len(locked):,}.",
        *(f"{who} may no longer act as root." for who in await tx.column(LEAVE_ROOT, ROOT)),
        *off,
    ]
