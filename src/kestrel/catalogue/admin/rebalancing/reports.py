"""How far a store's rebalance has got. It is counted from the files, so it cannot drift from them."""

from datetime import datetime

from msgspec import Struct

from kestrel.catalogue.admin.rebalancing.survey import Size, Survey
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.rules import Reason, RuleState
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.net.clock import clock

NOTED = "SELECT did, rule, since, files, bytes, asked FROM rebalanced WHERE store = $1"
ASKED = "UPDATE rebalanced SET asked = asked || $2::bigint WHERE store = $1 AND $2 <> ALL(asked)"
FORGET = "DELETE FROM rebalanced WHERE store = $1 AND since <= $2"


class RebalanceReport(Struct):
    store: str
    started_at: datetime | None  # When it was last given more to move.
    files: int = 0
    bytes: int = 0
    files_left: int = 0  # They have yet to leave the store.
    bytes_left: int = 0
    bytes_to_copy: int = 0  # Of those.
    bytes_kept: int = 0  # They stay after all, since rules have changed.
    done: bool = True
    why: str | None = None  # What holds it up.
    amounts_asked: tuple[int, ...] = ()  # To ask for one of these again is a repeat.


async def of(db: Database, store: Store) -> RebalanceReport:
    noted = await db.read(lambda tx: tx.rows(NOTED, store.id))
    report = RebalanceReport(store.name, max((row["since"] for row in noted), default=None))
    report.amounts_asked = tuple(sorted({size for row in noted for size in row["asked"]}))
    survey = Survey(db, store, report.started_at)
    await survey.read_rules({row["rule"] for row in noted})  # Before the files, whose locks may move meanwhile.
    unwalked = {
        id_ for id_, rule in survey.rules.items() if survey.progress[id_].pending and rule.has_move(Reason.REBALANCE)
    }
    there = Size()
    for lot, size in (await survey.lots({row["did"] for row in noted})).items():
        report.files += size.files
        report.bytes += size.bytes
        if not lot.there:
            continue
        there = there.plus(*size)
        wanted = [lock for lock in lot.locks if not lock.leaving]
        keepers = {lock.rule for lock in wanted if lock.store == store.id}
        if keepers - unwalked or not wanted:
            report.bytes_kept += size.bytes
            continue
        report.files_left += size.files
        report.bytes_left += size.bytes
        if keepers or any(lock.store not in lot.holders for lock in wanted):
            report.bytes_to_copy += size.bytes
    if all(row["files"] is not None for row in noted):  # What has joined since was never at the store.
        report.files = max(there.files, min(report.files, sum(row["files"] for row in noted)))
        report.bytes = max(there.bytes, min(report.bytes, sum(row["bytes"] for row in noted)))
    if report.files_left:
        report.done, report.why = False, _obstacle(db, store, survey)
    return report


def _obstacle(db: Database, store: Store, survey: Survey) -> str | None:
    for id_, progress in survey.progress.items():
        if progress.state is not RuleState.OK and progress.error:
            return f"Rule {survey.rules[id_].uuid.hex}: {progress.error}"
    if db.grid[DELETION_PAUSED]:
        return "Deletion is paused."
    return None if store.open_for_deletion(clock.now()) and not store.down else f"{store.name} takes no deletions now."


async def note_asked(tx: Tx, store: int, size: int | None) -> None:
    if size:
        await tx.execute(ASKED, store, size)


async def forget(tx: Tx, store: int, finished: RebalanceReport) -> None:
    await tx.execute(FORGET, store, finished.started_at)
