"""A "delete after" ends an upload's rule, and no rule that is its owner's own word."""

import pytest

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


async def as_04_left_it(world, api, arrival, cell=1):
    """A rule for A that came with its dataset, whose file was uploaded to that store."""
    await world.claim("d", 1)
    rule = {"copies": 1, "rse_expression": "A", "grouping": "DATASET"} | ADAS
    await api("POST", "/dids", [did("d")._asdict() | {"type": "DATASET", "rules": [rule]} | ADAS])
    world.ids["d"] = await world.id_of("d")
    await world.upload("f", arrival, dataset="d", cell=cell)
    await world.change("d", lambda tx: tx.execute("UPDATE rules SET awaits_upload = false"))


@pytest.mark.parametrize(
    ("arrival", "cell", "trimmed", "ended"),
    [("A", 1, False, True), ("B", 1, False, False), ("A", 1, True, True), ("A", 2, False, True)],
)
async def test_an_upgrade_frees_a_rule_that_no_upload_followed(world, api, arrival, cell, trimmed, ended):
    await as_04_left_it(world, api, arrival, cell)
    if trimmed:
        await sql(world.rig(1), "DELETE FROM event_batches")
    for rig in world.rigs:
        await migrate_again(rig, "rules_that_no_upload_followed")
    assert await is_ended_by_a_delete_after(api) == ended


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="old-owners-rule-passes-for-uploads")
async def test_an_upgrade_frees_such_a_rule_although_its_history_is_gone(world, api):
    await as_04_left_it(world, api, "B")
    await sql(world.rig(1), "DELETE FROM event_batches")
    await migrate_again(world.rig(1), "rules_that_no_upload_followed")
    assert not await is_ended_by_a_delete_after(api)
