"""The decision to delete a replica. It is committed and fenced before any DELETE is sent."""

from datetime import datetime

from kestrel.catalogue.audit import probes
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.lifecycle import replicas, temporary
from kestrel.catalogue.lifecycle.replicas import Scratch
from kestrel.catalogue.policy import former_locks, pending
from kestrel.catalogue.queues import tasks
from kestrel.decisions.deletion import passing
from kestrel.decisions.deletion.dooming import Intent, Unvouched, Wants, Warrant, changed, doom
from kestrel.decisions.deletion.sparing import stuck_rules, waiting_rules
from kestrel.model.events import Event
from kestrel.model.files import File, Replica
from kestrel.model.rules import Clause
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.tasks import Later

RULES = (
    """SELECT id, source_expression, clauses, moves @> '[{"reason": "undo"}]' FROM rules WHERE id = ANY($1::bigint[])"""
)
_UNWANTED = Wants()


async def commit(tx: Tx, intents: list[Intent]) -> list[Warrant | Later | None]:
    async with files.hold(tx, (intent.file.id for intent in intents)) as held:
        outcomes = await _doom(tx, held, intents)
    for intent, outcome in zip(intents, outcomes, strict=True):
        if isinstance(outcome, Warrant) and outcome.kept:
            why = left_to_audit(intent.file, outcome.replica, outcome.kept)
            tx.events.append(Event("replica.forgotten", intent.file.id, store=outcome.replica.store, detail=why))
    return outcomes


def left_to_audit(file: File, replica: Replica, reason: str) -> str:
    return f"{file.path(replica)} is left to the audit: {reason}"


async def begin_readings(tx: Tx, wanted: list[tuple[Intent, Scratch]]) -> list[Replica | Later | None]:
    """Records the copy that is to read a witness, or says what else would put the deletion off. No intent has one yet.

    None means that the store has no room for the copy.
    """
    async with files.hold(tx, (scratch.file for _, scratch in wanted)) as held:
        outcomes = await _doom(tx, held, [intent for intent, _ in wanted])
        ripe = [one for (_, one), outcome in zip(wanted, outcomes, strict=True) if isinstance(outcome, Unvouched)]
        begun = iter(await replicas.add_scratch(tx, held, ripe))
    return [
        next(begun) if isinstance(one, Unvouched) else one if isinstance(one, Later) else changed() for one in outcomes
    ]


async def sources_instead(tx: Tx, file: File, stop: int) -> frozenset[int]:
    """The stores that can serve every unmet rule which may copy the file from this one."""
    rules = await tx.for_all(RULES, [(rule,) for rule in waiting_rules(file) | stuck_rules(file)])
    allowed = (tx.grid.possible_sources(source or None) for _, source, _, _ in rules)
    return tx.grid.possible_sources(None).intersection(*(stores for stores in allowed if stop in stores))


async def doubts(
    tx: Tx, witnesses: list[tuple[int, int]]
) -> tuple[dict[int, dict[int, datetime]], dict[int, set[int]]]:
    """For files and stores: `Wants.reported` and `Wants.doubted`, by file."""
    return await probes.last_reported(tx, {file for file, _ in witnesses}), await probes.unanswered(tx, witnesses)


async def _doom(tx: Tx, held: files.Held, intents: list[Intent]) -> list[Warrant | Later | None]:
    if tx.grid[DELETION_PAUSED]:
        return [Later("Deletion is paused.", delay=5)] * len(intents)
    if tx.grid.protected:
        return [Later("Deletion waits until the upgrade has filled in.", delay=5)] * len(intents)
    if not await hearing.is_current(tx):
        return [Later("This cell must first hear whether deletion is paused.", delay=1)] * len(intents)
    awaited = await pending.could_lock(tx, {file.id: file.datasets for file in held.values()})
    waiting = {file.id: waiting_rules(file) for file in held.values()}
    stuck = {file.id: stuck_rules(file) for file in held.values()}
    rules = await tx.for_all(RULES, [(rule,) for rule in set().union(*waiting.values(), *stuck.values())])
    sources = {id_: source for id_, source, _, _ in rules}
    clauses = {id_: [Clause(**clause) for clause in stored] for id_, _, stored, _ in rules}
    unmet = {id_: waiting[id_] | stuck[id_] for id_ in waiting}
    leaving = await former_locks.still_needed(tx, unmet) if any(back for *_, back in rules) else {}
    kept = await orders.kept_for_undo(tx, ((held[i.file.id], i.replica.store) for i in intents if i.file.id in held))
    reported, doubted = await doubts(tx, [(i.file.id, one.store) for i in intents for one in i.witnesses])
    earlier = [intent for intent in intents if intent.earlier]
    read = ((i.file.id, i.replica.store, one.read_at) for i in earlier for one in i.witnesses if one.read_at)
    queued = await tasks.deletions_since(tx, read)
    wanted = {*awaited, *kept, *leaving, *reported, *doubted, *queued}
    wants = {
        id_: Wants(
            id_ in awaited,
            frozenset([*map(sources.get, waiting[id_]), *filter(None, map(sources.get, stuck[id_]))]),
            tuple(clauses.get(rule, ()) for rule in stuck[id_]),
            kept.get(id_, {}),
            leaving.get(id_, frozenset()),
            tuple(clauses.get(rule, ()) for rule in waiting[id_]),
            reported.get(id_, {}),
            doubted.get(id_, ()),
            queued.get(id_, {}),
        )
        if unmet[id_] or id_ in wanted
        else _UNWANTED
        for id_ in waiting
    }
    copies = [(intent.file.id, intent.replica.incarnation) for intent in intents if intent.on_recall]
    for (id_, copy), witness in zip(copies, await temporary.witnesses(tx, copies), strict=True):
        if id_ in wants:
            wants[id_] = wants[id_]._replace(recalled=wants[id_].recalled | {(copy, witness)})
    on_tape = {intent.file.id for intent in intents if intent.replica.store in tx.grid.tapes} & held.keys()
    met = {id_: passing.met_rules(held[id_]) for id_ in on_tape}
    carousels = await files.of_carousels(tx, set[int]().union(*met.values()))
    wants |= {id_: wants[id_]._replace(passing=True) for id_, own in met.items() if own and own <= carousels}
    return doom(tx.grid, held, intents, wants)
