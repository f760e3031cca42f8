"""The start of a copy: its path is committed and fenced before any byte moves."""

from typing import NamedTuple

from kestrel.catalogue import files
from kestrel.catalogue.transaction import Tx
from kestrel.decisions import transitions
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.tasks import Later, Task


class Transfer(NamedTuple):
    file: File
    replica: Replica
    orphaned: bool  # An earlier attempt whose result was never recorded. It must be checked, never written again.


async def begin(tx: Tx, requests: list[tuple[Task, int]]) -> list[Transfer | Later | None]:
    """For each task and file. None means that no copy is wanted, or that none can be made while the file is lost."""
    async with files.hold(tx, (id_ for _, id_ in requests)) as held:
        writers = {replica.task for file in held.values() for replica in file.replicas if replica.task}
        busy = (
            set(await tx.column("SELECT id FROM tasks WHERE id = ANY($1) AND coalesce(holder, 0) <> 0", writers))
            if writers
            else set()
        )
        busy.update(task.id for task, _ in requests)
        return [_begin(held[id_], task, busy) if id_ in held else None for task, id_ in requests]


def _begin(file: File, task: Task, busy: set[int]) -> Transfer | Later | None:
    for replica in file.at(task.store, ReplicaState.COPYING):
        if replica.task != task.id and replica.task in busy:
            return Later("Another rule's copy is under way.", delay=0.25)
        return Transfer(file, file.change(replica, task=task.id), orphaned=True)
    wanted = any(lock.rule == task.rule and lock.store == task.store for lock in file.locks)
    there = file.at(task.store, ReplicaState.AVAILABLE) or file.at(task.store, ReplicaState.ARCHIVING)
    if not wanted or there or not file.available:
        return None
    return Transfer(file, transitions.begin(file, task.store, ReplicaState.COPYING, task=task.id), orphaned=False)
