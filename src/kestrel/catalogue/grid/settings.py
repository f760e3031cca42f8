"""Changes to the cluster's settings."""

from collections.abc import Mapping
from datetime import timedelta

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.settings import DELETION_PAUSED, RESUME_AFTER, check_setting
from kestrel.model.units import format_duration


async def change(tx: Tx, values: Mapping[str, str]) -> None:
    for key, text in values.items():
        check_setting(key, text)
        if tx.grid.settings[key] != text:
            tx.events.append(Event("setting.changed", detail=f"{key} = {text}"))
    resuming = DELETION_PAUSED.key in values and not DELETION_PAUSED.parse(values[DELETION_PAUSED.key])
    if resuming and (left := await old_tokens_left(tx)):
        raise UnsupportedOperation(
            f"Deletions decided before the restore may still land. Try again in {format_duration(left)}."
        )
    if resuming and await ledger.uncompared(tx):
        raise UnsupportedOperation(
            "The last restore has not finished sparing what was saved since its backup. "
            "If it is no longer running, finish it on a catalogue machine: kestrel recover"
        )
    await tx.for_all(
        "INSERT INTO settings SELECT * FROM unnest($1::text[], $2::text[]) "
        "ON CONFLICT (key) DO UPDATE SET value = excluded.value",
        values.items(),
    )


async def old_tokens_left(tx: Tx) -> timedelta:
    """For how long a DELETE from before the last restore, which this catalogue never heard of, may still land."""
    safe = tx.grid[RESUME_AFTER]
    return max(timedelta(), safe - await tx.now()) if safe else timedelta()
