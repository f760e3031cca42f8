"""Steps on a rig that the tests of rule changes and erasure share."""

from dataclasses import replace
from datetime import timedelta
from functools import partial

from kestrel.catalogue.admin import handover
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts, scopes
from kestrel.catalogue.policy import limits, revision, rules
from kestrel.catalogue.queues.aside import WHOLE
from kestrel.daemons import evaluator, expirer
from kestrel.model.rules import Clause
from tests.support.rig import only


async def sql(rig, statement, *arguments):
    return [tuple(row) for row in await rig.db.run(lambda tx: tx.rows(statement, *arguments))]


async def new_account(rig, name, quotas):
    await sql(rig, "INSERT INTO accounts (name) VALUES ($1)", name)
    await grid_changes.make(
        rig.db, lambda tx: limits.set_limits(tx, {(name, where): size for where, size in quotas.items()})
    )
    return (await rig.db.read(lambda tx: accounts.named(tx, name))).id


async def new_scope(rig, account):
    """Named as the account."""
    await grid_changes.make(rig.db, lambda tx: scopes.assign(tx, {account: account}))


async def add_as(rig, account, *arguments, erases=False, by_upload=False, **options):
    request = replace(rig.request(*arguments, **options), account=account, erases=erases, by_upload=by_upload)
    return only(await rig.db.run(lambda tx: rules.add(tx, [request]))).uuid


def revising(uuid, where=None, copies=None, account=None, **terms):
    async def work(tx):
        rule = await rules.take(tx, uuid, Author(1, admin=True))
        clause = Clause(copies or rule.terms.copies, where or rule.terms.expression)
        return await revision.revise(tx, rule, replace(rule.terms, clauses=(clause,), **terms), account=account)

    return work


async def change_store(rig, name, **fields):
    await grid_changes.make(rig.db, lambda tx: stores.change(tx, name, **fields))
    await rig.db.refresh_grid()


async def settle(rig):
    """Everything that the evaluator would do, short of retrying stuck rules."""
    while await evaluator.follow_stores(rig.db):
        pass
    await rig.evaluate()
    for _ in range(50):  # A rule whose locks clashed with another's is placed again.
        if not await evaluator.follow_stores(rig.db):
            return
        await rig.evaluate()
    raise AssertionError("Some rule is placed again without end.")


async def return_to_disks(rig):
    """The rules that have an extra tape get their next try now."""
    await sql(rig, "UPDATE extra_tapes SET due = catalogue_now()")
    await evaluator.return_to_disks(rig.db)


async def expire(rig):
    """Everything that the expirer would do now."""
    for step in expirer.STEPS:
        while await step.work(rig.db, WHOLE):
            pass


async def pass_time(rig, minutes):
    """For rules and erasures. The expirer is taken to have watched it pass."""
    for table, columns in {
        "rules": ["expires_at"],
        "erasures": ["due", "asked_at", "window_from"],
        "queued_orders": ["due"],
        "window_restarts": ["at"],
        "former_windows": ["until"],
        "rights_given": ["at"],
        "clock": ["restarted"],
        "order_reviews": ["due"],
        "former_rules": ["due"],
        "event_batches": ["at"],
    }.items():
        earlier = ", ".join(f"{column} = {column} - $1::interval" for column in columns)
        await sql(rig, f"UPDATE {table} SET {earlier}", timedelta(minutes=minutes))


# Makes every erasure due, as if its undo window had begun long ago. What has restarted one since then still counts.
END_WINDOWS = """
WITH earlier AS (DELETE FROM window_restarts WHERE at <= (SELECT max(window_from) FROM erasures))
UPDATE erasures SET due = catalogue_now(), window_from = window_from - interval '1 year'
"""


async def retire(rig, leaver, heir):
    """Returns what was done."""
    who = await rig.db.read(lambda tx: handover.parties(tx, leaver, heir))
    change_grid = partial(grid_changes.make, rig.db)

    def write(work, at=0, long=False):
        return rig.db.cell(at).run(work, long=long)

    await change_grid(lambda tx: handover.shut_out(tx, who))
    return [item async for items in handover.hand_over(rig.db, who, write, None, change_grid) for item in items]


async def locked_at(rig, name, *, leaving=False):
    """The stores' one-letter names, as one word."""
    locks = (await rig.file(name)).locks
    return "".join(sorted(rig.db.grid.stores[x.store].name for x in locks if x.store > 0 and x.leaving == leaving))
