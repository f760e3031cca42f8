"""Copies on tape stay for as long as an erasure can be undone, cost nothing meanwhile, and go when it is final."""

from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import erasing, held
from kestrel.catalogue.policy import rules
from kestrel.daemons import reaper
from kestrel.model.errors import DataIdentifierAlreadyExists
from tests.support.orders import DAY
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, expire, new_account, pass_time, settle, sql
from tests.support.tapes import DATA, erase, on_two_tapes, reap, rig_with_tapes


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def test_delete_after_keeps_its_tape_copies_while_it_waits(rig):
    rule = await on_two_tapes(rig)
    await rig.upload("f", "A", DATA)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(days=1), rig.author, erases=True))
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    await settle(rig)
    await reap(rig)
    assert set(rig.on_disk("f")) == {"A", "T", "U"}


async def test_they_stay_while_a_final_dataset_has_yet_to_give_the_file_its_own_window(rig):
    rule = await on_two_tapes(rig, "f")
    await erase(rig, "set")
    await pass_time(rig, 2 * DAY)
    await rig.remove_rule(rule)
    await settle(rig)
    await pass_time(rig, 2 * DAY)
    await rig.db.run(erasing.make_final)

    async def looked_at():
        return not await sql(rig, "SELECT FROM tasks WHERE job = 'reap' AND (error IS NULL OR due <= now())")

    async with rig.running(reaper):
        await eventually(looked_at)
    assert set(rig.on_disk("f")) == {"T", "U"}


async def test_they_are_not_billed_as_uploads_and_go_at_once_when_it_is_final(rig):
    await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    await reap(rig)
    assert await sql(rig, "SELECT kind::text, bytes FROM totals WHERE kind IN ('held', 'fresh') AND bytes > 0") == [
        ("held", len(DATA))
    ]
    await pass_time(rig, 4 * DAY)
    await expire(rig)
    await reap(rig)
    assert not rig.on_disk("f")


async def test_a_deletion_that_is_put_off_for_an_undo_no_longer_counts_as_failing(rig):
    await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    await sql(rig, "UPDATE tasks SET attempts = 5, error = 'It answered 503.', blamed = store WHERE job = 'reap'")
    await reap(rig)
    assert set(await sql(rig, "SELECT attempts, blamed FROM tasks WHERE job = 'reap' AND due > now()")) == {(0, None)}
    assert set(rig.on_disk("f")) == {"T", "U"}


async def test_a_copy_in_a_tape_buffer_counts_when_held_copies_are_chosen_by_store(rig):
    for name, store in (("alone", "A"), ("twice", "A"), ("twice", "SLOW")):
        await rig.upload(name, store)
    found, _ = await rig.db.run(lambda tx: held.erase(tx, held.Selection(1, rig.store("A").id), 0, rig.author))
    assert [file.did for file in found.values()] == ["t:alone"]


async def test_the_name_of_a_file_that_was_erased_in_a_tape_buffer_is_not_used_again(rig):
    await rig.upload("f", "SLOW")
    await erase(rig, "f")
    await pass_time(rig, 4 * DAY)
    await expire(rig)

    async def forgotten():
        return not await sql(rig, "SELECT FROM replicas")

    async with rig.running(reaper):
        await eventually(forgotten)
    with pytest.raises(DataIdentifierAlreadyExists, match="never used again"):
        await rig.start_upload("f", "A", b"other")
