"""A dataset's files share a folder at a tape store."""

import time

import pytest

from kestrel.catalogue.copies import paths
from kestrel.model.audit import did_in_path
from kestrel.model.files import DidKind
from kestrel.model.names import replica_path
from kestrel.standin.spec import TapeSpec
from tests.support.rig import did
from tests.support.standins import speaking
from tests.support.stored import name_first

SKIP_IDS = "SELECT nextval(pg_get_serial_sequence('dids', 'id')) FROM generate_series(1, 5000)"


@pytest.fixture
async def rig(start):
    return await start(T={"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)})


def folders(rig, store):
    """The names of the files in each folder, without their suffixes."""
    found = {}
    for path in rig.files_at(store):
        found.setdefault(path.parent.name.partition(".")[0], set()).add(name_first(path).partition(".")[0])
    return found


async def test_datasets_that_grew_side_by_side_are_written_apart_and_read_back(rig):
    for dataset in ("runs/a", "runs/b"):
        await rig.create(dataset)
    await rig.create("all", DidKind.CONTAINER)
    await rig.attach("all", "runs/a", "runs/b")
    for number in range(3):
        await rig.db.run(lambda tx: tx.execute(SKIP_IDS))
        for letter in "ab":
            await rig.upload(f"{letter}{number}", "A", dataset=f"runs/{letter}")
    async with rig.running():
        on_tape = await rig.add_rule("all", "T")
        await rig.until_state(on_tape)
        assert folders(rig, "T") == {"runs~a": {"a0", "a1", "a2"}, "runs~b": {"b0", "b1", "b2"}}
        await rig.change("A", can_read=False)
        await rig.place("all", "B")
        assert len(folders(rig, "B")) == 3 and all(len(names) == 2 for names in folders(rig, "B").values())
        await rig.remove_rule(on_tape)
        await rig.until_true(lambda: not rig.files_at("T"))


async def test_a_file_in_several_datasets_goes_with_the_one_that_the_rule_is_on(rig):
    await rig.fill("first", "A", 3)
    await rig.create("chosen")
    await rig.attach("chosen", "first-0", "first-1")
    await rig.upload("alone", "A")
    async with rig.running():
        for name in ("chosen", "first-2", "alone"):
            await rig.place(name, "T")
    assert folders(rig, "T") == {"chosen": {"first-0", "first-1"}, "first": {"first-2"}, "0": {"alone"}}


async def test_an_upload_gets_the_folder_and_a_path_from_before_keeps_working(rig):
    await rig.create("run")
    old, new = await rig.upload("old", "T"), await rig.upload("new", "T", dataset="run")
    await rig.attach("run", "old")
    old_path, new_path = (file.path(file.replicas[0]) for file in (old, new))
    assert old_path == replica_path("t", "old", old.id, old.replicas[0].incarnation)
    assert folders(rig, "T") == {"0": {"old"}, "run": {"new"}}
    assert did_in_path(new_path, new.bytes, new.adler32) == did("new") and not new.was_adopted(new.replicas[0])
    both = {old_path, new_path}
    assert await rig.db.read(lambda tx: paths.in_use(tx, rig.store("T").id, both)) == both
    async with rig.running():
        await rig.place("run", "T", "B")
    assert {str(path.relative_to(rig.sites["T"].root)) for path in rig.files_at("T")} == both


async def test_what_an_uploader_wrote_beneath_its_path_is_deleted_with_it(rig):
    await rig.set("upload.window", "0s")
    await rig.create("run")
    file, replica = await rig.start_upload("f", "T", b"physics", "run")
    rig.sites["T"].plant(f"{file.path(replica)}/beneath", b"junk")
    await rig.fail_upload(file, replica, "it is a folder")
    async with rig.running():
        await rig.until_true(lambda: not rig.files_at("T"))


async def test_a_file_that_is_written_again_stays_in_its_datasets_folder(start):
    rig = await start(T={"tape": TapeSpec()} | speaking("eos"))
    await rig.fill("run", "A", 1)
    rig.fault("T", "archival-fails")
    async with rig.running():
        rule = await rig.add_rule("run", "T")
        await rig.until("SELECT count(*) > 0 FROM events WHERE kind = 'replica.rewritten'")
        rig.fault("T", "ok")
        await rig.until_state(rule)
        await rig.until_true(lambda: len(rig.files_at("T")) == 1)
    assert folders(rig, "T") == {"run": {"run-0"}}


@pytest.mark.parametrize("system", ["dcache", "eos", "storm"])
async def test_no_folder_is_deleted_where_that_could_take_a_file_along(start, system):
    rig = await start(T=speaking(system))
    (folder := rig.sites["T"].root / "t/run.1").mkdir(parents=True)
    await rig.context.driver.remove_if_empty(rig.store("T"), "t/run.1", time.time() + 600)
    assert folder.exists()
