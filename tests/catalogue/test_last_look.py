"""What the reaper finds out about a spare copy just before it would delete it."""

import asyncio
import os
import time

import pytest

from kestrel.daemons import verifier
from kestrel.daemons.reaper import Reaper
from kestrel.model.tasks import Later, Task
from kestrel.standin.spec import TapeSpec
from tests.support.rig import running_rig


@pytest.fixture
async def rig(database_url, tmp_path):
    specs = {"A": {}, "B": {}, "C": {}, "T": {"tape": TapeSpec(archive_delay=0.1)}}
    async with running_rig(database_url, tmp_path, specs) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def reap_at(rig, store):
    file = await rig.file("f")
    task = Task(1, "reap", rig.store(store).id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
    await Reaper(rig.context).reap(task, file.id)


async def test_the_only_source_of_a_rule_that_is_short_of_quota_stays(rig):
    await rig.create("set")
    await rig.add_rule("set", "B")
    short = await rig.add_rule("set", "C", source_expression="A")
    await rig.set_quota("C", 1)
    for store in "AB":
        await rig.upload("f", store, dataset="set")
    await rig.evaluate()
    assert any(lock.store < 0 for lock in (await rig.file("f")).locks)
    with pytest.raises(Later, match="as its source"):
        await reap_at(rig, "A")

    await rig.remove_rule(short)
    await rig.evaluate()
    await reap_at(rig, "A")
    assert set(rig.on_disk("f")) == {"B"}


async def test_the_only_source_that_an_unfinished_copy_may_use_stays(rig):
    for store in "AB":
        await rig.upload("f", store)
    await rig.add_rule("f", "B")
    unfinished = await rig.add_rule("f", "C", source_expression="A")
    await rig.evaluate()
    with pytest.raises(Later, match="as its source"):
        await reap_at(rig, "A")
    assert set(rig.on_disk("f")) == {"A", "B"}

    await rig.remove_rule(unfinished)
    await rig.evaluate()
    await reap_at(rig, "A")
    assert set(rig.on_disk("f")) == {"B"}


async def test_a_copy_that_is_only_in_a_tape_buffer_is_no_witness(rig):
    await rig.upload("f", "T")
    rule = await rig.add_rule("f", "T")
    await rig.evaluate()
    async with rig.running(verifier):
        await rig.until_state(rule)
    await rig.upload("f", "A")
    await rig.evaluate()

    taped = rig.on_disk("f")["T"]
    os.utime(taped, (ahead := time.time() + 3600, ahead))  # To a stand-in, it has yet to reach tape.
    with pytest.raises(Later, match="not on tape"):
        await reap_at(rig, "A")
    assert set(rig.on_disk("f")) == {"A", "T"}

    os.utime(taped, (1, 1))
    with pytest.raises(Later, match="must be read first"):  # That failure has put it in doubt.
        await reap_at(rig, "A")
    await rig.db.run(lambda tx: tx.execute("DELETE FROM probes"))
    with pytest.raises(Later, match="being recalled"):
        await reap_at(rig, "A")
    path = str(taped.relative_to(rig.sites["T"].root))
    while not (await rig.context.tape.localities(rig.store("T"), [path]))[path].readable:
        await asyncio.sleep(0.05)
    await reap_at(rig, "A")
    assert set(rig.on_disk("f")) == {"T"}
