"""Keeps a restore from ending what was spared since its backup.

It runs after the swap, while deletion is paused and the replaced catalogues can no longer change.
A repeat does no harm.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from datetime import datetime
from functools import partial

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, orders, subjects
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.names import dids, members
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.restoring.newer import Lost, account_ids, erased, fill, order
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.catalogue.restoring.witnesses import Witnesses
from kestrel.decisions.deletion.ending import Cause, Subject
from kestrel.decisions.nodes.reprieving import Threat, Threatened, is_exposed, still_stands, was_saved
from kestrel.model.cells import home_of
from kestrel.model.names import Did, parse_did

SQL = statements_beside(__file__)

PAGE = 500

Namesakes = dict[str, Threatened | None]  # None for one that has ended. A name that was never known is left out.


async def repeat(cells: Mapping[Database, Witnesses], note: Callable[[Lost], None]) -> list[str]:
    """Returns what it has changed, in words. Orders that nobody can confirm are called off too, and given to `note`.

    Files come last, since an order that is called off at its home threatens none in any cell.
    """
    notes = [one for db, witnesses in cells.items() for one in await _call_off_orders(db, witnesses, note)]
    return notes + [one for db, witnesses in cells.items() for one in await _keep_saved(db, witnesses, note)]


async def _call_off_orders(db: Database, witnesses: Witnesses, note: Callable[[Lost], None]) -> list[str]:
    notes: list[str] = []
    unconfirmed = 0
    threatened = [id_ for id_ in await _all_threatened(db) if home_of(id_) == db.grid.cell]
    names = {id_: name for name, id_ in (await db.read(account_ids)).items()}
    for start in range(0, len(threatened), PAGE):
        older = await db.read(partial(_threatened, ids=threatened[start : start + PAGE]))
        answers = await witnesses.ask(partial(namesakes, names=older))
        for name, (subject, threats) in older.items():
            newer = [answer[name] for answer in answers if name in answer]
            for threat in (one for one in threats if not one.final and _is_older(one, witnesses.restore)):
                call_off = partial(_call_off, did=parse_did(name), threat=threat)
                if not all(still_stands(threat, subject, one) for one in newer):
                    notes += await db.run(call_off)
                elif _in_doubt(witnesses, name, answers):
                    note(order(name, names.get(threat.account, ""), threat.cause, threat.begins, db.grid.timeline))
                    notes += (await db.run(call_off))[1:]
                    unconfirmed += 1
    if unconfirmed:
        notes.append(
            "No catalogue here can say whether they were undone since the backup, so erasures, lifetimes and "
            f'"delete after" are called off: {unconfirmed:,}. Their owners must ask again.'
        )
    # Also those that have just been disarmed, or stated again.
    if prolonged := set[int]().union(*await witnesses.each(partial(_prolong_rules, db))):
        notes.append(
            f"Rules that keep the longer life or the lock they were given since the backup: {len(prolonged):,}."
        )
    return notes


def _is_older(threat: Threat, restore: Restore) -> bool:
    """The catalogue works while it is compared, and an order that it has acknowledged meanwhile stands."""
    return not restore.first_serial or (threat.serial or 0) < restore.first_serial


def _in_doubt(witnesses: Witnesses, name: str, answers: Iterable[Namesakes]) -> bool:
    return witnesses.blind or not (witnesses.restore.trusted or any(name in answer for answer in answers))


async def _all_threatened(db: Database) -> list[int]:
    return await db.run(lambda tx: tx.column(SQL.threatened), long=True)


async def is_threatened(tx: Tx, did: Did) -> bool:
    return any(one and one.threats for one in (await namesakes(tx, [str(did)])).values())


async def ordered_since(tx: Tx, ids: Iterable[int], restore: Restore) -> set[int]:
    """Those whose own erasure was asked for after the restore."""
    threats = await _threats(tx, ids)
    return {id_ for id_, own in threats.items() if not all(one.rule or _is_older(one, restore) for one in own)}


async def _keep_saved(db: Database, witnesses: Witnesses, note: Callable[[Lost], None]) -> list[str]:
    kept, unconfirmed, restore = Counter[Did](), Counter[Did](), witnesses.restore
    async for ids in members.pages(db, await _all_threatened(db), PAGE):
        exposed = await db.read(partial(_exposed, ids=set(ids)))
        answers = await witnesses.ask(partial(namesakes, names=[file.name for file, _ in exposed]))
        saved, doubted = [], []
        for file, threats in exposed:
            if not any(_is_older(threat, restore) for _, threat in threats):
                continue
            if _was_saved(file, answers, threats):
                saved.append(file.id)
            elif _in_doubt(witnesses, file.name, answers) and is_exposed(file, threats):
                doubted.append(file.id)
        if saved:
            kept += await db.run(partial(_keep, ids=saved, restore=restore))
        if doubted:  # They are listed first, since a repeat would find them safe.
            for scope, name, _, owner in await db.read(partial(_owners, ids=doubted)):
                dataset = _shelter_of(scope, owner, "spared", restore.at, db.grid.cell)
                note(Lost("unerased file", f"{scope}:{name}", owner, f"it is now in {dataset}"))
            unconfirmed += await db.run(partial(_keep, ids=doubted, restore=restore))
    return in_words(kept) + [
        f"{dataset} now keeps the files that were to be erased, and may have been saved since the backup: {count:,}. "
        "Tell their owner, who must erase them again if they are to go."
        for dataset, count in unconfirmed.items()
    ]


async def _owners(tx: Tx, ids: list[int]) -> list[asyncpg.Record]:
    return await tx.rows(SQL.owners, ids)


async def keep_saved_among(tx: Tx, ids: set[int], answers: list[Namesakes], restore: Restore) -> Counter[Did]:
    """For newer files, in the transaction that puts them back in a dataset."""
    saved = [file.id for file, threats in await _exposed(tx, ids) if _was_saved(file, answers, threats)]
    return await _keep(tx, saved, restore)


def _was_saved(file: Subject, answers: Iterable[Namesakes], threats: list[tuple[int, Threat]]) -> bool:
    newer = (answer.get(file.name) for answer in answers)
    return any(was_saved(file, one.subject, threats) for one in newer if one)


def in_words(kept: Counter[Did]) -> list[str]:
    return [
        f"{dataset} now keeps the files that were saved from an erasure since the backup: {count:,}."
        for dataset, count in kept.items()
    ]


async def _prolong_rules(db: Database, restore: Restore, replaced: Replaced) -> set[int]:
    """An erasure may be waiting for such a rule."""
    prolonged, after = set[int](), 0
    while rows := await replaced.read(partial(_later_ends, after=after, restore=restore)):
        changed = await db.run(partial(Tx.for_all, statement=SQL.prolong, rows=[row[1:] for row in rows]))
        prolonged.update(id_ for (id_,) in changed)
        after = rows[-1][0]
    return prolonged


async def _later_ends(tx: Tx, after: int, restore: Restore) -> list[tuple[int, ...]]:
    return list(map(tuple, await tx.rows(SQL.later_ends, after, restore.since, PAGE)))


async def _threats(tx: Tx, ids: Iterable[int]) -> dict[int, list[Threat]]:
    found = defaultdict(list)
    for did, cause, *rest in await tx.rows(SQL.threats, list(ids)):
        found[did].append(Threat(Cause(cause), *rest))
    return found


async def _threatened(tx: Tx, ids: Collection[int]) -> dict[str, Threatened]:
    threats = await _threats(tx, ids)
    return {one.name: Threatened(one, tuple(threats[id_])) for id_, one in (await subjects.load(tx, ids)).items()}


async def namesakes(tx: Tx, names: Iterable[str]) -> Namesakes:
    """Without the orders that have lapsed, and that the expirer had yet to see."""
    wanted = list(map(parse_did, names))
    alive = await _threatened(tx, [entry.id for entry in (await dids.find_part(tx, wanted)).values()])
    standing = await orders.in_force(tx, {subject.id: subject for subject, threats in alive.values() if threats})
    ended: Namesakes = dict.fromkeys(map(str, await erased(tx, wanted)))
    return ended | {
        name: Threatened(
            subject, tuple(threat for threat in threats if (threat.rule or threat.serial) in standing[subject.id])
        )
        for name, (subject, threats) in alive.items()
    }


async def _call_off(tx: Tx, did: Did, threat: Threat) -> list[str]:
    if threat.rule:
        await tx.execute(SQL.disarm, threat.rule)
        return [f"{did} was spared since the backup, so rule {threat.rule.hex} no longer erases it."]
    if threat.queued:
        ids = [entry.id for entry in (await dids.find_part(tx, [did])).values()]
        off = await erasures.take_back(tx, ids, lambda order: order.serial == threat.serial, None)
        return [f"{did} was spared since the backup, so one of its orders is called off: {threat.cause}."] * len(off)
    undone = await erasures.undo(tx, did, Author(0, admin=True))
    return [
        f"{did} was spared since the backup, so it is no longer to be erased.",
        *(f"{did} could not get back its rule for {refusal}" for refusal in undone.refused_rules),
    ]


async def _exposed(tx: Tx, ids: set[int]) -> list[tuple[Subject, list[tuple[int, Threat]]]]:
    """Each file, with the threats against its datasets."""
    memberships = await tx.rows(SQL.datasets_of, list(ids))
    threats = await _threats(tx, {dataset for _, dataset in memberships})
    against: dict[int, list[tuple[int, Threat]]] = defaultdict(list)
    for file, dataset in memberships:
        against[file] += [(dataset, threat) for threat in threats[dataset]]
    return [(file, against[id_]) for id_, file in (await subjects.load(tx, ids)).items()]


async def _keep(tx: Tx, ids: list[int], restore: Restore) -> Counter[Did]:
    """A file that is in another dataset outlives an erasure."""
    return await shelter(tx, ids, "spared", restore.at)


async def shelter(tx: Tx, ids: list[int], why: str, restored_at: datetime) -> Counter[Did]:
    """Puts each file in a dataset of its owner."""
    wanted = defaultdict(list)
    for scope, name, owner, owner_name in await tx.rows(SQL.owners, ids):
        wanted[_shelter_of(scope, owner_name, why, restored_at, tx.grid.cell), owner].append(Did(scope, name))
    for (dataset, owner), files in wanted.items():
        await fill(tx, dataset, owner, files)
    return Counter({dataset: len(files) for (dataset, _), files in wanted.items()})


def _shelter_of(scope: str, owner: str, why: str, restored_at: datetime, cell: int) -> Did:
    return Did(scope, f"{why}.{owner}.{restored_at:%Y%m%d_%H%M%S}" + f".{cell}" * bool(cell))
