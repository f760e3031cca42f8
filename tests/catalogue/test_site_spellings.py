"""`lyon` and `Lyon` are one site."""

from importlib.resources import files
from unittest.mock import patch

import pytest

from kestrel.decisions.traffic.reading import Viewpoints
from kestrel.decisions.uploads.saving import apart
from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.rules import Clause, RuleRequest, Terms
from kestrel.model.stores import Store
from tests.support.rig import add_together, did, only
from tests.support.rule_steps import change_store, locked_at, settle, sql

MIGRATION = files("kestrel.catalogue.migrations") / "2302_one_site_in_two_spellings.sql"
SPELLINGS = [("lyon", "Lyon"), ("lyon", "lyon "), ("Zürich", "ZU\u0308RICH")]


async def two_apart(rig, expression, key="site"):
    request = RuleRequest(did("f"), 1, Terms((Clause(2, expression, distinct_sites=True, apart_by=key),)), None)
    return only(await rig.db.run(lambda tx: add_together(tx, [request]))).uuid


async def name_places(rig, key, *values):
    for store, value in zip("ABC", (*values, "paris"), strict=True):
        await change_store(rig, store, attributes={key: value})
    await rig.upload("f", "A")
    await settle(rig)


@pytest.mark.parametrize("key", ["site", "continent"])
@pytest.mark.parametrize("spellings", SPELLINGS)
async def test_two_spellings_are_one_place(rig, key, spellings):
    await name_places(rig, key, *spellings)
    with pytest.raises(InsufficientTargetRSEs, match=f"has 1 writable {key}"):
        await two_apart(rig, "A|B", key)


@pytest.mark.parametrize("spellings", SPELLINGS)
async def test_the_upgrade_places_a_rule_again_that_has_taken_both(rig, spellings):
    await name_places(rig, "site", *spellings)
    await change_store(rig, "C", can_write=False)
    with patch("kestrel.model.rules.as_place", str):
        await two_apart(rig, "A|B|C")
        await settle(rig)
        await change_store(rig, "C", can_write=True)
    assert await locked_at(rig, "f") == "AB"
    await sql(rig, MIGRATION.read_text())
    await settle(rig)
    assert await locked_at(rig, "f") == "AC"


async def test_an_expression_keeps_its_stores(rig):
    await name_places(rig, "site", "lyon", "Lyon")
    assert rig.db.grid.index.matching("site=Lyon") == {rig.store("B").id}


def test_guard_copies_and_readers_see_one_site_too():
    stores = {n: Store(n, f"S{n}", "", attributes={"site": site}) for n, site in enumerate(["lyon", "Lyon", "paris"])}
    ranks = Viewpoints(stores).ranks("LYON")
    assert ranks[0] == ranks[1] < ranks[2] and not apart(stores[0], stores[1])


async def test_a_rule_with_no_third_site_is_not_ok_after_the_upgrade(rig):
    await name_places(rig, "site", "lyon", "Lyon")
    await rig.upload("f", "B")
    with patch("kestrel.model.rules.as_place", str):
        rule = await two_apart(rig, "A|B")
        await settle(rig)
    await sql(rig, MIGRATION.read_text())
    await settle(rig)
    assert (await rig.progress(rule)).state == "STUCK"
