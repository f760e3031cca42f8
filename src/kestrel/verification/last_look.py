"""The one way by which the reaper, the audit and the sweeper delete at a store. See journal/last-look.md.

Invariant: a DELETE is sent only on proof that the path has the bytes that were judged, and that no listed replica is
another name for them. A path that Kestrel made is its own proof of the first, since it is made once, for one file.
Any other goes only at an exclusive store, since nothing else keeps its site from writing after the last look.
"""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from itertools import chain
from typing import NamedTuple

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import twins
from kestrel.catalogue.copies.twins import Doomed
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.stores.store_kinds import may_link_into, trust_in, why_kept
from kestrel.model.attempts import Stage
from kestrel.model.byte_scale import scaled
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.markers import is_marker
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.batcher import Batcher, batched_reads, batched_reads_near
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver, Facts, Node
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.checks import difference
from kestrel.verification.overlaps import Place

QUICKLY_SUMMED = scaled(
    5e9
)  # Bytes. A store that must read so many for their checksum is done well within a token's life.


class Fate(Enum):
    GONE = auto()
    NOT_FOUND = auto()  # At a store where that proves nothing.
    CHANGED = auto()  # What lies there is not what was judged.
    LEFT = auto()  # It may be the site's, or a listed replica may be another name for it.


class End(NamedTuple):
    fate: Fate
    why: str = ""


class Judged(NamedTuple):
    doomed: Doomed
    ours: bool  # Kestrel made the path.
    seen: Node | None = None  # Otherwise only this may go.
    open_to_client: bool = False  # An uploader may have written beneath it.
    by_its_sum: bool = False  # The site's path is yet to be judged. It goes if its checksum is the file's by then.


class LastLook:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._own_twins = batched_reads(context.db, twins.of)
        self._all_twins = batched_reads_near(context.db, twins.of, twins.whereabouts)
        self._may_have_twins = Batcher(self._ask_first)
        self._neighboured: tuple[object, dict[int, bool]] = None, {}  # For one version of the stores.

    async def judge(self, file: File, replica: Replica) -> tuple[Judged, str | None]:
        """With the reason why the bytes there are not the file's.

        A checksum that may be slow is asked for now, since it could outlast the delete token at each try.
        """
        doomed = twins.doomed(file, replica, self._context.db.grid.stores[replica.store])
        if replica.is_unregistered_write:
            return Judged(doomed, ours=True), "Rucio's client may have written other bytes there"
        if file.was_adopted(replica) and self._why_kept(doomed):
            return Judged(doomed, ours=False), None
        if any(map(file.was_adopted, file.replicas)) and self._has_neighbours(replica.store):
            await self._require_twins_in_reach(doomed)
        if not file.was_adopted(replica):
            doomed = await self._as_written(doomed) if replica.signed and replica.stage is not Stage.SPARE else doomed
            return Judged(doomed, ours=True, open_to_client=replica.verified_at is None), None
        if file.bytes <= QUICKLY_SUMMED and replica.state is not ReplicaState.DELETING:
            return Judged(doomed, ours=False, by_its_sum=True), None
        return await self._judge_bytes(doomed)

    async def _judge_bytes(self, doomed: Doomed) -> tuple[Judged, str | None]:
        seen, unseen = await self._describe(doomed), Judged(doomed, ours=False)
        if seen and seen.bytes != doomed.bytes:
            there = "a folder" if seen.bytes is None else f"{seen.bytes} bytes"
            return unseen, f"the store has {there}, not {doomed.bytes} bytes"
        if not seen:
            return unseen, None
        driver, store = self._context.driver, self._context.db.grid.stores[doomed.store]
        async with driver.mounted(store):
            facts = await driver.stat(store, doomed.path, doomed.bytes)
        if not facts:
            return unseen, None
        await driver.require_own_mount(store, doomed.path)
        fault = difference(Facts(doomed.bytes, doomed.adler32 or 0), facts)
        return (unseen, fault) if fault else (unseen._replace(seen=seen), None)

    async def _has_its_sum(self, store: Store, doomed: Doomed) -> bool:
        """In one request. Whatever else it shows, a failure too, is looked into step by step."""
        with suppress(StorageError):
            return await self._context.driver.stat(store, doomed.path, doomed.bytes) == (doomed.bytes, doomed.adler32)
        return False

    def _has_neighbours(self, id_: int) -> bool:
        """Whether a replica at another store may be a link to a path at this one."""
        stores = self._context.db.grid.stores
        if self._neighboured[0] is not stores:
            self._neighboured = stores, {}
        if id_ not in (known := self._neighboured[1]):
            known[id_] = any(may_link_into(stores[id_], other) for other in stores.values() if other.id != id_)
        return known[id_]

    async def delete(self, judged: Judged, expires: float) -> End:
        """Call it once the deletion is committed."""
        doomed, driver = judged.doomed, self._context.driver
        store, path = self._context.db.grid.stores[doomed.store], doomed.path
        _, listed = await self._twins(doomed)
        alone, unjudged = listed.whole and not listed.places, judged.by_its_sum and not self._why_kept(doomed)
        proven = alone and (judged.ours or (unjudged and await self._has_its_sum(store, doomed)))
        if unjudged and not proven:
            judged, other_bytes = await self._judge_bytes(doomed)
            if other_bytes:
                return End(Fate.LEFT, other_bytes)
        if not proven:
            if not (now := await self._describe(doomed)):
                sure = store.marker and trust_in(store).knows_absence and not await driver.dangles(store, path)
                return End(Fate.GONE if sure else Fate.NOT_FOUND)
            if not judged.ours and (kept := self._why_kept(doomed)):
                return End(Fate.LEFT, kept)
            why = await self._shared(doomed, listed)
            if (not judged.ours and now != judged.seen) or (listed.places and now != await self._describe(doomed)):
                return End(Fate.CHANGED, "it has changed since it was judged")
            if why:
                return End(Fate.LEFT, why)
        try:
            gone = await driver.delete(store, path, expires)
        except StorageError as error:
            refused = judged.open_to_client and error.kind in (Failure.OTHER, Failure.DENIED)
            if not (refused and await driver.has_folder(store, path)):
                raise
            await driver.empty_folder(store, path, expires)
            gone = await driver.delete(store, path, expires)
        return End(Fate.GONE if gone else Fate.NOT_FOUND)

    async def shared(self, doomed: Doomed) -> tuple[str | None, int | None]:
        """What `delete` would say of its twins, for a caller that must know before it commits. Also its checksum."""
        adler32, listed = await self._twins(doomed)
        return await self._shared(doomed, listed), adler32

    def _why_kept(self, doomed: Doomed) -> str | None:
        """The commit has asked that too. But a store may lose its mark before an unfinished deletion is repeated."""
        store = self._context.db.grid.stores[doomed.store]
        return why_kept(store, doomed.path, doomed.bytes, doomed.adler32, approved=doomed.approved)

    async def _as_written(self, doomed: Doomed) -> Doomed:
        """A client may have put any bytes at its path, and a link to them would be registered with that content."""
        near = _near_adoptions_in(self._context.db.grid.stores, [doomed.store])[0]
        seen = await self._describe(doomed) if near else None
        return doomed._replace(bytes=seen.bytes, adler32=None) if seen and seen.bytes else doomed

    async def _require_twins_in_reach(self, doomed: Doomed) -> None:
        """Or the copy would be unlisted, and its witness read again and again, while `delete` cannot go on."""
        for id_, path in (await self._twins(doomed))[1].places:
            if id_ != doomed.store and not await self._answers(store := self._context.db.grid.stores[id_], path):
                raise Later(
                    f"An adopted replica at {store.name}, which does not answer, may be a link to it. "
                    "That is ruled out if that store is marked exclusive, and the two name different sites.",
                    blamed=id_,
                )

    async def _answers(self, store: Store, path: str) -> bool:
        with suppress(StorageError):
            if not store.down:
                await self._context.driver.describe(store, path)
                return True
        return False

    async def _describe(self, doomed: Doomed) -> Node | None:
        async with self._context.driver.mounted(store := self._context.db.grid.stores[doomed.store]):
            return await self._context.driver.describe(store, doomed.path)

    async def _twins(self, doomed: Doomed) -> tuple[int | None, twins.Twins]:
        """An unknown checksum is asked for only if the size is a twin's, as the store may have to read the file."""
        if doomed.just_made:
            return doomed.adler32, twins.Twins(set())
        if doomed.adler32 is not None:
            return doomed.adler32, await self._listed(doomed)
        listed = await self._listed(doomed._replace(most=1))  # Many files have one size, and each would be loaded.
        if listed.places or not listed.whole:
            async with self._context.driver.mounted(store := self._context.db.grid.stores[doomed.store]):
                facts = await self._context.driver.facts_of_stranger(store, doomed.path, doomed.bytes)
            adler32 = facts.adler32 if facts and facts.bytes == doomed.bytes else None
            return adler32, await self._listed(doomed._replace(adler32=adler32))
        return None, listed

    async def _ask_first(self, stores: list[int]) -> list[bool]:
        """Cell 0, since this one may not have heard yet."""
        with for_everyone():
            return await self._context.db.cell(0).read(partial(_near_adoptions, ids=stores))

    async def _listed(self, doomed: Doomed) -> twins.Twins:
        """Where nothing was ever adopted, a replica's deletion needs no third cell."""
        if doomed.writer and self._context.db.grid.cells and not await self._may_have_twins(doomed.store):
            return await self._own_twins(doomed)
        return twins.joined(await self._all_twins(doomed))

    async def _shared(self, doomed: Doomed, listed: twins.Twins) -> str | None:
        stores = self._context.db.grid.stores
        if not listed.whole:
            return "too many adopted files have its content to tell it from them all"
        for store, path in sorted(listed.places):
            here = store == doomed.store
            pair = (stores[doomed.store], doomed.path), (stores[store], path)
            if (here and doomed.unapproved) or not await known_apart(self._context.driver, *pair):
                there = "" if here else f" at {stores[store].name}, not known as an exclusive store of another site"
                return f"it may be another name of the replica {path}{there}"
        return None


async def _near_adoptions(tx: Tx, ids: list[int]) -> list[bool]:
    return _near_adoptions_in(tx.grid.stores, ids)


def _near_adoptions_in(stores: Mapping[int, Store], ids: list[int]) -> list[bool]:
    adopting = [store for store in stores.values() if store.adopts is not False]
    near = {id_: id_ not in stores or any(may_link_into(stores[id_], one) for one in adopting) for id_ in set(ids)}
    return [near[id_] for id_ in ids]


async def find_adoptions(db: Database) -> None:
    """For the stores that are older than their record of that."""
    if not db.grid.cell and (unknown := [store.id for store in db.grid.stores.values() if store.adopts is None]):
        found = await db.everywhere(lambda cell: cell.read(partial(twins.adopted_at, stores=unknown)))
        await grid_changes.note(db, partial(twins.note_adoptions, asked=unknown, found=[*chain(*found.values())]))


async def known_apart(driver: Driver, doomed: Place, kept: Place) -> bool:
    """Whether two paths are surely not one file, which would have one size and date under both."""
    before, other, after = [await driver.describe(*place) for place in (doomed, kept, doomed)]
    if not (before and other) or before != after:
        return False
    return before.bytes != other.bytes or bool(before.modified and other.modified and before != other)


class Enclaves:
    """The folders of a store that have a marker in them, and so are the roots of other stores, of whatever cluster."""

    def __init__(self, driver: Driver, store: Store) -> None:
        self._driver, self._store = driver, store
        self._listing: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._marked: dict[str, bool] = {}

    async def around(self, path: str) -> str | None:
        """Of a file that has just shown. Each folder is listed once."""
        while path := path.rpartition("/")[0]:
            if self._marked[path] if path in self._marked else await self._is_marked(path):
                return f"{path}/ has the marker of another store"
        return None

    async def _is_marked(self, folder: str) -> bool:
        async with self._listing[folder]:
            if folder not in self._marked:
                if (entries := await self._driver.list_folder(store := self._store, folder)) is None:
                    message = f"{store.name} had {folder} a moment ago, and has not now."
                    raise StorageError(message, store=store.id, kind=Failure.OTHER)
                self._marked[folder] = any(one.bytes is None and is_marker(one.name) for one in entries)
                del self._listing[folder]
        return self._marked[folder]
