import asyncio

import pytest

from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.policy import pending
from kestrel.daemons import verifier
from kestrel.model.errors import DataIdentifierNotFound, FileConsistencyMismatch, InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.rig import add_together, eventually
from tests.support.rule_steps import sql


async def test_copies_are_made_repaired_and_reaped_down_to_the_last(rig):
    await rig.create("set")
    file = await rig.upload("f", "A", dataset="set")
    async with rig.running():
        rule = await rig.add_rule("set", "*", copies=3)
        await rig.until_state(rule)
        assert set(rig.on_disk("f")) == {"A", "B", "C"}

        rig.on_disk("f")["B"].unlink()
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("B").id)]))
        await rig.until_on_disk("f", "ABC")
        await rig.until_state(rule)

        await rig.remove_rule(rule)
        await rig.until_idle()
    assert [path.read_bytes() for path in rig.on_disk("f").values()] == [b"physics"]
    assert await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM rules")) == 0


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_container_rule_follows_links_and_shared_files(rig, grouping):
    for name in ("one", "two", "late"):
        await rig.create(name)
        await rig.upload(f"in-{name}", "A", dataset=name)
    await rig.attach("two", "in-one")
    await rig.create("inner", DidKind.CONTAINER)
    await rig.create("top", DidKind.CONTAINER)
    await rig.attach("inner", "one", "two")
    await rig.attach("top", "inner")
    rule = await rig.add_rule("top", "B|C", copies=2, grouping=grouping)
    await rig.evaluate()
    assert (await rig.progress(rule)).replicating == 4
    await rig.attach("inner", "late")
    await rig.detach("inner", "two")
    await rig.evaluate()
    assert [len((await rig.file(f"in-{name}")).locks) for name in ("one", "two", "late")] == [2, 0, 2]


async def test_a_large_dataset_is_locked_in_pieces(rig, monkeypatch):
    monkeypatch.setattr(pending, "MOST_HELD", 10)
    monkeypatch.setattr(pending, "SMALL", 5)
    monkeypatch.setattr(pending, "SPLIT_AT_ONCE", 30)
    await rig.create("set")
    await asyncio.gather(*(rig.upload(f"f{n}", "A", dataset="set") for n in range(73)))
    await rig.evaluate()
    await rig.set_quota("B", 73 * len(b"physics"))
    rule = await rig.add_rule("set", "B")
    await asyncio.gather(rig.evaluate(), rig.evaluate(), rig.evaluate())
    await rig.evaluate()
    state = await rig.progress(rule)
    assert (state.replicating, state.stuck, state.pending) == (73, 0, False)


async def test_a_dataset_that_outgrows_its_quota_is_stuck_until_there_is_room(rig):
    await rig.set_quota("B", 10)
    await rig.create("set")
    await rig.upload("first", "A", dataset="set")
    async with rig.running():
        rule = await rig.add_rule("set", "B")
        await rig.until_state(rule)
        await rig.upload("second", "A", dataset="set")
        await rig.until_state(rule, "STUCK")
        assert "3 B of 10 B left" in (await rig.progress(rule)).error
        assert set(rig.on_disk("second")) == {"A"}
        with pytest.raises(InsufficientAccountLimit):
            await rig.add_rule("second", "B")
        await rig.set_quota("B", 14)
        await rig.until_state(rule)
    assert set(rig.on_disk("second")) == {"A", "B"}


async def test_an_upload_that_outlasts_its_time_is_not_given_up_while_its_bytes_keep_coming(rig):
    await rig.set("upload.window", "3s")
    data = bytes(range(200)) * 2
    file, replica = await rig.start_upload("slow", "A", data)
    async with rig.running(verifier):
        with rig.sites["A"].plant(file.path(replica), b"").open("ab", buffering=0) as arriving:
            for byte in data:
                arriving.write(bytes([byte]))
                await asyncio.sleep(0.02)
        assert (await rig.checker.claimed(file, replica, None)).available


async def test_an_upload_that_never_verifies_leaves_its_dataset_and_frees_its_name(rig):
    await rig.set("upload.window", "1s")
    await rig.create("set")
    rule = await rig.add_rule("set", "A|B", copies=2)
    await rig.start_upload("never", "A", b"physics", "set")
    file, replica = await rig.start_upload("wrong", "A", b"physics", "set")
    rig.sites["A"].plant(file.path(replica), b"biology")
    with pytest.raises(FileConsistencyMismatch, match="adler32"):
        await rig.checker.claimed(file, replica, None)
    async with rig.running():
        await rig.until_state(rule)
        await rig.until_on_disk("wrong", "")
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("never")
    assert (await rig.upload("wrong", "A", b"chemistry")).available


async def test_an_upload_whose_client_vanished_is_verified_anyway(rig):
    file, replica = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"physics")
    async with rig.running():
        rule = await rig.add_rule("f", "B")
        await rig.until_state(rule)
    assert rig.on_disk("f")["B"].read_bytes() == b"physics"


async def test_a_lost_file_keeps_its_rule_stuck_until_its_bytes_come_back(rig):
    await rig.create("set")
    file = await rig.upload("f", "A", dataset="set")
    path = rig.on_disk("f")["A"]
    async with rig.running():
        rule = await rig.add_rule("set", "A")
        await rig.until_state(rule)
        path.unlink()
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("A").id)]))
        await rig.until_state(rule, "STUCK")
        assert (await rig.file("f")).datasets
        path.write_bytes(b"physics")
        await rig.until_state(rule)


async def test_a_late_repeat_of_a_request_does_not_bring_back_its_rule(rig):
    await rig.upload("f", "A")
    request = rig.request("f", "A")
    async with rig.running():
        await rig.db.run(lambda tx: add_together(tx, [request]))
        await rig.remove_rule(request.uuid)
        await eventually(lambda: rig.db.read(lambda tx: tx.value("SELECT count(*) = 0 FROM rules")))
    [repeat] = await rig.db.run(lambda tx: add_together(tx, [request]))
    assert repeat.uuid == request.uuid
    assert await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM rules")) == 0


async def test_an_expired_rule_frees_its_quota(rig):
    await rig.set_quota("B", 7)
    await rig.upload("f", "A")
    await rig.upload("g", "A")
    await rig.add_rule("f", "B", lifetime=1)

    async def accepted():
        try:
            return await rig.add_rule("g", "B")
        except InsufficientAccountLimit:
            return None

    assert not await accepted()
    async with rig.running():
        await eventually(accepted)


async def test_a_deletion_that_comes_due_too_early_is_not_forgotten(rig):
    """As when the clock is set back between the claim of its task and the look at its file."""
    await rig.upload("f", "A")
    await rig.upload("f", "B")
    await sql(rig, "UPDATE tasks SET due = catalogue_now() WHERE job = 'reap'")
    async with rig.running():
        await eventually(lambda: sql(rig, "SELECT WHERE NOT EXISTS (SELECT FROM tasks WHERE due <= catalogue_now())"))
    assert await sql(rig, "SELECT count(DISTINCT store) FROM tasks WHERE job = 'reap'") == [(2,)]
