"""Keeps a restore from ending what was spared since its backup.

It runs after the swap, while deletion is paused and the replaced catalogue can no longer change. A repeat does no harm.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, subjects
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.names import dids, members
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.restoring.newer import fill
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.decisions.ending import Cause, Subject
from kestrel.decisions.reprieving import Threat, Threatened, still_stands, was_saved
from kestrel.model.names import Did, parse_did

SQL = statements_beside(__file__)

PAGE = 500


async def repeat(db: Database, replaced: Replaced, restore: Restore) -> list[str]:
    """Returns what it has changed, in words."""
    notes: list[str] = []
    threatened = await _all_threatened(db)
    for start in range(0, len(threatened), PAGE):
        older = await db.read(partial(_threatened, ids=threatened[start : start + PAGE]))
        newer = await replaced.read(partial(_namesakes, names=older))
        for name, (subject, threats) in older.items():
            for threat in threats:
                if not threat.final and not still_stands(threat, subject, newer.get(name)):
                    notes += await db.run(partial(_call_off, did=parse_did(name), threat=threat))
    notes += await _prolong_rules(db, replaced, restore)  # Also those that have just been disarmed, or stated again.
    return notes + await keep_saved(db, replaced, restore)


async def _all_threatened(db: Database) -> list[int]:
    return await db.run(lambda tx: tx.column(SQL.threatened), long=True)


async def keep_saved(db: Database, replaced: Replaced, restore: Restore) -> list[str]:
    """For the files of threatened datasets. Whoever puts newer files back in those must call it again."""
    kept: Counter[Did] = Counter()
    async for ids in members.pages(db, await _all_threatened(db), PAGE):
        exposed = await db.read(partial(_exposed, ids=set(ids)))
        newer = await replaced.read(partial(_namesakes, names=[file.name for file, _ in exposed]))
        alive = {name: one.subject for name, one in newer.items()}
        if saved := [file.id for file, threats in exposed if was_saved(file, alive.get(file.name), threats)]:
            kept += await db.run(partial(_keep, ids=saved, restore=restore))
    return [
        f"{dataset} now keeps the files that were saved from an erasure since the backup: {count:,}."
        for dataset, count in kept.items()
    ]


async def _prolong_rules(db: Database, replaced: Replaced, restore: Restore) -> list[str]:
    """An erasure may be waiting for such a rule."""
    prolonged = after = 0
    while rows := await replaced.read(partial(_later_ends, after=after, restore=restore)):
        prolonged += len(await db.run(partial(Tx.for_all, statement=SQL.prolong, rows=[row[1:] for row in rows])))
        after = rows[-1][0]
    return [f"Rules that keep the longer life they were given since the backup: {prolonged:,}."] * bool(prolonged)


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


async def _namesakes(tx: Tx, names: Iterable[str]) -> dict[str, Threatened]:
    return await _threatened(tx, [entry.id for entry in (await dids.find(tx, map(parse_did, names))).values()])


async def _call_off(tx: Tx, did: Did, threat: Threat) -> list[str]:
    if threat.rule:
        await tx.execute(SQL.disarm, threat.rule)
        return [f"{did} was spared since the backup, so rule {threat.rule.hex} no longer erases it."]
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
    """Puts each file in a dataset of its owner, since a file that is in another dataset outlives an erasure."""
    wanted = defaultdict(list)
    for scope, name, owner, owner_name in await tx.rows(SQL.owners, ids):
        wanted[Did(scope, f"spared.{owner_name}.{restore.at:%Y%m%d_%H%M%S}"), owner].append(Did(scope, name))
    for (dataset, owner), files in wanted.items():
        await fill(tx, dataset, owner, files)
    return Counter({dataset: len(files) for (dataset, _), files in wanted.items()})
