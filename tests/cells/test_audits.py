"""No cell judges a dump alone."""

from datetime import timedelta

import pytest

from kestrel.catalogue.audit import dark, findings
from kestrel.catalogue.cells import joining
from kestrel.catalogue.copies import paths
from kestrel.catalogue.db import database
from kestrel.catalogue.lifecycle import adoption, lost_files
from kestrel.daemons import auditor, verifier
from kestrel.daemons.auditor import cleaning
from kestrel.daemons.auditor.judging import judge
from kestrel.model.errors import ServiceUnavailable, UnsupportedOperation
from kestrel.model.names import replica_path
from tests.cells.audits import DATA, CellsAudit, silent
from tests.support.cells import cell_at, running_cells
from tests.support.rig import eventually
from tests.support.world import World


@pytest.fixture
async def audit(world):
    """Each cell has one old file at A."""
    await world.rig(0).set("audit.grace", "1h")
    for cell in range(3):
        await world.upload(f"f{cell}", "A", b"physics %d" % cell, cell=cell)
    await (audit := CellsAudit(world)).age_replicas()
    return audit


async def condemn(audit, path="junk"):
    """All but the last clean-up."""
    planted = audit.sites["A"].plant(path, DATA)
    await audit.judge("A", hours_ago=4)
    await audit.clean("A")
    await audit.judge("A", hours_ago=2)
    return planted


async def lose(world, name):
    file = await world.file(name)
    world.rig(0).on_disk(name)["A"].unlink()
    await world.db.run(lambda tx: lost_files.declare(tx, world.rig(0).store("A"), [file], "gone"))
    return file


async def test_only_what_no_cell_lists_is_dark(audit):
    audit.sites["A"].plant("old", DATA)
    await audit.adopt("g", "old", 2)
    kept = audit.paths("A")
    audit.sites["A"].plant("junk", b"junk")
    await audit.twice("A")
    assert (await audit.dark(), audit.paths("A")) == ({"junk": "deleted"}, kept)
    dump = (await audit.overview("A")).last_judged
    assert (dump.files, dump.missing, dump.unlisted) == (5, 0, 1)


async def test_what_a_dump_lacks_is_probed_in_its_cell_and_dark_files_wait_for_that(world, audit, monkeypatch):
    monkeypatch.setattr(cleaning, "PROBING_REST", 0)
    monkeypatch.setattr(findings, "PAGE", 1)
    await condemn(audit)
    for name in ("f1", "f2"):
        audit.rig.on_disk(name)["A"].unlink()
    audit.sites["A"].plant("moved", b"physics 1")
    assert (await audit.judge("A", hours_ago=1.5)).missing == 2
    assert list(map(len, await world.sql("SELECT file FROM probes"))) == [0, 1, 1]
    await audit.clean("A")
    await audit.db.run(lambda tx: dark.review(tx, audit.rig.store("A").id))
    assert await audit.dark() == {"junk": "confirmed", "moved": "sighted"}
    assert (await audit.overview("A")).suspected == 2
    async with world.rig(1).running(verifier), world.rig(2).running(verifier):
        await audit.until_losses("A", lost=2)
    pages = findings.pages_of_all(world.db, findings.lost_page, None, None, False)
    assert [loss.did async for page in pages for loss in page] == ["t:f1", "t:f2"]


async def test_each_cells_own_clock_says_what_a_dump_must_show(world, audit):
    await world.rig(2).leap(timedelta(days=100))
    await world.upload("new", "A", cell=2)
    shown = (await audit.judge("A", quiet=True)).id
    [(until,)] = await audit.sql("SELECT shows_until FROM dumps WHERE id = $1", shown)
    assert abs(until - await world.rig(2).db.read(lambda tx: tx.wall())) < timedelta(minutes=30)
    audit.rig.on_disk("new")["A"].unlink()
    assert (await audit.judge("A")).missing == 0


async def test_the_share_of_dark_files_is_of_all_cells_replicas(audit, monkeypatch):
    monkeypatch.setattr(dark, "FEW", 0)
    await audit.rig.set("audit.dark_share", "50%")
    await condemn(audit)
    await audit.clean("A")
    assert await audit.dark() == {"junk": "deleted"}


async def test_nothing_is_judged_or_deleted_while_a_cell_is_silent(world, audit, postgres_server):
    junk = await condemn(audit)
    await audit.db.run(lambda tx: dark.review(tx, audit.rig.store("A").id))
    await audit.submit("A", hours_ago=1.5)
    async with silent(postgres_server, world, 2):
        with pytest.raises(ServiceUnavailable, match="Cell 2"):
            await audit.clean("A")
        with pytest.raises(ServiceUnavailable, match="Cell 2") as raised:
            await judge(audit.rig.context, audit.rig.store("A"))
        assert raised.value.details["cell"] == 2
    assert junk.exists() and await audit.dark() == {"junk": "condemned"}
    await judge(audit.rig.context, audit.rig.store("A"))
    await audit.clean("A")
    assert await audit.dark() == {"junk": "deleted"}
    assert await audit.sql("SELECT DISTINCT state, failures FROM dumps") == [("judged", 0)]


async def test_a_cell_that_joins_between_two_dumps_keeps_its_files(postgres_server, tmp_path, monkeypatch):
    async def not_yet(dbs, urls):
        pass

    monkeypatch.setattr("tests.support.cells.join", not_yet)
    async with running_cells(postgres_server, tmp_path, 2) as rigs:
        audit = CellsAudit(world := World(rigs))
        await rigs[0].set("audit.grace", "1h")
        audit.sites["A"].plant("old", DATA)
        await audit.judge("A", hours_ago=4)
        await audit.clean("A")
        first, new = (cell_at(number, rig.config.database_url) for number, rig in enumerate(rigs))
        joiner = database.Database(rigs[0].config.database_url)  # The auditor hears of it only by itself.
        await joining.join(joiner, first, new)
        joiner.close()
        await rigs[1].upload("f", "A")
        one = audit.existing("g", "A", "old", DATA)
        await rigs[1].db.run(lambda tx: adoption.register(tx, rigs[1].store("A"), [one]))
        assert (await audit.judge("A")).unlisted == 0
        await audit.clean("A")
        assert (len(audit.paths("A")), await audit.dark(), await world.breaches()) == (2, {}, [])


@pytest.mark.parametrize("count", [1, 2])
async def test_a_path_of_an_unknown_cell_is_never_dark(postgres_server, tmp_path, count):
    async with running_cells(postgres_server, tmp_path, count) as rigs:
        audit = CellsAudit(World(rigs))
        await rigs[0].set("audit.grace", "1h")
        theirs = audit.sites["A"].plant(path := replica_path("t", "f", (2 << 48) + 1, 5), DATA)
        await condemn(audit)
        assert "such as cell 2, are left alone: 1." in (await audit.overview("A")).last_judged.note
        assert list(await audit.dark()) == ["junk"]
        await audit.sql("UPDATE dark_files SET path = $1, key = md5($1)::uuid", path)  # As an old backup may have it.
        await audit.clean("A")
        assert theirs.exists() and not await audit.dark()


async def test_a_clean_up_that_meets_a_registration_in_another_cell_gives_way(audit, monkeypatch):
    junk, unsure_before = await condemn(audit), dark.unsure_before

    async def overtaken(*arguments):
        """Between its look at the cells and its claim."""
        await audit.adopt("g", "junk", 2)
        return await unsure_before(*arguments)

    monkeypatch.setattr(dark, "unsure_before", overtaken)
    await audit.clean("A")
    assert junk.exists() and not await audit.dark()


async def test_a_registration_in_another_cell_that_meets_a_clean_up_is_refused(audit, monkeypatch):
    junk, cells_for = await condemn(audit), adoption.cells_for

    async def overtaken(*arguments):
        """Between its check at the store and its claim."""
        await audit.clean("A")
        return await cells_for(*arguments)

    monkeypatch.setattr(adoption, "cells_for", overtaken)
    with pytest.raises(UnsupportedOperation, match="handed to deletion"):
        await audit.adopt("g", "junk", 2)
    assert not junk.exists()


async def test_a_dark_file_stays_if_another_cells_replica_may_be_a_link_to_it(audit):
    junk = await condemn(audit)
    junk.with_name("link").symlink_to("junk")
    await audit.adopt("g", "link", 2)
    await audit.clean("A")
    assert junk.exists() and await audit.dark() == {"junk": "held"}


@pytest.mark.parametrize("spent", [False, True])
async def test_a_dark_file_that_is_the_only_copy_of_another_cells_file_brings_it_back(world, audit, spent):
    await world.upload("g", "A", DATA, cell=2)
    await condemn(audit)
    await lose(world, "g")
    if spent:
        await world.rig(1).db.run(lambda tx: paths.claim(tx, audit.rig.store("A").id, [paths.Claim("junk")]))
    await audit.clean("A")
    assert await audit.dark() == {"junk": "adopted"}

    async def back():
        return (await world.file("g")).available

    async with world.rig(2).running(verifier):
        await eventually(back)


async def test_a_dark_file_is_looked_at_again_when_another_cell_loses_its_original(world, audit):
    audit.sites["B"].plant(moved := replica_path("t", "f2", world.ids["f2"], 7), b"physics 2")
    await audit.judge("B", prefix="")
    await audit.clean("B")
    assert await audit.dark() == {moved: "suspected"}
    await lose(world, "f2")

    async def back():
        return (await world.file("f2")).holders == (audit.rig.store("B").id,)

    async with world.rig(0).running(auditor), world.rig(2).running(auditor, verifier):
        await eventually(back)
