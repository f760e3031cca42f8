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
        await migrate_again(rig, "rules_that_no_upload_followed", "rules_in_doubt")


@pytest.mark.parametrize("trimmed", [False, True], ids=["with history", "with none"])
@pytest.mark.parametrize("arrival", "AB")
async def test_an_upgrade_frees_a_rule_unless_the_history_shows_its_upload(world, api, arrival, trimmed):
    await as_04_left_it(world, api, arrival)
    if trimmed:
        await sql(world.rig(1), "DELETE FROM event_batches")
    await upgrade(world)
    assert await is_ended_by_a_delete_after(api) == (arrival == "A" and not trimmed)


async def test_an_upgrade_frees_a_rule_whose_files_were_uploaded_before_it(world, api):
    await as_04_left_it(world, api, "A", earlier=True)
    await upgrade(world)
    assert not await is_ended_by_a_delete_after(api)


async def test_an_upgrade_leaves_the_mark_that_kestrels_own_client_gave(world, api):
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=1)
    await api.state("d", "A", by_upload=True)
    await sql(world.rig(1), "DELETE FROM event_batches")
    await upgrade(world)
    assert await is_ended_by_a_delete_after(api)


@pytest.mark.parametrize("at_home", [False, True])
async def test_an_upgrade_sees_a_spread_datasets_upload_only_by_a_file_at_its_home(world, api, upgrade_by, at_home):
    await as_04_left_it(world, api, "A", cell=2)
    if at_home:
        await world.upload("g", "A", dataset="d", cell=1)
    await upgrade_by("rules_in_doubt")
    await following.send_owed(world.rig(1).db)
    assert await is_ended_by_a_delete_after(api) == at_home


@pytest.mark.parametrize("restored", [False, True])
async def test_an_upgrade_frees_the_rule_of_a_spread_dataset_in_every_part(world, api, upgrade_by, restored):
    await as_04_left_it(world, api, "B", cell=2)
    await upgrade_by("rules_in_doubt")
    if restored:
        await world.rig(1).db.run(partial(mending._make_alike, ids=[world.ids["d"]], furthest=2))
    await following.send_owed(world.rig(1).db)
    assert await world.sql("SELECT awaits_upload FROM rules") == [[], [True], [True]]
    assert not await is_ended_by_a_delete_after(api)


@pytest.mark.parametrize(("arrival", "earlier"), [("A", False), ("B", False), ("A", True)])
async def test_a_delete_after_that_has_ended_a_rule_in_doubt_lapses_and_gives_it_back(world, api, arrival, earlier):
    await as_04_left_it(world, api, arrival, earlier=earlier)
    await api.state("d", None, sentence="one copy at C, delete after 1 day")
    await world.advance(timedelta(days=1, minutes=1))
    await world.expire()
    assert await sql(world.rig(1), "SELECT stage::text FROM erasures") == [("window",)]
    await upgrade(world)
    for _ in range(2):
        await world.evaluate()
        await world.advance(timedelta(days=30))
        await world.expire()
    in_doubt = arrival == "B" or earlier
    assert await world.exists("d") == await world.exists("f") == in_doubt
    assert await sql(world.rig(1), "SELECT by_upload FROM rules WHERE NOT ended") == [(False,)] * in_doubt


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="old-owners-rule-passes-for-uploads")
async def test_an_upgrade_frees_a_rule_that_was_given_its_own_store_again(world, api):
    """Version 0.4 wrote nothing for that."""
    await as_04_left_it(world, api, "A")
    await upgrade(world)
    assert not await is_ended_by_a_delete_after(api)
