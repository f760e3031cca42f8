"""After a start, a directory denies and grants no name until every cell has vouched for it."""

import asyncio
import os
import random
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial
from unittest.mock import patch
from uuid import uuid4

import pytest

from kestrel.catalogue.cells import grid_changes, setbacks, vouching
from kestrel.catalogue.cells.vouching import Behind, Outcome
from kestrel.catalogue.copies import path_cells
from kestrel.catalogue.db import database
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.db.directory import Unvouched
from kestrel.catalogue.db.transaction import Away, Gate, Tx
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names import claims
from kestrel.catalogue.restoring import mending
from kestrel.launcher.database.postgres import connected
from kestrel.model.directory import holder_of, key_of
from kestrel.model.errors import Conflict, KestrelError, ServiceUnavailable
from kestrel.model.files import DidKind
from tests.cells.audits import DATA, CellsAudit
from tests.support.cells import away, change_grid
from tests.support.rig import did
from tests.support.world import World

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 6").split()))
STEPS = ["make"] * 4 + ["vouch"] * 3 + ["hold", "thaw", "snapshot", "back", "restart"]
WAITING = f"SELECT FROM pg_locks WHERE (locktype, classid, granted) = ('advisory', {Gate.CLAIMS:d}, false)"


class Disk:
    """What one cell's server has of the directory. All cells share a server here, so a start renames the earlier."""

    def __init__(self, world, cell):
        self._world, self._url, self._cell, self._copy = world, world.rigs[cell].config.database_url, cell, {}

    async def snapshot(self):
        async with connected(self._url) as own:
            self._copy = {table: await own.fetch(f"TABLE {table}") for table in ("directory", "path_cells")}

    async def put_back(self):
        async with connected(self._url) as own:
            for table, rows in self._copy.items():
                await own.execute(f"DELETE FROM {table}")
                await own.copy_records_to_table(table, records=rows)
        await self.restart()

    async def restart(self):
        async with connected(self._url) as own:
            await own.execute("DELETE FROM starts")
        for rig in self._world.rigs:
            async with connected(rig.config.database_url) as other:
                await other.execute("DELETE FROM vouchers WHERE cell = $1", self._cell)
        for answer in self._world.held:
            answer.given_by = {(cell, "earlier" if cell == self._cell else start) for cell, start in answer.given_by}

    async def restore(self):
        with mending.opened(self._url) as db:
            await db.run(partial(mending.close, fellows=[self._cell], reached=await db.read(Tx.wall)))
        with mending.opened(self._world.db.url) as first:
            return await mending.mend(first)


@pytest.fixture
def world(cells):
    (world := World(cells)).held = []  # Claims of processes that are frozen.
    return world


async def vouch(world):
    return await vouching.vouch(world.db, mending.close_for_good)


async def ask(world, name, wish=None):
    return (await world.db.directory.ask({did(name): wish})).get(did(name))


async def hold(world, name, cell):
    world.held.append(answer := await world.db.directory.ask({did(name): cell}))
    return answer


async def make(world, name, answer, then=None):
    async def work(tx):
        claims.rely_on(tx, answer)
        await collections.create(tx, did(name), DidKind.DATASET, world.author)
        if then:
            await then(tx)

    await world.rigs[answer[did(name)]].db.run(work)


async def place_directory(cells, holders):
    await change_grid(cells, f"UPDATE cells SET directory = id = ANY('{{{','.join(map(str, holders))}}}')")


@pytest.mark.parametrize("seed", SEEDS)
async def test_whatever_directory_goes_back_no_name_is_denied_or_made_twice(world, postgres_server, monkeypatch, seed):
    luck, made, holders = random.Random(seed), {}, [[0], [2], [1, 2]][seed % 3]
    await place_directory(world.rigs, holders)
    disks, names = {cell: Disk(world, cell) for cell in holders}, [f"{a}{b}" for a in "abcdef" for b in "xyz"]
    for disk in disks.values():
        await disk.snapshot()

    async def thaw(answer):
        world.held.remove(answer)
        [(name, cell)] = answer.items()
        with suppress(ServiceUnavailable), monkeypatch.context() as hurried:
            hurried.setattr(database, "PATIENCE", 0.05)
            hurried.setattr(database, "CELL_PATIENCE", 0.05)
            if made.get(name.name) != cell:
                await make(world, name.name, answer)
                assert made.setdefault(name.name, cell) == cell

    for _ in range(60):
        step, disk = luck.choice(STEPS), disks[luck.choice(holders)]
        print(step)
        if step in ("make", "hold"):
            with suppress(Away):
                answer = await hold(world, luck.choice(names), luck.randrange(3))
                await (thaw(answer) if step == "make" else asyncio.sleep(0))
        elif step == "thaw" and world.held:
            await thaw(luck.choice(world.held))
        elif step == "vouch":
            async with away(postgres_server, world.rigs[luck.choice([1, 2])]) if luck.random() < 0.3 else nullcontext():
                outcome = await vouch(world)
            if outcome.behind:
                await restore_all(disks, outcome.behind.cell)
            for rig in world.rigs:
                await rig.db.await_fence()
        elif step != "thaw":
            await {"snapshot": disk.snapshot, "back": disk.put_back, "restart": disk.restart}[step]()
        found = await world.db.insist(partial(world.db.directory.ask, dict.fromkeys(map(did, made)), partly=True))
        assert all(found.get(did(name)) == cell or did(name) in found.unsure for name, cell in made.items())
        every = [name for some in await world.sql("SELECT name FROM dids") for name in some]
        assert sorted(every) == sorted(made)
    assert made


async def test_two_directory_cells_that_went_back_are_not_closed_while_they_are_read(world, monkeypatch):
    await place_directory(world.rigs, holders := [1, 2])
    disks = [Disk(world, cell) for cell in holders]
    for disk in disks:
        await disk.snapshot()
    for name in "abcdefgh":
        await make(world, name, await hold(world, name, 0))
    for disk in disks:
        await disk.put_back()
    judged, judge, traces = asyncio.Event(), vouching._judge, setbacks.traces

    async def noting(tx, **arguments):
        asyncio.get_running_loop().call_later(0.5, judged.set)
        return await judge(tx, **arguments)

    async def late(db, share):
        if (share.cell, db.grid.cell) == (2, 1):
            await judged.wait()
        return await traces(db, share)

    monkeypatch.setattr(vouching, "_judge", noting)
    monkeypatch.setattr(setbacks, "traces", late)
    monkeypatch.setattr(database, "PATIENCE", 2)
    assert (await vouch(world)).behind
    for disk in disks:
        with suppress(Conflict):
            await disk.restore()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="vouching-reads-whole-series")
async def test_one_reading_of_a_cells_names_serves_all_directory_cells(world):
    await place_directory(world.rigs, holders := [1, 2])
    await make(world, "a", await hold(world, "a", 0))
    for cell in holders:
        await Disk(world, cell).restart()
    with patch.object(setbacks, "key_of", wraps=key_of) as hashed:
        await vouch(world)
    assert [call.args[0] for call in hashed.call_args_list].count(did("a")) <= 2  # To find its cell, and to ask that.


async def restore_all(disks, cell):
    """A mending finds any other directory cell that has gone back, and stops until that is restored too."""
    try:
        assert not await disks[cell].restore()
    except Conflict:
        [other] = disks.keys() - {cell}
        assert not await disks[other].restore()


@pytest.mark.parametrize("holder", [0, 2])
async def test_a_directory_that_went_back_gives_no_name_out_twice_so_no_upload_joins_a_hidden_dataset(world, holder):
    await place_directory(world.rigs, [holder])
    await world.create("old", cell=1)
    await (disk := Disk(world, holder)).snapshot()
    first = await world.create("d", cell=1)
    await disk.put_back()
    for wish in None, 2:
        with pytest.raises(Unvouched):
            await ask(world, "d", wish)
    assert await ask(world, "old", 2) == 1
    assert await vouch(world) == Outcome(behind=Behind(holder, 1))
    with pytest.raises(Away):
        await ask(world, "d", 2)
    assert await disk.restore() == []
    assert await ask(world, "d", 2) == 1 and await world.id_of("d") == first
    assert (await world.upload("new", "A", dataset="d", cell=1)).datasets == {first}


async def test_new_names_wait_for_a_cell_that_is_away_and_others_do_not(world, api, postgres_server):
    await world.create("old", cell=1)
    await Disk(world, 0).restart()
    async with away(postgres_server, world.rigs[2]):
        assert await vouch(world) == Outcome(awaited=2)
        asked = [api.refusal("GET", "/dids/t/new", headers={}), *(api.get("/dids/t/old") for _ in range(5))]
        refusal, *answers = await asyncio.gather(*asked)
        assert refusal.status_code == 503 and "Cell 2 " in refusal.text
        assert {one["name"] for one in answers} == {"old"}
    assert await vouch(world) == Outcome()
    assert (await api.refusal("GET", "/dids/t/new")).status_code == 404
    await Disk(world, 0).restart()  # While all cells answer, a call only waits.
    waiting = asyncio.create_task(api.refusal("GET", "/dids/t/new"))
    assert not (await asyncio.wait([waiting], timeout=0.3))[0]
    assert await vouch(world) == Outcome() and (await waiting).status_code == 404


async def test_a_claim_from_before_the_start_makes_no_second_name(world):
    await (disk := Disk(world, 0)).snapshot()
    lost, kept = await hold(world, "d", 1), await hold(world, "e", 1)
    await disk.put_back()
    assert await vouch(world) == Outcome()
    await world.create("d", cell=2)
    with pytest.raises(claims.Elsewhere):
        await make(world, "d", lost)
    await make(world, "e", kept)
    assert await ask(world, "e") == 1


async def test_a_name_that_is_being_made_is_waited_for(world):
    await (disk := Disk(world, 0)).snapshot()
    tries = []

    async def meanwhile(tx):
        await disk.put_back()
        tries.append(asyncio.create_task(vouch(world)))
        while not tries[0].done() and not await tx.rows(WAITING):
            await asyncio.sleep(0.01)

    await make(world, "d", await hold(world, "d", 1), meanwhile)
    assert await tries[0] == Outcome(behind=Behind(0, 1))


async def test_a_name_in_a_crossing_that_was_left_prepared_is_seen_with_no_steward(world):
    await (disk := Disk(world, 0)).snapshot()

    async def work(tx):
        await collections.create(await tx.at(1), did("d"), DidKind.DATASET, world.author)

    with patch.object(Crossing, "commit", side_effect=RuntimeError("It has died.")), pytest.raises(RuntimeError):
        await world.db.run(work)
    await disk.put_back()
    assert await vouch(world) == Outcome(behind=Behind(0, 1))


async def test_a_start_is_not_vouched_for_by_what_was_read_before_it(world, monkeypatch):
    await Disk(world, 0).restart()
    traces = setbacks.traces

    async def then_a_start(db, share):
        async with connected(world.db.url) as own:
            await own.execute(
                "CREATE OR REPLACE VIEW this_start AS SELECT 'later' AS id, 'later' AS origin, 0 AS awaited"
            )
        return await traces(db, share)

    monkeypatch.setattr(setbacks, "traces", then_a_start)
    assert await vouch(world) == Outcome(awaited=0)


async def test_each_directory_cell_is_compared_though_the_newest_names_are_all_anothers(world, monkeypatch):
    monkeypatch.setattr(setbacks, "SAMPLE", 2)
    await place_directory(world.rigs, holders := [1, 2])
    await (disk := Disk(world, 2)).snapshot()
    stems = {holder_of(key_of(did(f"{stem}0")), holders): stem for stem in "abcdefgh"}
    for name in f"{stems[2]}0", *(f"{stems[1]}{number}" for number in range(5)):
        await world.create(name, cell=0)
    await disk.put_back()
    assert await vouch(world) == Outcome(behind=Behind(2, 0))


async def test_a_directory_that_lacks_only_a_rules_id_has_gone_back_too(world):
    await world.create("d", cell=1)
    await (disk := Disk(world, 0)).snapshot()
    await world.state(replace(world.request("d", "A"), uuid=uuid4()))
    await disk.restart()
    assert await vouch(world) == Outcome()
    await disk.put_back()
    assert await vouch(world) == Outcome(behind=Behind(0, 1))


async def test_names_from_before_another_cells_restore_still_count(world):
    await place_directory(world.rigs, [2])
    await (disk := Disk(world, 2)).snapshot()
    await world.create("d", cell=1)
    await Disk(world, 1).restore()
    await disk.put_back()
    assert await vouch(world) == Outcome(behind=Behind(2, 1))


@pytest.mark.parametrize("went_back", [False, True])
async def test_a_restore_vouches_for_the_directory_that_waited_for_its_cell(world, went_back):
    await (disk := Disk(world, 0)).snapshot()
    await world.create("d", cell=2)
    await world.rigs[1].db.run(mending.close_for_good)
    await (disk.put_back if went_back else disk.restart)()
    with pytest.raises(Conflict, match="Cell 0 has gone back") if went_back else nullcontext():
        await Disk(world, 1).restore()
        assert await ask(world, "new", 1) == 1


async def test_no_path_is_given_out_and_the_directorys_cells_are_not_fixed_meanwhile(world):
    await (disk := Disk(world, 0)).restart()
    with pytest.raises(Unvouched):
        await ask(world, "first", 1)
    assert await world.sql("SELECT ids FROM directory_cells") == [[], [], []]
    assert await vouch(world) == Outcome() and await ask(world, "first", 1) == 1
    await disk.restart()
    key = path_cells.key_of(1, "path")

    async def work(tx):
        for step in path_cells.assign(tx, {key: 0}), path_cells._leads(tx, [key]):
            with pytest.raises(Unvouched):
                await step

    await world.db.run(work)


async def register_again(world, path):
    """Registers one more replica of cell 2's file `g`, which makes no name."""
    (audit := CellsAudit(world)).sites["A"].plant(path, DATA)
    return await audit.adopt("g", path, 2)


@pytest.fixture
async def adopted(world, holder):
    """The disk of a directory that has the file `g`, which is at B."""
    await place_directory(world.rigs, [holder])
    (audit := CellsAudit(world)).sites["B"].plant("first", DATA)
    await audit.adopt("g", "first", 2, store="B")
    await (disk := Disk(world, holder)).snapshot()
    return disk


@pytest.mark.parametrize("holder", [0, 1])
async def test_a_directory_that_lacks_only_a_path_gives_it_to_no_second_file(world, adopted, holder):
    await register_again(world, "second")
    await adopted.restart()
    assert await vouch(world) == Outcome()
    await adopted.put_back()
    assert await vouch(world) == Outcome(behind=Behind(holder, 2))
    assert await adopted.restore() == []
    await adopted.restart()
    assert await vouch(world) == Outcome()
    with pytest.raises(KestrelError, match="second"):
        await CellsAudit(world).adopt("h", "second", 1)


@pytest.mark.parametrize("holder", [0])
async def test_a_path_whose_row_is_still_prepared_does_not_close_the_directory(world, adopted, monkeypatch):
    async def work(tx):
        await path_cells.assign(tx, {path_cells.key_of(world.rig(0).store("A").id, "second"): 2})

    with patch.object(Crossing, "commit", side_effect=RuntimeError("It has died.")), pytest.raises(RuntimeError):
        await world.rig(2).db.run(work)
    theirs = await setbacks.traces(world.rig(2).db, setbacks.Share(0, [0], None))
    with monkeypatch.context() as hurried, pytest.raises(ServiceUnavailable, match="row of a path"):
        hurried.setattr(database, "PATIENCE", 0)
        await world.db.run(partial(setbacks.lacks, theirs=theirs))
    await adopted.restart()
    assert await vouch(world) == Outcome()


async def test_a_cell_keeps_one_path_for_each_store_and_none_counts_once_that_is_removed(world):
    store = world.rig(0).store("C")
    for path in "one", "two":
        await world.rig(2).db.run(partial(path_cells.assign, wishes={path_cells.key_of(store.id, path): 2}))
    theirs = await setbacks.traces(world.rig(2).db, setbacks.Share(0, [0], None))
    assert theirs.paths == [path_cells.key_of(store.id, "two")]
    await store_removal.remove(world.db, "C", partial(grid_changes.make, world.db, long=True))
    assert not await world.db.run(partial(setbacks.lacks, theirs=theirs))
    assert await world.sql("SELECT key FROM newest_paths") == [[], [], []]


async def test_a_directory_cell_names_the_cell_that_cell_0_waits_for(world, postgres_server):
    await place_directory(world.rigs, [2])
    await world.create("old", cell=0)
    for cell in 0, 2:
        await Disk(world, cell).restart()
    with pytest.raises(Unvouched) as raised:
        await ask(world, "new")
    assert raised.value.cell == 0  # Nobody has got further, so that is the one to wait for.
    async with away(postgres_server, world.rigs[1]):
        assert await vouch(world) == Outcome(awaited=1)
        with pytest.raises(Unvouched) as raised:
            await ask(world, "new")
        assert raised.value.cell == 1
    assert await vouch(world) == Outcome() and await ask(world, "new") is None
