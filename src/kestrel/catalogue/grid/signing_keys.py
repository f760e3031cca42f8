"""The keys that sign storage tokens."""

from datetime import timedelta

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.events import Event
from kestrel.model.settings import API_URL_LIFE, UPLOAD_WINDOW

_OUR_TOKENS = timedelta(days=1)  # Longer than any token that the daemons sign for themselves.
_ADD = "INSERT INTO signing_keys VALUES ($1, $2, wall_now() + $3::interval)"
_RETIRE = """DELETE FROM signing_keys WHERE signs_from <
    (SELECT max(signs_from) FROM signing_keys WHERE signs_from <= wall_now() - $1::interval) RETURNING id"""
_WITHDRAW = "DELETE FROM signing_keys WHERE id <> $1 RETURNING id"


async def rotate(tx: Tx, key_id: str, private_pem: str, notice: timedelta) -> list[str]:
    """Publishes a key that starts to sign after `notice`. Returns the old keys that no live token needs any more."""
    token_life = max(tx.grid[API_URL_LIFE], tx.grid[UPLOAD_WINDOW], _OUR_TOKENS)
    retired = await tx.column(_RETIRE, token_life)
    await _add(tx, key_id, private_pem, notice)
    return retired


async def replace_all(tx: Tx, key_id: str, private_pem: str) -> list[str]:
    """For a key that has leaked. Every token in use stops working as soon as its store looks up our keys again."""
    await _add(tx, key_id, private_pem, timedelta())
    return await tx.column(_WITHDRAW, key_id)


async def _add(tx: Tx, key_id: str, private_pem: str, notice: timedelta) -> None:
    await tx.execute(_ADD, key_id, private_pem, notice)
    tx.events.append(Event("key.added", detail=key_id))
