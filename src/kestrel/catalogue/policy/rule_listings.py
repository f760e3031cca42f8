"""Lists rules, a page at a time, and their locks."""

from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import homes
from kestrel.catalogue.names.listings import keyed_pages
from kestrel.catalogue.policy import rules
from kestrel.decisions.files.lock_states import LockView
from kestrel.decisions.traffic.closures import closures
from kestrel.model.cells import home_of
from kestrel.model.names import Did
from kestrel.model.rules import Rule
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

Pages = AsyncIterator[list[Rule]]
Failing = Mapping[tuple[int, int], Collection[int]]  # By rule and store: the files whose copies fail or cannot start.


def on_did(db: Database, did: int) -> Pages:
    return _pages(db, SQL.on_did, did)


async def few_on(tx: Tx, dids: Collection[int], most: int) -> dict[int, list[Rule]]:
    """The rules on each DID, unless it has over `most`, or any that wait for approval."""
    found: dict[int, list[Rule]] = {}
    for row in await tx.rows(SQL.few_on, list(set(dids)), most + 1):
        found.setdefault(row["subject"], []).extend([rules.from_row(row)] if row["id"] is not None else [])
    return {did: its for did, its in found.items() if len(its) <= most}


async def covering(db: Database, did: int) -> Pages:
    """The rules on the DID and on every collection above it, each as its home has it."""
    async for page in _pages(db.cell(cell := home_of(did)), SQL.covering, did):
        if foreign := {rule.uuid: home_of(rule.id) for rule in page if home_of(rule.id) != cell}:
            await db.know_of(foreign.values())
            at_homes = await homes.read_at(db, foreign, rules.get)
            page = [*(rule for rule in page if rule.uuid not in foreign), *at_homes.values()]
            page.sort(key=lambda rule: clock.to_wall(rule.created_at))
        yield page


async def _pages(db: Database, statement: str, *arguments: object) -> Pages:
    async for rows in keyed_pages(db, statement, *arguments):
        yield [rules.from_row(row) for row in rows]


async def subjects(tx: Tx, ids: Iterable[int]) -> dict[int, tuple[Did, str]]:
    """The name and type of each DID."""
    return {id_: (Did(scope, name), kind) for id_, scope, name, kind in await tx.rows(SQL.subjects, list(set(ids)))}


async def failing_copies(tx: Tx, ids: Sequence[int]) -> Failing:
    unwritable, unreadable = map(list, closures(tx.grid, await tx.now()))
    found = defaultdict(set)
    for rule, store, files in await tx.rows(SQL.failing, ids, STUCK_AFTER, unwritable, unreadable):
        found[rule, store].update(files)
    return dict(found)


async def locks(tx: Tx, ids: Sequence[int], files: Sequence[int], failing: Failing) -> list[LockView]:
    """The rules' locks on these files, with those for copies that could not be placed."""
    return [
        LockView(rule, file, store, met, lost, file in failing.get((rule, store), ()))
        for rule, file, store, met, lost in await tx.rows(SQL.locks, files, ids)
    ]


async def stores_for(tx: Tx, found: Sequence[Rule], dataset: int) -> dict[int, Sequence[int]]:
    """Where each rule keeps the whole dataset. A rule that places each file alone keeps it nowhere."""
    placed = {row[0]: row[1] for row in await tx.rows(SQL.placements, [rule.id for rule in found], dataset)}
    return {rule.id: rule.stores or placed.get(rule.id, ()) for rule in found}
