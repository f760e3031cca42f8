"""The decision to delete a replica. It is committed and fenced before any DELETE is sent."""

from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.policy import pending
from kestrel.decisions.sparing import is_needed_source, needs_witness, spare, waiting_rules
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.settings import DELETE_TOKEN_LIFE, DELETION_PAUSED
from kestrel.model.tasks import Later

WITNESS_VALIDITY = timedelta(seconds=30)
SOURCES = "SELECT id, source_expression FROM rules WHERE id = ANY($1::bigint[])"


class Intent(NamedTuple):
    file: File  # As it was seen before the witnesses were checked.
    replica: Replica
    witnesses: tuple[Replica, ...]  # Those that passed. The deletion rests on them all.


class Warrant(NamedTuple):
    replica: Replica
    expires: datetime  # The end of the delete token's life.


async def commit(tx: Tx, intents: list[Intent]) -> list[Warrant | Later | None]:
    """Invariant: never dooms a locked replica, and leaves available a copy that has just passed its check.

    None means that the replica is no longer spare; the change that makes it so again will queue it again.
    """
    if tx.grid[DELETION_PAUSED]:
        return [Later("Deletion is paused.", delay=5)] * len(intents)
    async with files.hold(tx, (intent.file.id for intent in intents)) as held:
        awaited = await pending.could_lock(tx, {file.id: file.datasets for file in held.values()})
        waiting = {file.id: waiting_rules(file) for file in held.values()}
        sources = dict(map(tuple, await tx.for_all(SOURCES, [(rule,) for rule in set().union(*waiting.values())])))
        await _keep_for_undo(tx, held, intents)
        witnessing: set[tuple[int, int]] = set()
        outcomes = []
        for intent in intents:
            id_ = intent.file.id
            owed = {sources.get(rule) for rule in waiting.get(id_, ())}
            outcomes.append(_decide(tx, held.get(id_), intent, id_ in awaited, owed, witnessing))
        return outcomes


async def _keep_for_undo(tx: Tx, held: files.Held, intents: list[Intent]) -> None:
    """The mark goes by itself when the file gains a lock there, or ends."""
    asked = {(intent.file.id, intent.replica.store) for intent in intents if intent.file.id in held}
    for (id_, store), until in (await orders.kept_for_undo(tx, ((held[id_], store) for id_, store in asked))).items():
        for replica in spare(held[id_]):
            if replica.store == store and replica.state is ReplicaState.AVAILABLE:
                held[id_].change(replica, keep_until=max(until, replica.keep_until or until))


def _decide(
    tx: Tx, file: File | None, intent: Intent, awaited: bool, owed: set[str | None], witnessing: set[tuple[int, int]]
) -> Warrant | Later | None:
    """`owed` has the source expressions of the file's unfinished copies."""
    if file is None:
        return None
    replica = next((r for r in spare(file) if r.incarnation == intent.replica.incarnation), None)
    if replica is None:
        return None
    store = tx.grid.stores[replica.store]
    if not store.open_for_deletion(file.seen_at):
        return Later(f"{store.name} is not open for deletion.", delay=5)
    if replica.keep_until and replica.keep_until > file.seen_at:
        return None
    if replica.state is ReplicaState.AVAILABLE:
        if awaited:
            return Later("Pending work may lock it.", delay=0.5)
        if any(is_needed_source(file, replica, expression, tx.grid) for expression in owed):
            return Later("An unfinished copy needs it as its source.")
    if needs_witness(file):
        vouched = intent.witnesses and all(
            witness.incarnation != replica.incarnation and file.still(witness) for witness in intent.witnesses
        )
        stale = file.seen_at - intent.file.seen_at > WITNESS_VALIDITY
        if not vouched or stale or (file.id, replica.incarnation) in witnessing:
            return Later("Its witness must be checked again.", delay=0.2)
        witnessing.update((file.id, witness.incarnation) for witness in intent.witnesses)
    # From here on, `keep_until` is set only by a DELETE that found nothing.
    kept = replica.keep_until if replica.state is ReplicaState.DELETING else None
    doomed = file.change(replica, state=ReplicaState.DELETING, keep_until=kept)
    return Warrant(doomed, file.seen_at + tx.grid[DELETE_TOKEN_LIFE])
