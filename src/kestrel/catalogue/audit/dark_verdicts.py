"""The last look at the catalogue before a dark file is suspected, adopted or handed to deletion."""

from collections.abc import Iterable
from contextlib import AsyncExitStack
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.audit import dark
from kestrel.catalogue.audit.dark import Change, DarkFile
from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.copies.paths import Claim, Standing
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.queues import tasks
from kestrel.decisions.files import transitions
from kestrel.decisions.stores.store_kinds import trust_in, why_kept
from kestrel.model.audit import DarkState
from kestrel.model.events import Event
from kestrel.model.files import File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of, own_name
from kestrel.model.settings import AUDIT_GRACE, DELETE_TOKEN_LIFE, DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.model.tasks import Job, Queue
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

_MTIME_STEP = timedelta(seconds=1)  # Stores round a file's time down to it.


class Sighting(NamedTuple):
    """What the store says of a dark file."""

    file: DarkFile
    bytes: int | None = None  # None if there is no file at that path.
    modified: datetime | None = None
    adler32: int | None = None  # Asked for only if it could be a registered file, as the store may have to read it.
    error: str | None = None
    doubt: str | None = None  # Why it may be somebody's, which not even an operator's approval outweighs.


class Original(NamedTuple):
    """A registered file of which a dark file may be a copy."""

    id: int
    name: str
    lost: bool
    signs: list[bool]  # The path has its id, was registered for it, has its name.


class Warrant(NamedTuple):
    files: list[DarkFile]
    expires: WallTime  # The end of the delete tokens' life.


async def originals(tx: Tx, sightings: Iterable[Sighting]) -> dict[str, Original]:
    """By path: a file with that size and checksum which the path names, or was registered under, or which is lost."""
    rows = []
    for one in sightings:
        path = one.file.path
        scope, _, name = path.partition("/")
        id_, _ = incarnation_of(path) or (None, None)
        rows.append((path, one.bytes, one.adler32, id_, scope, name, name.rpartition("/")[2]))
    return {path: Original(*rest) for path, *rest in await tx.for_all(SQL.originals, rows)}


def likeliest(of_cells: Iterable[dict[str, Original]]) -> dict[str, Original]:
    """Of each cell's `originals`."""
    pairs = (pair for found in of_cells for pair in found.items())
    return dict(sorted(pairs, key=lambda pair: (pair[1].lost, pair[1].signs)))


async def decide(tx: Tx, store: int, sightings: list[Sighting]) -> Warrant:
    """Invariant: hands to deletion only a condemned path that no replica has and that can never be registered.

    A copy of a registered file becomes a leftover of that file instead. The verifier then recovers it if the file is
    lost, and the reaper deletes it only once a witness has passed. It runs in cell 0, and asks every cell.
    """
    now = await tx.now()
    unchanged = await dark.hold(tx, store, [one.file for one in sightings])
    sightings = [one for one in sightings if one.file in unchanged]
    cells, present = await tx.everywhere(), [one for one in sightings if one.bytes is not None]
    asked = [one.file.path for one in sightings]
    in_use = set[str]().union(*await side_by_side(paths.in_use(cell, store, asked) for cell in cells))
    found = likeliest(await side_by_side(originals(cell, present) for cell in cells))
    dumped = await dark.dump_dates(tx, unchanged)
    unsure = await dark.unsure_before(tx, store)
    scopes = set(await tx.column(SQL.scopes_among, list({_scope_of(one) for one in present if one.file.approved_at})))
    changes: list[Change] = []
    claiming: list[Sighting] = []
    for one in sightings:
        if one.file.path in in_use:
            changes.append(Change(one.file, None))
        elif (change := _short_of_a_claim(one, found.get(one.file.path), tx.grid, store, now, unsure)) or (
            change := _if_another(one, dumped.get(one.file.first_dump), now, tx.grid)
        ):
            changes.append(change)
        elif doubt := one.doubt or _why_unclaimed(one, found.get(one.file.path), tx.grid.stores[store], scopes):
            changes.append(Change(one.file, DarkState.HELD, note=doubt))
        else:
            claiming.append(one)
    doomed = await _claim(tx, store, claiming, found)
    await dark.change(tx, store, changes + doomed)
    deleting = [one.file._replace(state=one.state) for one in doomed if one.state is DarkState.DELETING]
    return Warrant(deleting, tx.grid.timeline.to_wall(now) + tx.grid[DELETE_TOKEN_LIFE])


def _scope_of(one: Sighting) -> str:
    return one.file.path.partition("/")[0]


def _why_unclaimed(one: Sighting, original: Original | None, store: Store, scopes: set[str]) -> str | None:
    """What cannot be deleted stays free to be registered. A lost file's copy is claimed, so as to be rescued."""
    if original and original.lost:
        return None
    approved = bool(one.file.approved_at) and _scope_of(one) in scopes
    return why_kept(store, one.file.path, one.bytes or 0, one.adler32, approved=approved)


def _short_of_a_claim(
    one: Sighting, original: Original | None, grid: Grid, store: int, now: datetime, unsure: datetime | None
) -> Change | None:
    file = one.file
    if one.error:
        return Change(file, file.state, note=one.error)
    if one.bytes is None:
        return _not_found(file, grid.stores[store], deleting=not grid[DELETION_PAUSED])
    if original and one.adler32 is None:
        return Change(file, file.state)  # The original has only just appeared. The next pass asks for the checksum.
    if file.state is DarkState.SIGHTED:
        if original and original.lost and _is_surely(original, one, grid, store, unsure):
            return None
        state = DarkState.CONFIRMED if file.second_dump else DarkState.SUSPECTED
        return Change(file, state, one.bytes, modified=one.modified)
    if grid[DELETION_PAUSED] or grid.protected or not grid.stores[store].open_for_deletion(now):
        return Change(file, file.state)
    # The grace period allows for the store's clock, and for uploads that were under way.
    if file.state is DarkState.CONDEMNED and _predates(one, unsure, grid[AUDIT_GRACE], grid):
        return Change(file, DarkState.HELD, note="it may be older than a restore, an import or a refused registration")
    if _predates(one, grid.stores[store].rooted_at, -_MTIME_STEP, grid):
        return Change(file, DarkState.HELD, note="it may have been there before the store was added")
    return None


def _not_found(file: DarkFile, store: Store, *, deleting: bool) -> Change:
    """Where a data server may be away, it stays in the count until a dump lacks it too.

    One that Kestrel wrote and that was never seen has been deleted since the dump, as most have, if Kestrel is
    `deleting` at all. After a restore it is not, and such a file is one to recover.
    """
    if file.state is DarkState.DELETING:
        return Change(file, DarkState.DELETED)
    if trust_in(store).knows_absence or file.unseen or (deleting and file.bytes is None and incarnation_of(file.path)):
        return Change(file, None)
    return Change(file, DarkState.SUSPECTED, note="it is not found, but a data server may be away")


def _is_surely(original: Original, one: Sighting, grid: Grid, store: int, unsure: datetime | None) -> bool:
    """On the content alone, a file that is about to be registered or recovered under its own name could be taken."""
    if suffix := incarnation_of(one.file.path):
        return suffix[0] == original.id and _has_name(original, one.file.path, "~")
    older = _predates(one, unsure, grid[AUDIT_GRACE], grid) or _predates(
        one, grid.stores[store].rooted_at, -_MTIME_STEP, grid
    )
    return not older and _has_name(original, one.file.path, "/")


def _has_name(original: Original, path: str, slash: str) -> bool:
    name = original.name[:200].replace("/", slash).rpartition("/")[2]
    return (own.name if (own := own_name(path)) else path.rpartition("/")[2]) == name


def _if_another(one: Sighting, dumped: datetime | None, now: datetime, grid: Grid) -> Change | None:
    """Dumps and approvals speak of a path. They count only against the file that lay there then."""
    file = one.file
    changed = one.bytes != file.bytes or bool(file.modified and one.modified and one.modified != file.modified)
    judged_at = grid.timeline.to_wall(file.approved_at) if file.approved_at else dumped
    newer = one.modified and judged_at and one.modified > judged_at and not (file.approved_at and file.modified)
    if file.state is DarkState.SIGHTED or not (changed or newer):
        return None
    if (
        not changed and one.modified and one.modified > grid.timeline.to_wall(now) + grid[AUDIT_GRACE]
    ):  # No dump would soon be later.
        return Change(file, DarkState.HELD, one.bytes, "its date lies in the future", one.modified)
    return Change(file, DarkState.SUSPECTED, one.bytes, "it has been written again", one.modified, afresh=True)


def _predates(one: Sighting, moment: datetime | None, margin: timedelta, grid: Grid) -> bool:
    if not moment or ((approved := one.file.approved_at) and approved > moment):
        return False
    return one.modified is None or one.modified < grid.timeline.to_wall(moment) + margin


async def _claim(tx: Tx, store: int, sightings: list[Sighting], found: dict[str, Original]) -> list[Change]:
    ids = {path: found[path].id for one in sightings if (path := one.file.path) in found}
    changes = []
    cells, held = await parts.by_home(tx, ids.values(), int), dict[int, File]()
    async with AsyncExitStack() as holds:
        for there, own in cells.items():
            held |= await holds.enter_async_context(files.hold(there, own))
        standings = await paths.claim(tx, store, [Claim(one.file.path, ids.get(one.file.path)) for one in sightings])
        for one in sightings:
            path = one.file.path
            if standings[path] is Standing.IN_USE:
                changes.append(Change(one.file, None))
            elif path in ids:
                changes.append(_adopt(await parts.home(tx, ids[path]), held[ids[path]], store, one, standings[path]))
            else:
                changes.append(Change(one.file, DarkState.DELETING, one.bytes))
    await paths.reassign(tx, store, [Claim(*pair) for pair in ids.items() if standings[pair[0]] is Standing.SPENT])
    # The task that the file already has may not be due for an hour.
    for there, own in cells.items():
        if lost := {id_: held[id_].bytes for id_ in own if held[id_].lost}:
            await tasks.enqueue(there, {Queue(Job.RESCUE, store): lost})
    return changes


def _adopt(tx: Tx, file: File, store: int, one: Sighting, standing: Standing) -> Change:
    state = ReplicaState.LEFTOVER if standing is Standing.WON else ReplicaState.DELETING
    file.change(transitions.begin(file, store, state), path=one.file.path)
    tx.events.append(Event("dark.adopted", file.id, store=store, detail=one.file.evidence))
    return Change(one.file, DarkState.ADOPTED, one.bytes, f"a copy of {file.did}")
