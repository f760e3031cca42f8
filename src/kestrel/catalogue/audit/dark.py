"""Files that are at a store and not in the catalogue. `model.audit.DarkState` lists their steps."""

from collections.abc import Collection
from datetime import datetime
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.model.audit import DarkState, Dump
from kestrel.model.events import Event
from kestrel.model.settings import AUDIT_DARK_SHARE, AUDIT_GRACE, DELETION_PAUSED, RESTORED_AT

SQL = statements_beside(__file__)

FEW = 20  # So many dark files are never too many, however small the store.
PAGE = 250
ONE_LIST = "the later dump shows no new replica, and so may be the earlier list again"


class DarkFile(NamedTuple):
    key: UUID
    path: str
    state: DarkState
    first_dump: int
    second_dump: int | None
    approved_at: datetime | None
    unseen: bool  # The newest dump lacks it.
    bytes: int | None  # None until the store has shown it.
    modified: datetime | None  # As the store showed it then.

    @property
    def evidence(self) -> str:
        dumps = f"dumps {self.first_dump} and {self.second_dump}" if self.second_dump else f"dump {self.first_dump}"
        return f"{self.path}, unlisted in {dumps}"


class Change(NamedTuple):
    file: DarkFile
    state: DarkState | None  # None if it is not dark after all.
    bytes: int | None = None
    note: str | None = None
    modified: datetime | None = None
    afresh: bool = False  # It is another file than the dumps showed, so neither they nor an approval count.


async def sight(tx: Tx, dump: Dump, paths: list[str], *, newest: bool) -> None:
    """Invariant: a file gets a second dump only if that one and its first were taken a grace period apart.

    A dump that arrives out of order may confirm what the newest shows, and adds nothing.
    """
    if newest:
        await tx.execute(SQL.sight, dump.store, paths, dump.id, dump.latest and tx.grid.timeline.from_wall(dump.latest))
    await tx.execute(SQL.confirm, dump.store, paths, dump.id, tx.grid[AUDIT_GRACE])


async def reset_unseen(tx: Tx, dump: Dump) -> None:
    """What the newest dump does not show must be seen twice afresh. It counts until its store says that it is gone."""
    await tx.execute(SQL.reset_unseen, dump.store, dump.id)


async def forget_registered(tx: Tx, store: int, paths: list[str]) -> None:
    await (await tx.at(0)).execute(SQL.forget_registered, store, paths)


async def note_refusal(tx: Tx, store: int) -> None:
    """A file that could not be registered is dark. Its path may be what was wrong, so this covers the whole store."""
    await (await tx.at(0)).execute(SQL.note_refusal, store)


async def unsure_before(tx: Tx, store: int) -> datetime | None:
    """The last restore, import or refused registration. Dark files from before it wait for an operator."""
    restored = (date := tx.grid[RESTORED_AT]) and tx.grid.timeline.from_wall(date)
    return max(filter(None, (restored, await tx.value(SQL.last_refusal, store))), default=None)


async def any_unsought(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_unsought))


async def seek_lost_files(tx: Tx, share: Share = WHOLE) -> bool:
    """Has the dark files that bear a newly lost file's name looked at again. Returns whether there may be more.

    A cleaner that holds one of them may not have seen the loss, so those that are only sighted are waited for too.
    """
    if lost := [file for (file,) in await share.take(tx, SQL.take_unsought, PAGE)]:
        await (await tx.at(0)).for_all(SQL.sight_again, map(tuple, await tx.rows(SQL.names_and_sizes, lost)))
    return len(lost) == PAGE


async def stores_to_clean(tx: Tx) -> list[int]:
    """A store waits until its dump's missing replicas are probed, since a dark file may be one of them, moved."""
    stores = await tx.column(SQL.stores_to_clean, tx.grid[DELETION_PAUSED])
    return stores and await tx.column(SQL.not_probing, stores)  # In this order: a dump's probes precede its end.


async def is_probed(tx: Tx, store: int) -> bool:
    """Whether this cell has dealt with all that dumps had it suspect there."""
    return bool(await tx.column(SQL.not_probing, [store]))


async def page(tx: Tx, store: int, state: DarkState, after: UUID) -> list[DarkFile]:
    rows = await tx.rows(SQL.page, store, state, after, PAGE)
    return [DarkFile(key, path, state, *rest) for key, path, *rest in rows]


async def hold(tx: Tx, store: int, files: Collection[DarkFile]) -> set[DarkFile]:
    """Those that are still as they were read. They stay so until the transaction ends."""
    rows = await tx.rows(SQL.hold, store, [file.key for file in files])
    return {DarkFile(key, path, DarkState(state), *rest) for key, path, state, *rest in rows} & set(files)


async def dump_dates(tx: Tx, files: Collection[DarkFile]) -> dict[int, datetime]:
    """For each of their first dumps, the latest time of day at which it can have been taken."""
    return {row[0]: row[1] for row in await tx.rows(SQL.dump_dates, list({file.first_dump for file in files}))}


async def change(tx: Tx, store: int, changes: list[Change]) -> None:
    """The files must be held."""
    await tx.for_all(SQL.forget, [(store, one.file.key) for one in changes if not one.state])
    await tx.for_all(SQL.change, [(store, one.file.key, *one[1:]) for one in changes if one.state])
    deleted = [one.file for one in changes if one.state is DarkState.DELETED]
    tx.events += [Event("dark.deleted", store=store, detail=file.evidence) for file in deleted]


async def review(tx: Tx, store: int) -> None:
    """Condemns the confirmed files, or holds them for an operator if they are too many or may rest on one list."""
    share = tx.grid[AUDIT_DARK_SHARE]
    too_many = f"over {share * 100:g}% of the store is dark"
    others = (await tx.everywhere())[1:]
    if not all(await side_by_side(is_probed(cell, store) for cell in others)):
        return
    theirs = sum(await side_by_side(cell.value(SQL.available, store) for cell in others))
    reviewed = await tx.rows(SQL.review, store, share, FEW, too_many, ONE_LIST, theirs)
    if not all(await side_by_side(is_probed(cell, store) for cell in others)):
        raise Retry("a dump was judged meanwhile")
    for note, held in reviewed:
        tx.events.append(Event("dark.held", store=store, detail=f"{held:,} files wait for an operator: {note}."))


async def approve(tx: Tx, store: int, expected: int) -> int:
    """Condemns the held files, if they are as many as the operator saw. Returns how many there are."""
    count: int = await tx.value(SQL.approve, store, expected)
    if count and count == expected:
        tx.events.append(Event("dark.approved", store=store, detail=f"{count:,} dark files may be deleted."))
    return count
