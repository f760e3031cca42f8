"""What must hold once the catalogue may be behind the stores, as after a restore or an import."""

from collections.abc import Collection
from datetime import timedelta

from kestrel.catalogue.copies import open_uploads
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.decisions.stores.store_kinds import longest_overrun
from kestrel.model.settings import DELETE_TOKEN_LIFE, DELETION_PAUSED, RESTORED_AT, RESUME_AFTER


async def begin_import(tx: Tx) -> None:
    """It sets no wait for old delete tokens, since no file could be registered during that."""
    now = await tx.wall()
    await settings.change(tx, {DELETION_PAUSED.key: "true", RESTORED_AT.key: now.isoformat()})


async def finish_import(tx: Tx) -> None:
    """Gives the other manager's last deletions time to land.

    No store's overrun is added. That covers tokens that Kestrel signed and forgot, and an import forgets none.
    """
    await _pause_for(tx, tx.grid[DELETE_TOKEN_LIFE])


async def pause_deletion(
    tx: Tx, old_token_life: timedelta = timedelta(), never_confirmed: Collection[int] = ()
) -> None:
    """In cell 0, once it has gone back."""
    await forget_doubtful(tx, never_confirmed)
    await outwait_old_tokens(tx, old_token_life)


async def forget_doubtful(tx: Tx, never_confirmed: Collection[int] = ()) -> None:
    """A cell that has gone back does not know which undo windows have started anew, so all do."""
    await open_uploads.note_restore(tx, never_confirmed)
    await tx.execute("UPDATE clock SET restarted = catalogue_now()")
    await tx.execute("UPDATE clock SET reached_until = catalogue_now() + '10 s' WHERE reached_until IS NOT NULL")
    await tx.execute("DELETE FROM hearings")  # Or all the time since the backup would seem an outage of the others.
    # These are not tried again for a while, and a failure from the backup's time would show as their reason meanwhile.
    await tx.execute("UPDATE tasks SET attempts = 0, error = NULL, blamed = NULL WHERE job = 'reap' AND attempts > 0")


async def outwait_old_tokens(tx: Tx, old_token_life: timedelta = timedelta()) -> None:
    """Stops all expiry, erasure and deletion, at least until no DELETE that this catalogue does not know can land.

    Such a DELETE would take a copy that is listed as available here, perhaps just after it served as a witness.
    """
    await _pause_for(tx, max(old_token_life, await settings.token_life(tx)) + longest_overrun(tx.grid.stores.values()))


async def _pause_for(tx: Tx, least: timedelta) -> None:
    now = await tx.wall()
    safe = now + least
    safe = max(safe, tx.grid[RESUME_AFTER] or safe)
    await settings.change(
        tx, {DELETION_PAUSED.key: "true", RESTORED_AT.key: now.isoformat(), RESUME_AFTER.key: safe.isoformat()}
    )
