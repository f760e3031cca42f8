"""Moves the bill for a last copy to the account whose dataset keeps it, once its owner has let it go.
The bill for the copies that another account's waiting rule keeps goes to that account.

Whatever may change the answer queues the file: leaving a dataset, a rule or an erasure that starts or stops waiting,
and a handover. A scope's is a walk, since it may hold millions. The expirer then decides afresh.
"""

from collections.abc import Collection, Iterable

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import quotas
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.quota.payers import Home, keeper_of, stranger_waiting
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.events import Event
from kestrel.model.files import LIVE

SQL = statements_beside(__file__)

WALKED_AT_ONCE = 1000


def queue(tx: Tx, ids: Iterable[int]) -> None:
    tx.defer(files.SQL.doubt_keepers, ((id_,) for id_ in ids))


async def review(tx: Tx, share: Share = WHOLE) -> bool:
    """Returns whether there may be more to do."""
    if ids := [id_ for (id_,) in await share.take(tx, SQL.take, files.MOST_HELD)]:
        await _decide(tx, ids)
    return len(ids) == files.MOST_HELD or (not share.alone and await _walk_on(tx))


async def _walk_on(tx: Tx) -> bool:
    """Queues the next page of a scope that has changed hands, or of one of its datasets."""
    if not (walk := await tx.row(SQL.take_walk)):
        return False
    scope, after_name, dataset, after_file = walk
    if scope:
        await tx.execute(SQL.walk_scope, scope, after_name, WALKED_AT_ONCE)
    else:
        await tx.execute(SQL.walk_dataset, dataset, after_file, WALKED_AT_ONCE)
    return True


async def _decide(tx: Tx, ids: list[int]) -> None:
    async with files.hold(tx, ids) as held:
        datasets = set[int]().union(*{file.datasets for file in held.values()})
        rows = await tx.rows(SQL.homes, datasets)
        homes = {id_: Home(id_, maker, frozenset(owners)) for id_, maker, owners in rows}
        billed = []
        for id_, owners, waits in await tx.rows(SQL.claims, list(held)):
            file = held[id_]
            file.counted = True
            own = [homes[dataset] for dataset in file.datasets if dataset in homes]
            if (keeper := keeper_of(file, set(owners), own, erasure_waits=waits)) != file.keeper:
                file.keeper = keeper
                billed += [file] * (file.state in LIVE)
        names = dict(map(tuple, await tx.rows(SQL.names, {file.keeper for file in billed}))) if billed else {}
        for file in billed:
            why = "rule waits for it" if stranger_waiting(file) else "dataset keeps it"
            payer = f"{names[file.keeper]}, whose {why}," if file.keeper else "its owner"
            tx.events.append(Event("file.billed", file.id, detail=f"{payer} pays for a copy that no rule wants"))


async def refusals(tx: Tx, accounts: Collection[int]) -> dict[int, InsufficientAccountLimit]:
    """For those accounts that may take no more of others' files, since they cannot pay for those that they keep."""
    owing = await tx.rows(SQL.kept_at, list(accounts)) if accounts else []
    budgets = await quotas.budgets_for(tx, dict.fromkeys(map(tuple, owing), 0))
    return {
        account: InsufficientAccountLimit(
            f"Account {budgets[account].account!r} keeps files that their owners have let go, and has not enough quota "
            f"for what it holds at {tx.grid.stores[store].name}. Detach some, or ask for quota, before attaching more "
            "of others' files. To see them: kestrel held files"
        )
        for account, store in owing
        if budgets[account].room(store) < 0
    }
