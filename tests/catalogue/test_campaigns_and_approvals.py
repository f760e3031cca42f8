"""Campaigns, exceptions and waiting rules, where they meet other orders, restores and retirements."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from uuid import uuid4

import pytest

from kestrel.catalogue.erasure import campaigns, exceptions
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import approvals
from kestrel.catalogue.restoring import differences, replaced
from kestrel.launcher.restoring import backup
from tests.support.orders import DAY
from tests.support.restoring import restored_beside
from tests.support.rig import did, only
from tests.support.rule_steps import add_as, expire, new_account, pass_time, retire, sql

ROOT = Author(1, admin=True)
YEARS = 3000 * 86400


@pytest.fixture(autouse=True)
async def dataset(rig):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")


async def join(rig, name="cold"):
    add = partial(campaigns.add, names=[did("set")], name=name, reason="old", notice=timedelta(days=30), author=ROOT)
    return (await rig.db.run(add))[did("set")]


async def plead(rig, name):
    plea = exceptions.Plea(uuid4(), 1, None, "my thesis", datetime.now(UTC) + timedelta(days=365))
    await rig.db.run(lambda tx: exceptions.ask(tx, [did(name)], plea, None))
    return plea.id


async def members(rig):
    return await rig.db.read(lambda tx: campaigns.page(tx, "cold", 0))


async def ask(rig, account, where):
    request = replace(rig.request("set", where), account=account, ask_approval=True)
    return only(await rig.db.run(lambda tx: approvals.add(tx, [request]))).uuid


async def test_a_campaigns_undo_gives_back_a_delete_after_that_it_had_ended(rig):
    assert await join(rig) == "added"
    rule = await add_as(rig, 1, "set", "A", lifetime=YEARS, erases=True)
    await pass_time(rig, 31 * DAY)
    await expire(rig)
    assert not await sql(rig, "SELECT FROM rules WHERE NOT ended")
    await rig.db.run(partial(campaigns.undo, ids=await members(rig), name="cold", author=ROOT))
    assert await sql(rig, "SELECT uuid, erases FROM rules WHERE NOT ended") == [(rule, True)]


@pytest.mark.parametrize("asked_before", [False, True])
async def test_a_restore_keeps_an_approved_exception_for_later_campaigns(rig, postgres_server, tmp_path, asked_before):
    await join(rig)
    early = asked_before and await plead(rig, "set")
    await backup.back_up(rig.config.database_url, tmp_path / "backup")
    id_, ids = early or await plead(rig, "set"), await members(rig)
    await rig.db.run(lambda tx: exceptions.decide(tx, ids, id_, "APPROVED", ROOT))
    async with restored_beside(rig, postgres_server, tmp_path / "backup") as restored:
        async with replaced.opened(rig.config.database_url) as old:
            assert [await differences.keep_exceptions(restored.db, old) for _ in range(2)] == [1, 0]
        assert await join(restored, "later") == "added"
        assert await sql(restored, "SELECT due > catalogue_now() + interval '300 days' FROM erasures") == [(True,)]


async def test_a_retirement_gives_waiting_rules_to_the_heir_or_lists_them(rig):
    leaver, heir = [await new_account(rig, name, {"*": None}) for name in ("mei", "omar")]
    moved, twin, own = await ask(rig, leaver, "A"), await ask(rig, leaver, "B"), await ask(rig, heir, "B")
    items = await retire(rig, "mei", "omar")
    assert dict(await sql(rig, "SELECT uuid, account FROM rule_requests")) == {moved: heir, twin: leaver, own: heir}
    assert sum(one.count for one in items if one.kind == "rules") == 1
    assert [twin.hex in one.detail for one in items if one.kind == "refused"] == [True]
