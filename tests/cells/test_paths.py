"""No two cells own one path, and none deletes what is another's under a second name."""

import asyncio
import os
import shutil
import zlib
from dataclasses import replace

import pytest

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import content_cells, path_cells, paths
from kestrel.catalogue.copies.paths import Claim, Standing
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import adoption, late_bytes
from kestrel.model.cells import home_of
from kestrel.model.errors import AccessDenied, Duplicate, ServiceUnavailable, UnsupportedOperation
from kestrel.model.names import replica_path
from kestrel.model.tasks import Later
from kestrel.verification.adoption import adopt
from kestrel.verification.last_look import find_adoptions
from tests.cells.audits import DATA, CellsAudit, silent
from tests.cells.spread import half_committed, uncommitted
from tests.support import crossings
from tests.support.rig import eventually

WAITING = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = ANY($1))"


async def enter_contents(world):
    for rig in world.rigs:
        await rig.db.refresh_grid()
        entering = content_cells.Entering(rig.db)
        while await entering.step():
            pass


@pytest.fixture
async def audit(world):
    world.rig(0).sites["A"].plant("old", DATA)
    await enter_contents(world)
    return CellsAudit(world)


async def until_it_waits(world, task):
    names = [cell.database for cell in world.db.grid.cells.values()]

    async def waits():
        return task.done() or await world.db.read(lambda tx: tx.value(WAITING, names))

    await eventually(waits)


async def test_one_call_registers_files_in_their_cells_and_their_dataset(world, audit):
    await world.create("d", cell=1)
    await world.container("c", cell=1)
    rule = await world.add_rule("d", "A")
    wanted = [audit.existing(f"f{n}", "A", f"old{n}", DATA, "c" if n == 3 else "d") for n in range(4)]
    for cell, one in enumerate(wanted):
        audit.sites["A"].plant(one.path, DATA)
        await world.claim(one.upload.did.name, cell)
    for new in (True, False):
        *outcomes, refusal = await adopt(audit.rig.context, audit.rig.store("A"), wanted)
        assert outcomes == [new] * 3 and "only a dataset" in refusal.message
    await world.evaluate()
    assert (await world.progress(rule)).ok == 3
    found = await paths.find(world.db, audit.rig.store("A").id, [one.path for one in wanted])
    assert {path: home_of(file.id) for path, (file, _) in found.items()} == {"old0": 0, "old1": 1, "old2": 2}


@pytest.mark.parametrize(("first", "second"), [(1, 2), (0, 1), (2, 0)])
async def test_two_cells_cannot_both_adopt_one_path(world, audit, first, second):
    await world.claim("f", first)
    one = audit.existing("f", "A", "old", DATA)
    async with uncommitted(world.rig(first).db, lambda tx: adoption.register(tx, audit.rig.store("A"), [one])):
        rival = asyncio.create_task(audit.adopt("g", "old", second))
        await until_it_waits(world, rival)
    with pytest.raises(Duplicate, match="another replica's"):
        await rival


async def test_a_claim_that_is_still_prepared_in_its_cell_has_won(world, audit):
    await world.claim("f", 1)
    rivals = []

    async def led_by_the_directory(tx):
        await adoption.register(await tx.at(1), audit.rig.store("A"), [audit.existing("f", "A", "old", DATA)])

    async def compete():
        rivals.append(asyncio.create_task(audit.adopt("g", "old", 2)))
        await until_it_waits(world, rivals[0])

    with crossings.after("leader committed", compete):
        await world.db.run(led_by_the_directory)
    with pytest.raises(Duplicate, match="another replica's"):
        await rivals[0]


async def test_a_claim_from_before_there_were_cells_stands(world, audit):
    await audit.adopt("f", "old", 0)
    await audit.move_away("f")
    await audit.sql("DELETE FROM path_cells")
    audit.sites["A"].plant("old", DATA)
    for cell in (1, 2):
        with pytest.raises(UnsupportedOperation, match="handed to deletion"):
            await audit.adopt(f"g{cell}", "old", cell)


async def test_a_path_whose_claim_was_given_up_goes_to_another_cell(world, audit):
    store = audit.rig.store("A").id
    assert await world.rig(1).db.run(lambda tx: paths.claim(tx, store, [Claim("old")])) == {"old": Standing.WON}
    await world.sql("DELETE FROM claimed_paths")
    assert await audit.adopt("f", "old", 2)
    assert await world.rig(1).db.run(lambda tx: paths.claim(tx, store, [Claim("old")])) == {"old": Standing.IN_USE}


async def test_a_restored_directory_is_refilled(world, audit):
    await audit.adopt("f", "old", 1)
    await audit.sql("DELETE FROM path_cells")
    assert [one.invariant for one in await world.breaches()] == ["the directory leads to every claimed path"]
    await path_cells.refill(world.db)
    with pytest.raises(Duplicate):
        await audit.adopt("g", "old", 2)


@pytest.mark.parametrize("store", "AB")
async def test_a_path_that_another_cell_wrote_cannot_be_adopted(world, audit, store):
    file = await world.upload("f", "A", DATA, cell=1)
    audit.sites["B"].plant(path := file.path(file.available[0]), DATA)
    with pytest.raises(Duplicate):
        await audit.adopt("g", path, 2, store)


async def test_a_path_that_another_cell_has_just_deleted_cannot_be_adopted(world, audit):
    file = await world.upload("f", "A", DATA, cell=1)
    await audit.move_away("f")
    audit.sites["A"].plant(path := file.path(file.available[0]), DATA)
    with pytest.raises(ServiceUnavailable, match="may yet land"):
        await audit.adopt("g", path, 2)


async def test_a_path_to_which_another_cell_is_sealing_an_upload_cannot_be_adopted(world, audit):
    file, upload = await world.start_upload("f", "A", DATA, cell=1)
    audit.sites["A"].plant(path := file.path(file.sealed(upload)), DATA)
    with pytest.raises(Duplicate):
        await audit.adopt("g", path, 2)


async def test_a_path_of_an_unknown_cell_cannot_be_adopted(audit):
    audit.sites["A"].plant(path := replica_path("t", "f", (7 << 48) + 1, 5), DATA)
    with pytest.raises(Duplicate, match="cell 7"):
        await audit.adopt("f", path, 1)


async def test_a_loose_path_that_another_cell_has_adopted_is_not_swept(world, audit):
    audit.sites["A"].plant(path := replica_path("t", "f", (1 << 48) + 999, 5), DATA)
    await audit.adopt("g", path, 2)
    doomed, _ = await world.rig(1).db.run(lambda tx: late_bytes.hand_over(tx, audit.rig.store("A").id, [path]))
    assert not doomed


@pytest.mark.parametrize("linked", [True, False])
async def test_a_spare_copy_stays_if_another_cells_replica_may_be_a_link_to_it(audit, linked):
    os.utime(other := audit.sites["A"].plant("other", DATA), (1e9, 1e9))
    if linked:
        other.unlink()
        other.symlink_to("old")
    await audit.adopt("f", "old", 1)
    await audit.adopt("g", "other", 2)
    await audit.move_away("f")
    assert other.read_bytes() == DATA and other.with_name("old").exists() == linked


async def test_so_does_one_that_kestrel_wrote(audit):
    await audit.world.claim("f", 1)
    file = await audit.world.upload("f", "A", DATA)
    (link := audit.sites["A"].root / "link").symlink_to(file.path(file.replicas[0]))
    await audit.adopt("g", "link", 2)
    await audit.move_away("f")
    assert link.read_bytes() == DATA


async def test_a_spare_copy_stays_if_it_is_another_cells_file_under_a_second_name(audit):
    first, second = audit.sites["A"].root, audit.sites["B"].root
    shutil.move(second / audit.rig.store("B").marker, first)
    shutil.rmtree(second)
    second.symlink_to(first)
    await audit.adopt("f", "old", 1)
    await audit.adopt("g", "old", 2, "B")
    with pytest.raises(Later, match="same storage"):
        await audit.move_away("f")


async def test_a_silent_cell_stops_deleting_adopted_copies_and_counts_as_a_refusal(audit, postgres_server):
    await audit.adopt("f", "old", 1)
    audit.sites["B"].plant("twin", DATA)
    await audit.adopt("h", "twin", 2, "B")
    file = await audit.world.upload("f", "C", DATA)
    await audit.world.add_rule("f", "C")
    await audit.world.evaluate()
    async with silent(postgres_server, audit.world, 2):
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await audit.reap(file)
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await audit.adopt("g", "new", 2)
    assert audit.paths("A") == ["old"]
    assert await audit.sql("SELECT store FROM refused_registrations") == [(audit.rig.store("A").id,)]


async def test_an_upgraded_catalogue_finds_out_at_which_stores_any_cell_has_adopted(world, audit):
    await audit.adopt("f", "old", 2)
    await grid_changes.make(world.db, lambda tx: tx.execute("UPDATE stores SET adopts = NULL"))
    await world.db.refresh_grid()
    await find_adoptions(world.db)
    assert await audit.sql("SELECT name, adopts FROM stores WHERE adopts IS NOT FALSE") == [("A", True)]


async def test_the_right_to_register_is_checked_again_as_the_file_is_listed(audit):
    one = audit.existing("f", "A", "old", DATA)
    one = one._replace(upload=replace(one.upload, by_grant=True))
    [outcome] = await adopt(audit.rig.context, audit.rig.store("A"), [one])
    assert isinstance(outcome, AccessDenied)


CONTENT = len(DATA), zlib.adler32(DATA)


async def test_a_deletion_needs_no_cell_that_has_not_adopted_its_content(audit, postgres_server):
    await audit.adopt("f", "old", 1)
    file = await audit.world.upload("f", "C", DATA)
    await audit.world.add_rule("f", "C")
    await audit.world.evaluate()
    async with silent(postgres_server, audit.world, 2):
        await audit.reap(file)
    assert audit.paths("A") == []


async def test_every_cell_is_asked_until_it_has_entered_its_contents_again(world, audit, monkeypatch):
    monkeypatch.setattr(content_cells, "PAGE", 1)
    await audit.adopt("f", "old", 2)
    assert await content_cells.locate(world.db, [CONTENT, (1, 1)]) == {CONTENT: {0, 2}, (1, 1): {0}}
    await audit.sql("DELETE FROM path_cells WHERE store < 0")
    await grid_changes.make(world.db, restore.outwait_old_tokens, long=True)
    assert await content_cells.locate(world.db, [CONTENT]) == {CONTENT: {0, 1, 2}}
    await enter_contents(world)
    assert await content_cells.locate(world.db, [CONTENT]) == {CONTENT: {0, 2}}


async def test_a_content_counts_while_its_row_is_only_prepared(world, audit):
    await world.db.directory.cells(claiming=True)
    noting = world.rig(2).db.run(lambda tx: content_cells.note(tx, [CONTENT]))
    found = await half_committed(noting, lambda: content_cells.locate(world.db, [CONTENT]))
    assert 2 in found[CONTENT]
