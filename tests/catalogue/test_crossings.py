"""Faults that appear only where two features meet."""

import asyncio
from dataclasses import replace
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.lifecycle import adoption, reports
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import rules, shortfalls
from kestrel.daemons import evaluator, reaper
from kestrel.model.errors import AccessDenied, InvalidObject, KestrelError
from kestrel.model.files import DidKind
from kestrel.verification.adoption import adopt
from tests.support.audit import Audit
from tests.support.rig import did, only
from tests.support.rule_steps import END_WINDOWS, add_as, change_store, expire, new_account, sql


async def is_live(rig, name):
    return bool(await sql(rig, "SELECT FROM names WHERE name = $1", name))


@pytest.mark.parametrize("evaluated", [False, True])
async def test_an_owner_cannot_write_off_a_file_that_another_account_has_a_rule_on(rig, evaluated):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await add_as(rig, await new_account(rig, "raj", {"*": None}), "set", "A", locked=True)
    if evaluated:
        await rig.evaluate()
    only(await rig.db.run(lambda tx: reports.declare_bad(tx, [reports.Report(did("f"), "A", rig.author)])))
    rig.on_disk("f")["A"].write_bytes(b"rotten")
    with pytest.raises(AccessDenied, match="of raj"):
        only(await rig.write_off("f"))
    assert (await rig.file("f")).datasets
    only(await rig.write_off("f", author=Author(1, admin=True)))
    assert (await rig.file("f")).forsaken


@pytest.mark.parametrize("ending", ["removed", "detached"])
async def test_a_rule_that_comes_and_goes_within_the_window_starts_it_anew(rig, ending):
    await rig.set("erasure.window", "1h")
    await rig.create("set")
    await rig.create("all", DidKind.CONTAINER)
    await rig.attach("all", "set")
    assert (await rig.db.run(lambda tx: erasures.erase(tx, did("set"), rig.author))).stage == "window"
    rule = await rig.add_rule("all", "A")
    await (rig.remove_rule(rule) if ending == "removed" else rig.detach("all", "set"))
    await sql(rig, END_WINDOWS)
    await expire(rig)
    assert await is_live(rig, "set")
    assert await sql(rig, "SELECT due - catalogue_now() BETWEEN '55 min' AND '1h' FROM erasures") == [(True,)]
    await sql(rig, "UPDATE event_batches SET at = at - '1h'::interval")
    await sql(rig, END_WINDOWS)
    await expire(rig)
    assert not await is_live(rig, "set")


async def test_removing_a_delete_after_rule_by_a_lifetime_of_zero_erases_nothing(rig):
    await rig.create("set")
    rule = await add_as(rig, 1, "set", "A", lifetime=180 * 86400, erases=True)
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(0), rig.author))
    await expire(rig)
    assert await sql(rig, "SELECT FROM rules WHERE NOT ended") == await sql(rig, "SELECT FROM erasures") == []


async def test_a_repeated_registration_does_not_list_a_replica_that_was_deleted_meanwhile(rig, monkeypatch):
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "B")
    file = await rig.upload("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    foresee, seen, deleted = adoption.foresee, asyncio.Event(), asyncio.Event()

    async def overtaken(*arguments):
        listed = await foresee(*arguments)
        seen.set()
        await deleted.wait()
        return listed

    monkeypatch.setattr(adoption, "foresee", overtaken)
    path = next(file.path(replica) for replica in file.available if replica.store == rig.store("A").id)
    again = Audit(rig).existing("f", "A", path, b"physics")
    registering = asyncio.create_task(adopt(rig.context, rig.store("A"), [again], rig.db.run))
    await seen.wait()
    async with rig.running(reaper):
        await rig.until_on_disk("f", "B")
        await rig.until_idle()
    deleted.set()
    assert isinstance((await registering)[0], KestrelError)
    assert (await rig.file("f")).holders == (rig.store("B").id,)


class TestARuleThatIsShortOfQuota:
    @pytest.fixture
    async def rule(self, rig):
        """On a container that has gained a dataset of 120 bytes, with a quota of 100."""
        await rig.create("all", DidKind.CONTAINER)
        await rig.create("set")
        for name in "fg":
            await rig.upload(name, "A", b"x" * 60, dataset="set")
        await rig.set_quota("*", 100)
        rule = await rig.add_rule("all", "A")
        await rig.attach("all", "set")
        await rig.evaluate()
        assert (await rig.progress(rule)).state == "STUCK"
        return rule

    async def retry(self, rig, outlooks):
        hopeful, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks))
        await evaluator.replace_all(rig.db, hopeful)
        await rig.evaluate()
        return outlooks

    async def test_recovers_when_its_dataset_shrinks(self, rig, rule):
        outlooks = await self.retry(rig, shortfalls.Outlooks({}, {}))
        await rig.detach("set", "g")
        await rig.evaluate()
        await self.retry(rig, outlooks)
        assert (await rig.progress(rule)).state == "OK"

    async def test_recovers_although_the_room_was_gone_just_while_it_was_tried(self, rig, rule):
        await rig.set_quota("*", 200)
        hopeful, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=shortfalls.Outlooks({}, {})))
        await rig.set_quota("*", 100)
        await evaluator.replace_all(rig.db, hopeful)
        await rig.evaluate()
        await rig.set_quota("*", 200)
        await sql(rig, "UPDATE rules SET updated_at = updated_at - '2 min'::interval")
        await self.retry(rig, outlooks)
        assert (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("together", [False, True])
async def test_a_rule_id_that_another_did_has_is_refused_and_not_taken_for_a_repeat(rig, together):
    await rig.create("one")
    await rig.create("two")
    first = rig.request("one", "A")
    requests = [first, replace(rig.request("two", "A"), uuid=first.uuid)]
    if not together:
        only(await rig.db.run(lambda tx: rules.add(tx, [first])))
    accepted, refused = await rig.db.run(lambda tx: rules.add(tx, requests))
    assert accepted.uuid == first.uuid
    assert isinstance(refused, InvalidObject)


async def test_a_store_that_stops_being_a_cache_gives_up_what_it_cached(rig):
    await change_store(rig, "B", cache=True)
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    async with rig.running():
        rule = await rig.add_rule("f", "B")
        await rig.until_state(rule)
        await rig.remove_rule(rule)
        await rig.until_idle()
        assert set(rig.on_disk("f")) == {"A", "B"}
        await change_store(rig, "B", cache=False)
        await rig.until_on_disk("f", "A")


@pytest.mark.parametrize("order", [1, -1])
async def test_a_late_repeat_of_an_ended_rule_is_no_twin_of_a_new_one_in_its_batch(rig, order):
    await rig.upload("f", "A")
    old, new = rig.request("f", "B"), rig.request("f", "B")
    await rig.db.run(lambda tx: rules.add(tx, [old]))
    await rig.remove_rule(old.uuid)
    repeat, fresh = (await rig.db.run(lambda tx: rules.add(tx, [old, new][::order])))[::order]
    assert repeat == rules.Accepted(old.uuid, None) and isinstance(fresh, rules.Accepted) and fresh.plan
