"""`rule.complete` comes once, when a rule is OK and all beneath it is closed."""

import asyncio

import pytest

from kestrel.catalogue.db import database
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.policy import progress
from kestrel.catalogue.views import feed
from kestrel.model.errors import InvalidObject
from kestrel.model.rules import meta_text
from tests.cells.spread import events, half_committed, uncommitted
from tests.support.rig import did, eventually


async def told(world):
    await world.evaluate()
    return await events(world, "rule.complete")


async def test_each_home_announces_its_rule_once_all_beneath_is_closed_and_never_again(spread):
    await spread.add_rule("d", "A")
    above = await spread.add_rule("c", "A", meta=meta_text({"task": 7}))
    await spread.close("c")
    assert await told(spread) == [0, 0, 0] and not (await spread.progress(above)).complete
    await spread.close("d")
    assert await told(spread) == [0, 1, 1] and (await spread.progress(above)).complete

    spread.author = spread.author._replace(admin=True)
    await spread.close("d", open=True)
    await spread.upload("late", "A", dataset="d")
    assert await told(spread) == [0, 1, 1] and not (await spread.progress(above)).complete
    await spread.close("d")
    assert await told(spread) == [0, 1, 1]

    await spread.remove_rule(above)
    await spread.evaluate()
    found = {}
    while len(found) < 2:  # The feed waits for other tests' transactions.
        page = await feed.read(spread.db, None, 1000)
        found = {one.did: one.meta for one in page.events if one.kind == "rule.complete"}
    assert found == {str(did("d")): None, str(did("c")): {"task": 7}}


async def test_a_copy_that_one_part_lacks_holds_it_up(spread):
    await spread.upload("elsewhere", "B", dataset="d", cell=0)
    await spread.add_rule("d", "A")
    await spread.close("d")
    assert await told(spread) == [0, 0, 0]
    await spread.upload("elsewhere", "A")
    assert await told(spread) == [0, 1, 0]


async def test_a_files_rule_is_complete_once_the_file_has_arrived(world):
    upload = await world.start_upload("f", "A")
    await world.add_rule("f", "A")
    assert await told(world) == [0, 0, 0]
    await world.rig(0).arrive(*upload, b"physics")
    assert await told(world) == [1, 0, 0]


async def test_a_container_is_complete_when_its_last_open_member_has_gone(spread):
    await spread.create("open", cell=0)
    await spread.attach("c", "open")
    await spread.add_rule("c", "A")
    for name in "cd":
        await spread.close(name)
    assert await told(spread) == [0, 0, 0]
    await spread.detach("c", "open")
    assert await told(spread) == [0, 0, 1]


async def test_a_rule_that_an_undo_brings_back_is_not_announced_again(spread):
    rule = await spread.add_rule("d", "A")
    await spread.close("d")
    assert await told(spread) == [0, 1, 0]
    await spread.erase("d")
    await spread.evaluate()
    await spread.undo("d")
    assert await told(spread) == [0, 1, 0] and (await spread.progress(rule)).complete


async def test_a_rule_that_is_stated_and_met_while_a_close_commits_is_announced(world):
    await world.create("d")
    await world.container("c")
    await world.attach("c", "d")
    await world.close("c")
    await world.evaluate()
    async with uncommitted(world.db, lambda tx: collections.set_status(tx, did("d"), world.author, open=False)):
        await world.add_rule("c", "A")
        assert await told(world) == [0, 0, 0]
    assert await told(world) == [1, 0, 0]


async def test_a_close_that_its_parts_commit_late_is_announced(spread):
    await spread.add_rule("c", "A")
    await spread.close("c")
    await spread.evaluate()

    async def announce():
        for cell in 1, 2:
            await spread.rig(cell).db.run(lambda tx: progress.announce(tx, 100))
        return await events(spread, "rule.complete")

    assert await half_committed(spread.close("d"), announce) == [0, 0, 0]
    assert await told(spread) == [0, 0, 1]


async def all_but_the_last(spread, home, of_file):
    await spread.create("last", cell=home)
    await spread.attach("c", "last")
    await spread.upload("elsewhere", "B", cell=of_file)
    rule = await spread.add_rule("c", "A")
    for name in "cd":
        await spread.close(name)
    assert await told(spread) == [0, 0, 0]
    return rule


async def test_a_last_file_and_a_close_during_a_poll_do_not_make_it_seem_complete(spread, api):
    rule, db = await all_but_the_last(spread, 1, 2), spread.rig(1).db
    lock = "SET LOCAL idle_in_transaction_session_timeout = 0; LOCK TABLE drifts"
    waiting = """SELECT 1 FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND relation = 'drifts'::regclass AND NOT granted"""
    async with uncommitted(db, lambda tx: tx.connection.execute(lock)):
        polling = asyncio.create_task(api.progress(rule.hex))
        await eventually(lambda: db.peek(lambda tx: tx.rows(waiting)))
        await spread.attach("last", "elsewhere")
        await spread.close("last")
    assert not (await polling)["complete"]


async def test_a_last_file_and_a_close_between_the_readings_of_two_parts_hold_it_up(spread, monkeypatch):
    await all_but_the_last(spread, 2, 1)
    read = progress._read

    async def overtaken(tx, rules, **options):
        if tx.grid.cell == 2:  # The home is read last.
            monkeypatch.undo()
            await tx.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
            await spread.attach("last", "elsewhere")
            await spread.close("last")
        return await read(tx, rules, **options)

    monkeypatch.setattr(progress, "_read", overtaken)
    rules = (await spread.sql("SELECT id FROM rules"))[2]
    await spread.rig(2).db.run(lambda tx: progress._announce(tx, rules))
    assert await told(spread) == [0, 0, 0]
    await spread.upload("elsewhere", "A")
    assert await told(spread) == [0, 0, 1]


async def test_a_part_that_takes_too_long_for_a_glance_is_still_read(spread, monkeypatch):
    await spread.add_rule("d", "A")
    await spread.evaluate()
    await spread.close("d")
    with monkeypatch.context() as patch:
        patch.setattr(database, "GLANCE_DEADLINE", 0)
        await spread.rig(1).db.run(lambda tx: progress.announce(tx, 100))
    assert await events(spread, "rule.complete") == [0, 1, 0]


def test_a_meta_that_readers_might_not_parse_is_refused():
    deep = 1
    for _ in range(1500):
        deep = [deep]
    for meta in deep, "x" * 4000:
        with pytest.raises(InvalidObject, match="meta"):
            meta_text(meta)
