"""One storage under two names must never look like two copies."""

import shutil

import pytest

from kestrel.daemons import reaper
from kestrel.verification.markers import mark_new_stores
from tests.support.rig import eventually
from tests.support.rule_steps import sql


def alias(rig, name, folder):
    """Makes a store serve a folder of another, keeping its own marker."""
    root = rig.sites[name].root
    shutil.copytree(root, folder, dirs_exist_ok=True)
    shutil.rmtree(root)
    root.symlink_to(folder)


@pytest.mark.parametrize("folder", ["", "inner/"])
@pytest.mark.parametrize("kept", "AB")
async def test_a_copy_is_no_witness_for_itself_under_another_name(rig, audit, folder, kept):
    await rig.set("upload.keep", "0s")
    only_copy = rig.sites["A"].plant(f"{folder}old/f", b"physics")
    alias(rig, "B", rig.sites["A"].root / folder)
    await audit.register("f", "A", f"{folder}old/f", b"physics")
    await audit.register("f", "B", "old/f", b"physics")
    await rig.add_rule("f", kept)
    await rig.evaluate()

    async def judged():
        return not only_copy.exists() or await sql(rig, "SELECT FROM tasks WHERE error LIKE '%same storage%'")

    async with rig.running(reaper):
        await eventually(judged)
    assert only_copy.exists()


async def test_the_same_path_at_a_separate_store_is_a_witness(rig, audit):
    await rig.set("upload.keep", "0s")
    spare, kept = (rig.sites[store].plant("old/f.root", b"physics") for store in "AB")
    for store in "AB":
        await audit.register("f", store, "old/f.root", b"physics")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    async with rig.running(reaper):
        await rig.until_on_disk("f", "B")
    assert kept.exists() and not spare.exists()


async def test_a_new_store_on_the_storage_of_another_is_switched_off(rig):
    alias(rig, "B", rig.sites["A"].root)
    await sql(rig, "UPDATE stores SET marker = NULL WHERE name = 'B'")
    await rig.db.refresh_grid()
    await mark_new_stores(rig.context)
    switches = await sql(rig, "SELECT name, can_read OR can_write OR can_delete FROM stores ORDER BY name")
    assert switches == [("A", True), ("B", False), ("C", True)]
