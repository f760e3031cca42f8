"""All that will erase a DID, sooner or later. Every answer that speaks of that asks here."""

from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable
from datetime import timedelta
from functools import partial
from itertools import chain, islice, product
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import marked, orders, subjects
from kestrel.catalogue.names import parts
from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Giver, Order
from kestrel.model.files import DidKind
from kestrel.model.settings import SCRATCH

SQL = statements_beside(__file__)

# Members, and orders of any DID, that are gone through in turn. The search is whole once either are fewer.
SEARCHED = 10_000, 50_000, 250_000
JUDGED_AT_ONCE = 500
ORDERS_A_PAGE = 20_000
MOST_NAMED = 10
UNSEARCHED = "It has too many members to check each, and some may be ERASED. See: kestrel erase --list"


class Threat(NamedTuple):
    on: int  # The DID itself, or a dataset with which it goes.
    name: str
    order: Order
    rule: UUID | None = None  # Whose "delete after" it is, until that expires.
    final: bool = False
    after: timedelta | None = None  # The time of the mark that has yet to give this order.

    @property
    def remedy(self) -> str:
        if self.final:
            return "attach it to another dataset, or state a rule on it"
        if self.order.cause is Cause.SCRATCH:
            return "state a rule on it"
        if self.rule:
            return f"kestrel rule update {self.rule.hex} --lifetime forever"
        return f"kestrel erase {self.name} --undo"


async def threats(tx: Tx, ids: Collection[int]) -> dict[int, list[Threat]]:
    """Ids that name nothing live have none."""
    found = await subjects.load(tx, ids)
    datasets = {parent.id for one in found.values() for parent in one.parents if parent.kind is DidKind.DATASET}
    known = found | await subjects.load(tx, datasets)
    standing = await orders.in_force(tx, known)
    against = {id_: given.values() for id_, given in standing.items()}
    answer: dict[int, list[Threat]] = {id_: [] for id_ in ids}
    for id_, subject in found.items():
        for on in id_, *(dataset.id for dataset in ending.will_take(subject, against) if dataset.id in datasets):
            for key, order in standing[on].items():
                answer[id_].append(Threat(on, known[on].name, order, key if isinstance(key, UUID) else None))
    unordered = [id_ for id_, one in found.items() if one.kind is DidKind.FILE and not standing[id_]]
    for id_, (file, wait) in (await marked.due(tx, unordered, soon=True)).items():
        answer[id_].append(
            Threat(id_, found[id_].name, Order(Cause.SCRATCH, file.owner, Giver(file.owner)), after=wait)
        )
    emptying = await tx.rows(SQL.emptying, list(found))
    erased = {dataset for _, dataset, _ in emptying}
    final = defaultdict(list)
    for dataset, order in *(await orders.of(tx, erased)).items(), *await orders.queued(tx, erased):
        final[dataset].append(order)
    for id_, dataset, name in emptying:
        taking = (order for order in final[dataset] if ending.judge(found[id_], ending.for_members(order)).clear)
        answer[id_] += [Threat(dataset, name, order, final=True) for order in taking]
    return answer


class Beneath(NamedTuple):
    threats: list[Threat]
    whole: bool  # False if there may be others.


async def beneath(tx: Tx, collection: int, most: int) -> Beneath:
    """The orders of the DIDs that it has in this cell. It stops once it has those of `most`."""
    if not await tx.value(SQL.any_order):
        return Beneath([], True)
    found, whole = await _search(tx, [collection], SEARCHED)
    named: dict[int, list[Threat]] = {}
    ids = sorted(found[collection])
    for start in range(0, len(ids), JUDGED_AT_ONCE):
        named |= await _own_threats(tx, ids[start : start + JUDGED_AT_ONCE])
        if len(named) >= most:
            whole = False
            break
    return Beneath([one for own in islice(named.values(), most) for one in own], whole)


async def to_keep(db: Database, id_: int, name: str) -> list[str]:
    """In words: all that will erase a collection's members, in every cell. A file has none."""

    async def in_part(tx: Tx, _: list[int]) -> Beneath:
        ordered = await beneath(tx, id_, MOST_NAMED + 1)
        if len(ordered.threats) > MOST_NAMED or not tx.grid[SCRATCH].times:
            return ordered
        unruled = await tx.column(SQL.unruled_files, id_, SEARCHED[0])
        foretold = await _own_threats(tx, list(await marked.due(tx, unruled, soon=True))[:JUDGED_AT_ONCE])
        return Beneath([*ordered.threats, *chain(*foretold.values())], ordered.whole and len(unruled) < SEARCHED[0])

    found = await parts.read_each(db, [id_], in_part)
    lines = list(dict.fromkeys(_of_member(name, one) for part in found for one in part.threats))
    if len(lines) > MOST_NAMED:
        return [*lines[:MOST_NAMED], f"So are others. See: kestrel erase --list {name}"]
    return lines if all(part.whole for part in found) else [*lines, UNSEARCHED]


def _of_member(name: str, one: Threat) -> str:
    where = " as scratch" * (one.order.cause is Cause.SCRATCH)
    in_bulk = ", or for all such files: kestrel held erase --undo" * (one.order.cause is Cause.HELD)
    return f"{one.name}, which is in {name}, is to be erased{where}. To keep it: {one.remedy}{in_bulk}"


async def _own_threats(tx: Tx, ids: list[int]) -> dict[int, list[Threat]]:
    found = await threats(tx, ids)
    return {id_: own for id_, some in found.items() if (own := [one for one in some if one.on == id_])}


async def all_beneath(db: Database, collection: int) -> AsyncIterator[list[int]]:
    """Every DID beneath it in this cell that has an order in force, perhaps twice. Each page is a read of its own."""
    async for ids in _candidates(db, collection):
        for start in range(0, len(ids) or 1, JUDGED_AT_ONCE):  # Even an empty page shows that the search goes on.
            some = ids[start : start + JUDGED_AT_ONCE]
            yield list(await db.read(partial(_own_threats, ids=some))) if some else []


async def _candidates(db: Database, collection: int) -> AsyncIterator[list[int]]:
    if not await db.read(lambda tx: tx.value(SQL.any_order)):
        return
    found, whole = await db.read(lambda tx: _search(tx, [collection], SEARCHED))
    if whole:
        yield sorted(found[collection])
        return
    # Rules come first, so that a "delete after" which expires meanwhile is found among the erasures.
    for statement, key in (SQL.page_of_rules, [0, 0]), (SQL.page_of_erasures, [0]):
        while rows := await db.read(lambda tx: tx.rows(statement, *key, ORDERS_A_PAGE)):  # noqa: B023 - awaited at once.
            key, ids = list(rows[-1]), [row["did"] for row in rows]
            yield await db.read(lambda tx: tx.column(SQL.among, ids, collection))  # noqa: B023


async def suspects(tx: Tx, ids: Collection[int]) -> set[int]:
    """A quick look at many DIDs. This cell has no order on, beneath or on a dataset of any that it leaves out."""
    if not await tx.value(SQL.any_order):
        return set()
    found, whole = await _search(tx, list(ids), SEARCHED[:1])
    return {*found, *await tx.column(SQL.ordered_near, list(ids))} if whole else set(ids)


async def near(tx: Tx, ids: list[int]) -> list[int]:
    """A quick look at many DIDs. Those that it leaves out have no `threats`."""
    return ids if tx.grid[SCRATCH].times else await tx.column(SQL.ordered_near, ids)


async def _search(tx: Tx, ids: list[int], limits: Iterable[int]) -> tuple[dict[int, set[int]], bool]:
    found: dict[int, set[int]] = defaultdict(set)
    for limit, statement in product(limits, (SQL.by_members, SQL.by_orders)):
        whole = True
        for top, member in await tx.rows(statement, ids, limit):
            if top is None:
                whole = False
            else:
                found[top].add(member)
        if whole:
            return found, True
    return found, False


def in_words(name: str, found: list[Threat]) -> list[str]:
    """For somebody who wants to keep that DID."""

    def said(one: Threat) -> str:
        if one.final:
            return f"{name} is about to go with {one.name}, which has been erased. To keep it, {one.remedy}."
        if one.name != name:
            advice = f"To keep it, attach it to another dataset, or: {one.remedy}"
            return f"{name} goes with {one.name}, which is to be erased. {advice}"
        if one.order.cause is Cause.SCRATCH:
            return f"{name} is held in scratch space, and will be erased after its time. To keep it, {one.remedy}."
        if one.rule:
            return f"Rule {one.rule.hex} will erase {name} when it expires. To cancel that: {one.remedy}"
        return f"{name} is to be erased by another order. To cancel that: {one.remedy}"

    return list(dict.fromkeys(map(said, found)))
