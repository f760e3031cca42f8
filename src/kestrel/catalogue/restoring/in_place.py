"""A catalogue on a PostgreSQL of the site's own, which the site may restore or load anew by its own means."""

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.grid import ledger, settings
from kestrel.catalogue.people import access, passwords
from kestrel.catalogue.restoring import doubts, markers
from kestrel.model.settings import DELETION_DOUBT

# For a backup that Kestrel itself has loaded, before any pool enters it. It may come from the other kind of server.
UNWATCH = f"DELETE FROM own_server; DELETE FROM settings WHERE key = '{DELETION_DOUBT.key}'"
_WATCH = """INSERT INTO own_server (run, last_tx, ahead) SELECT server_run(), last_tx_with_events(), has_future_ids()
    WHERE NOT EXISTS (SELECT FROM own_server) RETURNING true"""
_IN_DOUBT = """SELECT EXISTS (SELECT FROM own_server WHERE run <> server_run())
    OR EXISTS (SELECT FROM settings WHERE key = $1 AND value <> '')"""


async def watch(tx: Tx) -> bool:
    """From now on it is noticed if the catalogue goes back. Returns whether that is new."""
    return bool(await tx.value(_WATCH))


async def may_have_gone_back(tx: Tx) -> bool:
    """Also if no process has entered it since its server started."""
    return bool(await tx.value(_IN_DOUBT, DELETION_DOUBT.key))


async def is_ahead(tx: Tx) -> bool:
    """Whether it has transaction ids that its server has yet to give out. No other process is then let in."""
    return bool(await tx.value("SELECT ahead FROM own_server"))


async def note_renumbered(tx: Tx) -> None:
    """What was seen under the old ids can be compared with nothing."""
    await tx.execute("UPDATE own_server SET ahead = false, line = DEFAULT, former_run = NULL, last_tx = '1'")


async def protect(tx: Tx, fresh_keys: doubts.Keys, *, trusted: bool) -> list[str]:
    """As a restore does that has no replaced catalogue. Returns what people have lost by it."""
    await restore.pause_deletion(tx)
    await settings.settle_doubt(tx)
    await ledger.begin(tx, f"own backup {await tx.wall():%Y%m%d_%H%M%S_%f}{ledger.MISSING}", [], trusted=trusted)
    await markers.note_predecessor(tx, lacked=())
    await markers.take_over(tx, {}, renew=True)
    await access.revoke_all(tx)
    await access.enter_root(tx, passwords.WITHDRAWN)  # The comparison gives it another.
    return [] if trusted else await doubts.withhold_access(tx, fresh_keys)
