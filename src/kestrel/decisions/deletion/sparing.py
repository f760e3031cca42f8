"""Which replicas may be deleted, and which copies may bear witness to that."""

from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta

from kestrel.decisions.files.transitions import was_read
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.decisions.stores.store_kinds import may_be_off_tape
from kestrel.model.attempts import Evidence
from kestrel.model.erasure import Undoable
from kestrel.model.files import DISCARDED, GAVE_WAY, NOBODY, DidState, File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.links import FAR
from kestrel.model.rules import Clause
from kestrel.model.settings import ERASURE_WINDOW, WITNESS_FRESHNESS
from kestrel.model.stores import Store

SOON = timedelta(seconds=5)  # By then the expirer should have taken an erasure's next step.
LATELY = timedelta(minutes=3)  # Time enough for the reaper to come back after the verifier's reading.


def spare(file: File) -> list[Replica]:
    """The replicas of which any one may go, once its `keep_until` has passed and a witness is found.

    Invariant: never a locked replica or the last available one, nor any while the file has locks and none is met,
    but for one that has given way at a stop. Nothing of a file that is lost or written off.
    A bad replica counts as locked until it has been replaced, since its store may have been wrong about it.
    """
    if file.state is DidState.PROVISIONAL or file.written_off:
        return []
    discarded = [replica for replica in file.replicas if replica.state in DISCARDED]
    if file.state is not DidState.REGISTERED:
        return discarded
    available = file.available
    if not available:
        return []
    if discarded:
        discarded = [replica for replica in discarded if not awaits_replacement(file, replica)]
    if len(available) == 1:
        return discarded
    locked = {lock.store for lock in file.locks if lock.store > 0}
    if not (unlocked := [r for r in available if r.store not in locked and not r.cached]):
        return discarded
    chosen = {lock.store for lock in file.locks if lock.store > 0 and lock.account != NOBODY}
    none_met = chosen and chosen.isdisjoint([replica.store for replica in available])
    if none_met or len(available) <= _owed_to_stuck_rules(file):
        return discarded + [r for r in unlocked if r.cached_at == GAVE_WAY]
    kept = None if locked else irreplaceable(file)
    return discarded + [r for r in unlocked if r is not kept]


def transience(replica: Replica) -> int:
    """0 outside a cache, 1 if a cache keeps it, and 2 if the cache has given it up."""
    return 0 if replica.cached_at is None else 1 if replica.cached else 2


def staying(file: File) -> list[Replica]:
    """If no rule wants a copy at any store: those of which one will stay. The first is paid for meanwhile.

    They are outside the caches if any is, since a cache can never evict a last copy.
    `counting.sql`, `held.sql` and `check.sql` choose in the same way.
    """
    if any(lock.store > 0 for lock in file.locks) or not (available := file.available):
        return []
    least = min(map(transience, available))
    return sorted([r for r in available if transience(r) == least], key=lambda r: (r.keep_until is None, r.store))


def irreplaceable(file: File) -> Replica | None:
    """The copy that stays, if no other could stay in its place."""
    return choice[0] if len(choice := staying(file)) == 1 else None


def awaits_replacement(file: File, replica: Replica) -> bool:
    return (
        replica.state is ReplicaState.BAD
        and any(lock.store == replica.store for lock in file.locks)
        and not file.at(replica.store, ReplicaState.AVAILABLE)
    )


def _owed_to_stuck_rules(file: File) -> int:
    """A rule that could not place all its copies spares as many as it asks for, wherever they are."""
    if not (short := stuck_rules(file)):
        return 0
    asked = Counter(lock.rule for lock in file.locks if lock.rule in short and not lock.leaving)
    return max(asked.values(), default=0)


def kept_for_undo(file: File, store: Store, erasures: Iterable[Undoable], grid: Grid) -> datetime | None:
    """Until when a spare copy stays because of these erasures, at least.

    A tape copy is too dear to make again, and one on disk stays only if its rule might have no source for it.
    An erasure can wait for years, and then keeps only what an undo would want back. A drain waits for none.
    """
    if store.draining:
        return None
    dates = []
    for stage, due, ended, had in erasures:
        wanting = [
            rule
            for rule in ended
            if store.id in had.get(rule.uuid, ())
            or any(store.id in grid.stores_for(clause) for clause in rule.terms.clauses)
        ]
        if not store.tape and all(_keeps_a_source(file, rule.terms.source_expression, grid) for rule in wanting):
            continue
        if stage != "waiting":
            dates.append(due)
        elif wanting:
            dates.append(file.seen_at + grid[ERASURE_WINDOW])
    return max(file.seen_at + SOON, *dates) if dates else None


def _keeps_a_source(file: File, expression: str | None, grid: Grid) -> bool:
    if expression is None:
        return True
    locked = {lock.store for lock in file.locks}
    return any(id_ in locked or grid.stores[id_].tape for id_ in grid.sources_for(expression) & {*file.holders})


def waiting_rules(file: File) -> set[int]:
    """The rules that are still owed a copy at a chosen store."""
    present = {replica.store for replica in file.available}
    return {lock.rule for lock in file.locks if lock.store > 0 and lock.store not in present}


def stuck_rules(file: File) -> set[int]:
    """The rules that have no store or no quota for one of its copies."""
    return {lock.rule for lock in file.locks if lock.store < 0}


def would_meet(file: File, replica: Replica, clauses: Sequence[Clause], grid: Grid) -> bool:
    """Whether a rule that is not met would have too few copies at the stores that it allows, without this one.

    A clause can do without it if the other copies are in enough places for it and for all clauses that vie with it.
    """
    store = grid.stores[replica.store]
    if store.cache or store.draining:
        return False
    others = [grid.stores[id_] for id_ in file.holders if id_ != store.id and not grid.stores[id_].draining]
    for clause in clauses:
        if store.id in (allowed := grid.stores_for(clause)):
            wanted = sum(rival.copies for rival in clauses if allowed & grid.stores_for(rival))
            if len({clause.place_of(other) for other in others if other.id in allowed} - {None}) < wanted:
                return True
    return False


def is_needed_source(file: File, replica: Replica, source_expression: str | None, grid: Grid) -> bool:
    """Whether an unfinished copy may come from this replica, and from no other that is as good.

    For a cache, tape is as good. Or two that are full could each wait for the other to make room.
    So it is for a draining store, if no such copy can be made now.
    """
    allowed, here = grid.sources_for(source_expression or None), grid.stores[replica.store]
    or_tape = here.tape or here.cache or (here.draining and not _can_be_copied(file, grid))
    others = [grid.stores[other.store] for other in file.available if other.store != replica.store]
    sound = (one for one in others if one.id in allowed and one.readable(file.seen_at) and not one.sick_reading_since)
    as_good = [one.id for one in sound if one.tape <= or_tape]
    cut_off = (all(grid.network.is_cut(source, store) for source in as_good) for store in _wanting(file, grid))
    return replica.store in grid.possible_sources(source_expression or None) and (not as_good or any(cut_off))


def _wanting(file: File, grid: Grid) -> set[int]:
    return {lock.store for lock in file.locks if lock.store in grid.stores and not lock.leaving} - {*file.holders}


def _can_be_copied(file: File, grid: Grid) -> bool:
    """Whether some store at which it is still wanted takes copies."""
    wanting = _wanting(file, grid)
    return any(grid.stores[id_].writable(file.seen_at) and not grid.stores[id_].sick_writing_since for id_ in wanting)


def needs_witness(file: File) -> bool:
    return file.state is DidState.REGISTERED


def was_good(file: File, replica: Replica) -> bool:
    """A client's path may have the bytes that were sent to mend the file, unless its record says otherwise."""
    if replica.verified_at or file.was_adopted(replica):
        return True
    if replica.attempt:
        return replica.attempt.evidence is Evidence.SEEN or replica.state is ReplicaState.BAD
    return replica.state is ReplicaState.BAD or (replica.signed and replica.read_at is not None)


def read_lately(file: File, witness: Replica, doomed: Replica, queued_at: datetime, grid: Grid) -> bool:
    """Whether the witness's last reading will do. A copy that was ever good goes only on one of the last minutes.

    Its writing counts only against a failed write, and only on a disk that needs no settling.
    """
    oldest, store, good = grid[WITNESS_FRESHNESS], grid.stores[witness.store], was_good(file, doomed)
    if witness.read_at is None or ((good or store.tape or store.settling) and not was_read(witness, store)):
        return False
    age = grid.timeline.age(witness.read_at, file.seen_at)
    return timedelta() <= age <= oldest and (not good or (witness.read_at >= queued_at and age <= LATELY))


def needs_no_recall(file: File, witness: Replica, doomed: Replica, store: Store) -> bool:
    """Whether a tape's checksum will do: no bytes are at stake that were ever good, or the site vouches for it."""
    believed = store.fresh_sums or not was_good(file, doomed)
    return store.tape and (not file.bytes or (believed and not may_be_off_tape(store, witness)))


def listed_on_mount(file: File, witness: Replica, store: Store) -> bool:
    """Kestrel wrote it, and saw it beside the marker. So whatever serves its unique path is no bare mount point."""
    if file.was_adopted(witness) or not (witness.verified_at and store.marker_since):
        return False
    return witness.verified_at > store.marker_since


def may_pull(file: File, witness: Replica, doomed: Replica, grid: Grid) -> bool:
    """Whether the store of the copy that is to go may read the witness, by pulling it. It has had those bytes already.

    No link is used that an operator has restricted or made dear, nor one that is in trouble.
    """
    source, store, ends = grid.stores[witness.store], grid.stores[doomed.store], (witness.store, doomed.store)
    link, troubled = grid.network[ends], ends in grid.network.broken or ends in grid.network.stalled
    if source.id == store.id or troubled or link.off or link.caps or link.cost > FAR or is_s3(source) or is_s3(store):
        return False
    fit = store.takes_scratch(file.seen_at) and not (store.tape or store.cache or store.sick_writing_since)
    alone = doomed.state is ReplicaState.AVAILABLE and all(
        one == doomed for one in file.replicas if one.store == store.id
    )
    return fit and alone and not file.was_adopted(doomed)


def can_be_asked(file: File, witness: Replica, doomed: Replica, grid: Grid) -> bool:
    """A store that is closed to readers still takes uploads. Its copy vouches only for what those left beside it."""
    store = grid.stores[witness.store]
    unlisted = doomed.state is ReplicaState.LEFTOVER or not doomed.verified_at
    left_beside = doomed.store == store.id and unlisted and not file.was_adopted(doomed)
    if not store.bears_witness:
        return False
    if grid.stores[doomed.store].former_markers:  # The backup's cluster may be taking this witness on its strength.
        return False
    return store.readable(file.seen_at) or (left_beside and store.writable(file.seen_at))


def witnesses(file: File, doomed: Replica, grid: Grid) -> list[Replica]:
    """Other available copies whose stores can be asked, the likeliest to pass and to stay first."""
    others = [
        replica
        for replica in file.replicas
        if replica.state is ReplicaState.AVAILABLE
        and replica.incarnation != doomed.incarnation
        and can_be_asked(file, replica, doomed, grid)
    ]
    return sorted(others, key=lambda one: (standing(file, one, grid), -one.read_at.timestamp() if one.read_at else 0))


def standing(file: File, witness: Replica, grid: Grid) -> tuple[bool, bool]:
    """The lower, the likelier it is to pass and to stay."""
    sick = grid.stores[witness.store].sick_reading_since is not None
    return sick, all(lock.store != witness.store for lock in file.locks)
