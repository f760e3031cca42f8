"""Makes parts like their homes, and queues in each what follows from the difference.

Lock order: `Gate.FOLLOWING` at the home and then in the part, the part's collections, its rules' rows.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import partial

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx, side_by_side
from kestrel.catalogue.erasure import erasing
from kestrel.catalogue.names import parts, regrouping
from kestrel.catalogue.parts import rows
from kestrel.catalogue.parts.rows import Difference
from kestrel.catalogue.policy import former_locks, pending, rules, windows
from kestrel.catalogue.policy.pending import Walk
from kestrel.model.errors import ServiceUnavailable

SQL = statements_beside(__file__)

DECISIVE = "account", "clauses", "grouping", "weight", "stores"  # For a rule's locks.
AT_ONCE = 2000  # Collections. The other cells' transactions are idle meanwhile.


class _SharedHome(Tx):
    """For parts that read their home at once. They take turns, and those that ask the same share the answer."""

    def __init__(self, home: Tx) -> None:
        super().__init__(home.connection, home.grid, home.actor)
        self._home, self._turn = home, asyncio.Lock()
        self._asked: dict[str, asyncio.Task[list[asyncpg.Record]]] = {}

    async def rows(self, statement: str, *arguments: object) -> list[asyncpg.Record]:
        async def ask() -> list[asyncpg.Record]:
            async with self._turn:
                return await self._home.rows(statement, *arguments)

        if not (answer := self._asked.get(key := repr((statement, arguments)))) or answer.done():
            answer = self._asked[key] = asyncio.create_task(ask())
        return await answer


async def finish(tx: Tx) -> None:
    """The last of a crossing's work. It is `Database.send`."""
    await send(tx)
    await regrouping.await_readers(tx)


async def send(tx: Tx) -> None:
    """Has the parts follow whatever this transaction has changed, in any cell."""
    assert tx.crossing
    changed = await side_by_side(home.column(SQL.take_unsent) for home in tx.crossing.members)
    tx.require_time(len(ids := set[int]().union(*changed)))
    await follow(tx, ids)


async def send_owed(db: Database) -> None:
    """The steward's step: sends what migrations have changed. A cell that is away holds up only its own collections."""
    for id_ in await db.peek(lambda tx: tx.column(SQL.owed)):
        with suppress(ServiceUnavailable):
            await db.run(partial(_send_owed, id_=id_))


async def _send_owed(tx: Tx, id_: int) -> None:
    await tx.execute(SQL.take_owed, id_)
    await tx.lock(Gate.PARTS, [id_], shared=True)
    if len(await parts.of(tx, id_)) > 1:
        await follow(tx, [id_])


async def follow(tx: Tx, ids: Collection[int], only: int | None = None) -> None:
    """For collections of any homes. It also makes new parts, and mends those that are behind. `only` is one cell."""
    assert tx.crossing
    tx.crossing.subjects.update(ids)
    homes, pairs = await parts.by_home(tx, ids, int), []
    for home, own in homes.items():
        await home.lock(Gate.FOLLOWING, own)  # Or a part would get a reading that lacks another's change.
        by_cell = defaultdict(list)
        for id_, cell in (row for row in await home.rows(parts.LISTED, own) if only in (None, row[1])):
            by_cell[cell].append(id_)
        known = rows.Readings()
        for part in await tx.at_each(sorted(by_cell)):
            its = sorted(by_cell[part.grid.cell])
            pairs += [(home, part, its[start : start + AT_ONCE], known) for start in range(0, len(its), AT_ONCE)]
    written = {part for _, part, _, _ in pairs}
    await side_by_side(part.execute(SQL.set_following, "on") for part in written)
    # The upward rows name containers and their rules, which may only just have come from other homes.
    for step in _follow_own, _follow_upward:
        if len(homes) == 1 and len(ids) <= AT_ONCE:  # Each part is then in one pair, and none is a home.
            shared = _SharedHome(*homes)
            await side_by_side(step(shared, part, its, known) for _, part, its, known in pairs)
            continue
        for pair in pairs:
            await step(*pair)
            if len(ids) > AT_ONCE:
                await tx.keep_alive()
    await side_by_side(part.execute(SQL.set_following, "off") for part in written)
    for home, own in homes.items():
        await home.execute(SQL.forget_erased, own)


async def take_own(source: Tx, home: Tx, ids: list[int]) -> None:
    """With `take_upward`, the other way round: for a home that has gone back behind one of its parts."""
    await home.execute(SQL.set_following, "on")
    await _follow_own(source, home, ids)
    await home.execute(SQL.set_following, "off")


async def take_upward(source: Tx, home: Tx, ids: list[int]) -> None:
    await home.execute(SQL.set_following, "on")
    await _follow_upward(source, home, ids)
    await home.execute(SQL.set_following, "off")


async def _follow_own(home: Tx, part: Tx, ids: list[int], known: rows.Readings | None = None) -> None:
    await part.lock(Gate.FOLLOWING, ids)
    tables = rows.DIDS, rows.COLLECTIONS, rows.ERASURES, rows.QUEUED, rows.RULES, rows.CLASHES
    names, status, erasures, queued, stated, clashes = await rows.differences(home, part, tables, ids, known)
    # Nothing joins or leaves a part that is closed, or whose window has opened, by rows that it has yet to commit.
    shut = {row["id"] for row in (*names.differing(["state"]), *status.differing())}
    shut.update(row["did"] for row in erasures.differing(["stage"]) if row["stage"] == "window")
    await part.lock_alone(Gate.COLLECTION, shut)
    await part.lock(Gate.COLLECTION, ids, shared=True)
    for table in names, status, erasures, queued, clashes:
        await rows.put(part, table.table, table.differing())
    await rows.drop(part, rows.ERASURES, erasures.gone)
    await rows.drop(part, rows.QUEUED, queued.gone)
    live = {row["id"] for row in stated.home.values()}
    await rows.drop(part, rows.CLASHES, (row for row in clashes.gone if row["rule"] in live))
    await _end_rules(home, part, [row["id"] for row in stated.gone])
    await _put_rules(home, part, stated)
    await erasing.erase_collections(part, [row["id"] for row in names.differing(["state"]) if row["state"] == "erased"])


async def _end_rules(home: Tx, part: Tx, ids: list[int]) -> None:
    if ids:
        endings = await home.rows(SQL.endings, ids)
        await part.for_all(SQL.set_purge, ((id_, purge) for id_, purge, _ in endings))
        await rules.end(part, ids, None)
        await former_locks.keep(part, [id_ for id_, _, by_erasure in endings if by_erasure])


async def _put_rules(home: Tx, part: Tx, stated: Difference) -> None:
    if not stated.home:
        return
    unsettled = {row["id"] for row in stated.differing(DECISIVE)}
    asked = await home.rows(SQL.walked, [id_ for (id_,) in stated.home], list(unsettled))
    walked = {id_: stated.home[id_,] for id_, _ in asked}
    changed = {row["id"]: row for row in stated.differing()} | walked
    await part.for_all(SQL.free_ids, ((row["uuid"],) for row in stated.new))
    given_away = [row for row in stated.differing(["account"]) if (row["id"],) in stated.part]
    await rows.put(part, rows.RULES, given_away)  # A trigger numbers the gain, which is then set to the home's.
    for known in True, False:  # A new rule may have the very words that an older one gives up.
        await rows.put(part, rows.RULES, [row for id_, row in changed.items() if ((id_,) in stated.part) == known])
    await part.for_all(SQL.set_shortfall, map(tuple, asked))
    await pending.add_walks(part, (Walk(row["did"], id_) for id_, row in walked.items()))


async def _follow_upward(home: Tx, part: Tx, ids: list[int], known: rows.Readings | None = None) -> None:
    links, placements = await rows.differences(home, part, [rows.LINKS, rows.PLACEMENTS], ids, known)
    if new := links.new:
        # A container that is erased here may still have links where that has yet to commit.
        await part.lock(Gate.COLLECTION, (row["parent"] for row in new), shared=True)
        erased = set(await part.column(SQL.erased, [row["parent"] for row in new]))
        new = [row for row in new if row["parent"] not in erased]
        await part.lock(Gate.FOLLOWING, await part.column(SQL.above, [row["parent"] for row in new]))  # Not OK yet.
        await rows.put(part, rows.LINKS, new)
        await pending.add_walks(part, map(Walk, {row["child"] for row in new}))
    if gone := links.gone:
        await rows.drop(part, rows.LINKS, gone)
        regrouping.note(part, {row["parent"] for row in gone})  # Also by an erasure.
        await pending.add_walks(part, (Walk(child, releasing=True) for child in {row["child"] for row in gone}))
        windows.note_release(part, {row["child"] for row in gone})
    if links.new or links.gone:  # Other rules are above it now.
        [placements] = await rows.differences(home, part, [rows.PLACEMENTS], ids)
    await rows.drop(part, rows.PLACEMENTS, (row for row in placements.gone if parts.is_home(home, row["dataset"])))
    await rows.put(part, rows.PLACEMENTS, placed := placements.differing(["stores"]))
    await pending.add_walks(part, (Walk(row["dataset"], row["rule"]) for row in placed))
