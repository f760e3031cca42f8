"""A "delete after" ends an upload's rule, and no rule that is its owner's own word."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.parts import following, mending
from tests.support.old_data import migrate_again
from tests.support.rig import did
from tests.support.rule_steps import sql

ADAS = {"account": "ada"}


async def is_ended_by_a_delete_after(api):
    said = " ".join((await api.state("d", None, sentence="one copy at C, delete after 1 day"))["understood"])
    assert ("which the upload made" in said) != ("The erasure waits for" in said), said
    return "which the upload made" in said


@pytest.mark.parametrize(
    "change",
    [{"sentence": "one permanent copy at A"}, {"lifetime": None}, {"lifetime": "10y"}, {"where": "A"}, {"priority": 4}],
    ids=str,
)
async def test_an_uploads_rule_that_is_said_again_is_its_owners(world, api, change):
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    rule = await api.state("d", "A", by_upload=True)
    await api("PUT", f"/v1/rules/{rule['id']}", change)
    assert await is_ended_by_a_delete_after(api) == ("priority" in change)


@pytest.mark.parametrize("joins", ["an upload there", "an upload elsewhere", "an older file", "nothing"])
@pytest.mark.parametrize("client", ["kestrel", "rucio"])
async def test_a_rule_that_comes_with_its_dataset_is_an_uploads_only_if_one_follows(world, api, joins, client):
    await world.upload("older", "A", cell=2)
    await world.claim("d", 1)
    rule = {"copies": 1, "rse_expression": "A", "grouping": "DATASET"} | ADAS
    await api("POST", "/dids", [did("d")._asdict() | {"type": "DATASET", "rules": [rule]} | ADAS])
    world.ids["d"] = await world.id_of("d")
    into = "d" if client == "kestrel" and "upload" in joins else None
    await world.upload("newer", "A" if joins == "an upload there" else "B", dataset=into, cell=2)
    if joins != "nothing" and not into:
        await world.attach("d", "older" if joins == "an older file" else "newer")
    assert await is_ended_by_a_delete_after(api) == (joins == "an upload there")


@pytest.mark.parametrize("by", ["sentence", "where", "rucio"])
async def test_only_rucios_call_states_an_uploads_rule_on_a_file_that_is_on_its_way(world, api, by):
    await world.start_upload("d", "A", cell=1)
    if by == "rucio":
        await api("POST", "/rules", {"dids": [did("d")._asdict()], "copies": 1, "rse_expression": "A"} | ADAS)
    else:
        await (api.state("d", "A") if by == "where" else api.state("d", None, sentence="one permanent copy at A"))
    assert await is_ended_by_a_delete_after(api) == (by == "rucio")


async def as_04_left_it(world, api, arrival, cell=1, earlier=False):
    """A rule for A that came with its dataset, whose file was uploaded to that store, after it or `earlier`."""
    if earlier:
        await world.upload("f", arrival, cell=cell)
        await world.advance(timedelta(minutes=1))
    await world.claim("d", 1)
    rule = {"copies": 1, "rse_expression": "A", "grouping": "DATASET"} | ADAS
    await api("POST", "/dids", [did("d")._asdict() | {"type": "DATASET", "rules": [rule]} | ADAS])
    world.ids["d"] = await world.id_of("d")
    await (world.attach("d", "f") if earlier else world.upload("f", arrival, dataset="d", cell=cell))
    await world.change("d", lambda tx: tx.execute("UPDATE rules SET awaits_upload = false"))


async def upgrade(world):
    for rig in world.rigs:
        await migrate_again(rig, "marks_in_doubt")


@pytest.mark.parametrize(("arrival", "earlier"), [("A", False), ("B", False), ("A", True)])
@pytest.mark.parametrize("cell", [1, 2], ids=["whole", "spread"])
async def test_an_upgrade_frees_every_rule_in_every_part_for_good(world, api, arrival, earlier, cell):
    """A true upload's too: for a rule that was given its own store again, 0.4 wrote nothing."""
    await as_04_left_it(world, api, arrival, cell, earlier)
    await upgrade(world)
    assert await world.sql("SELECT by_upload FROM rules") == [[], [False], [False] * (cell == 2)]
    if cell == 2:  # As after a restore in which the part has come further.
        await world.rig(1).db.run(partial(mending._make_alike, ids=[world.ids["d"]], furthest=2))
    await following.send_owed(world.rig(1).db)
    await world.upload("g", "A", dataset="d", cell=1)
    assert not await is_ended_by_a_delete_after(api)


async def a_year_passes(world):
    for _ in range(3):
        await world.evaluate()
        await world.advance(timedelta(days=122))
        await world.expire()


@pytest.mark.parametrize("history", ["own store again", "uploaded elsewhere", "uploaded earlier", "part ahead"])
@pytest.mark.parametrize("due", ["before the upgrade", "after it"])
async def test_no_delete_after_erases_what_a_rule_in_doubt_keeps(world, api, history, due):
    arrival, cell = "B" if history == "uploaded elsewhere" else "A", 2 if history == "part ahead" else 1
    await as_04_left_it(world, api, arrival, cell, history == "uploaded earlier")
    await api.state("d", None, sentence="one copy at C, delete after 1 day")
    if due == "before the upgrade":
        await world.advance(timedelta(days=1, minutes=1))
        await world.expire()
        assert await sql(world.rig(1), "SELECT stage::text FROM erasures") == [("window",)]
    await upgrade(world)
    if history == "part ahead":
        await world.rig(1).db.run(partial(mending._make_alike, ids=[world.ids["d"]], furthest=2))
    await a_year_passes(world)
    assert await world.exists("d") and await world.exists("f")
    back = [(False,)] * (due == "before the upgrade")  # The rule whose "delete after" had run out, and has lapsed.
    assert await sql(world.rig(1), "SELECT by_upload FROM rules WHERE NOT ended") == [(False,), *back]


@pytest.mark.parametrize("undone", [False, True])
async def test_an_owners_own_erasure_goes_on_and_its_undo_brings_no_mark_back(world, api, undone):
    await as_04_left_it(world, api, "A")
    await world.erase("d")
    await upgrade(world)
    if undone:
        await world.undo("d")
        assert not await is_ended_by_a_delete_after(api)
    await a_year_passes(world)
    assert await world.exists("d") == await world.exists("f") == undone


async def test_a_delete_after_lapses_also_behind_another_order(world, api):
    await as_04_left_it(world, api, "A")
    await api.state("d", None, sentence="one copy at C, delete after 1 day")
    await world.advance(timedelta(days=1, minutes=1))
    await world.expire()
    await world.erase("d")
    await upgrade(world)
    await world.expire()
    orders = "SELECT cause FROM erasures UNION ALL SELECT cause FROM queued_orders"
    assert await sql(world.rig(1), orders) == [("erase",)]
