"""A dry run answers as the real call does, and both count the use in all cells."""

import pytest

from kestrel.model.rules import Grouping


@pytest.fixture
async def full(world):
    """Ada has used all of her 100 bytes on B and C, mostly in cell 2. It gives her rule in cell 1."""
    await world.rigs[0].set_quota("B|C", 100)
    for cell, size in (2, 90), (1, 10):
        await world.create(f"d{cell}", cell=cell)
        await world.upload(f"f{cell}", "A", b"x" * size, dataset=f"d{cell}", cell=cell)
        rule = await world.add_rule(f"d{cell}", "B|C")
    await world.evaluate()
    return rule


async def test_a_change_is_judged_by_the_use_in_all_cells(world, full, api):
    for dry_run in True, False:
        refusal = await api.refusal("PUT", f"/v1/rules/{full.hex}", {"copies": 2, "dry_run": dry_run})
        assert "Not enough quota" in refusal.text
    await world.rigs[0].set_quota("B|C", 110)
    answers = [await api("PUT", f"/v1/rules/{full.hex}", {"copies": 2, "dry_run": dry}) for dry in (True, False)]
    assert answers[0].pop("seen") and answers[0] == answers[1]


async def test_an_account_over_its_limit_gets_no_store_for_empty_data(world, full, api):
    async def refused(name, grouping):
        rule = {"did": f"t:{name}", "where": "B", "account": "ada", "grouping": grouping}
        answers = [await api("POST", "/v1/rules", {"rules": [rule], "dry_run": dry}) for dry in (True, False)]
        [verdict] = {bool(one["error"]) for [one] in answers}
        return verdict

    await world.create("empty", cell=1)
    rule = await world.add_rule("empty", "A")
    await world.rigs[0].set_quota("B|C", 50)
    for number, grouping in enumerate(Grouping):
        await world.container(f"c{number}", cell=1)
        await world.create(f"e{number}", cell=1)
        for name in f"c{number}", f"e{number}":  # With no files, a rule that places each alone chooses no store.
            assert await refused(name, grouping) or grouping is Grouping.NONE
    for dry_run in True, False:
        refusal = await api.refusal("PUT", f"/v1/rules/{rule.hex}", {"where": "C", "dry_run": dry_run})
        assert "Not enough quota" in refusal.text
    await world.rigs[0].set_quota("B|C", 100)
    assert not await refused("empty", Grouping.DATASET)
