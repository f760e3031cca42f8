"""Copies that an erasure or a drain must not cost."""

from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.policy import moves, rules
from kestrel.standin.spec import TapeSpec
from tests.support.rig import did, eventually
from tests.support.rule_steps import add_as, new_account, pass_time

TAPE = {"tape": TapeSpec(archive_delay=0.05, mount_delay=0.05)}


async def with_a_file(rig):
    await rig.set("upload.keep", "0s")
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    return rig


@pytest.mark.parametrize("stage", ["window", "waiting"])
async def test_tape_copies_stay_until_an_erasure_is_final(start, stage):
    rig = await with_a_file(await start(S=TAPE, T=TAPE))
    async with rig.running():
        await rig.place("set", "A", "S", "T")
        if stage == "waiting":
            theirs = await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "B")
            await rig.until_state(theirs)
        assert (await rig.db.run(lambda tx: erasures.erase(tx, did("set"), rig.author))).stage == stage
        await rig.until_idle()
        assert set(rig.on_disk("f")) - {"B"} == {"S", "T"}
        if stage == "waiting":
            await rig.db.run(lambda tx: rules.remove(tx, theirs, rig.author._replace(admin=True)))

        async def gone():
            await pass_time(rig, 24 * 60)
            return not rig.on_disk("f")

        await eventually(gone)


async def drain(rig, store, destination):
    await rig.db.run(lambda tx: draining.start(tx, store, destination, move_rules=True, dead=False))


async def until_blocked(rig, store, words):
    async def blocked():
        report = await rig.db.read(lambda tx: drain_reports.report(tx, store))
        return any(words in group.why and group.blocked for group in report.groups)

    await eventually(blocked)


async def test_a_moved_rule_does_not_settle_for_another_rules_copy(start):
    rig = await with_a_file(await start(D={}))
    async with rig.running():
        await rig.place("set", "A", "B", "C")
        await drain(rig, "A", "B|C")
        await until_blocked(rig, "A", "would leave one fewer")
        assert set(rig.on_disk("f")) == set("ABC")
        await drain(rig, "A", None)
        await rig.until_on_disk("f", "BCD")


async def test_a_moved_rule_does_not_settle_for_the_copy_of_any_one_file(start, monkeypatch):
    monkeypatch.setattr(draining, "FILES_A_STEP", 3)
    rig = await with_a_file(await start())
    for name in "ghijklm":
        await rig.upload(name, "A", dataset="set")
    async with rig.running():
        await rig.place("set", "A")
        await rig.place("m", "B")
        await drain(rig, "A", "B")
        await until_blocked(rig, "A", "would leave one fewer")
    assert set(rig.on_disk("m")) == set("AB")


async def test_two_drains_do_not_move_two_copies_to_one_store(start):
    rig = await with_a_file(await start(D={}))
    async with rig.running():
        await rig.place("set", "A", "B")
        await drain(rig, "A", "C|D")
        await drain(rig, "B", "C|D")
        await rig.until_on_disk("f", "CD")


async def test_nor_do_they_if_both_rules_choose_without_seeing_the_other(start, monkeypatch):
    rig = await with_a_file(await start(D={}))
    async with rig.running():
        await rig.place("set", "A")
        await rig.until_state(await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "B"))
    monkeypatch.setattr(moves, "others", AsyncMock(return_value={}))
    for store in "AB":
        await drain(rig, store, "C|D")
    async with rig.running():
        await rig.until_on_disk("f", "CD")


async def test_rules_that_shared_a_copy_may_move_to_one_store(start):
    rig = await with_a_file(await start())
    async with rig.running():
        await rig.place("set", "A")
        await rig.place("f", "A")
        await drain(rig, "A", "B")
        await rig.until_on_disk("f", "B")


async def test_a_drain_does_not_move_a_locked_rule(start):
    rig = await with_a_file(await start())
    async with rig.running():
        await rig.until_state(await rig.add_rule("set", "A", locked=True))
        await drain(rig, "A", "B")
        await until_blocked(rig, "A", "is locked")
    assert set(rig.on_disk("f")) == {"A"}
