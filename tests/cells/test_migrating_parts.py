"""A migration changes a collection's shared rows at its home alone, and the parts follow later."""

from functools import partial

import pytest

from kestrel.catalogue.parts import following, mending
from tests.support.cells import change_grid
from tests.support.rule_steps import sql

RULES = "SELECT by_upload FROM rules WHERE NOT ended"


@pytest.mark.parametrize("history", ["untouched", "extended", "trimmed", "erased", "restored"])
async def test_an_uploads_rule_that_was_given_a_lifetime_becomes_its_owners_in_every_part(spread, upgrade_by, history):
    home, rule = spread.rig(1), await spread.add_rule("d", "A")
    if history != "untouched":
        await spread.set_lifetime(rule, 10**7)
    await spread.change("d", lambda tx: tx.execute("UPDATE rules SET by_upload = true"))  # As 0.4 left it.
    if history == "trimmed":
        await sql(home, "DELETE FROM event_batches")
    elif history == "erased":
        await spread.erase("d")
    await upgrade_by("awaited_uploads")
    if history == "erased":
        await spread.undo("d")
    elif history == "restored":
        await home.db.run(partial(mending._make_alike, ids=[await spread.id_of("d")], furthest=2))
    await following.send_owed(home.db)
    assert [await sql(rig, RULES) for rig in spread.rigs] == [[(history == "untouched",)]] * 3
    assert not await sql(home, "TABLE owed_to_parts")
    await spread.evaluate()


async def test_a_rule_with_parts_that_was_drained_from_tape_is_placed_again(spread, upgrade_by):
    await spread.add_rule("d", "A")
    drained = f"""UPDATE rules SET moves =
        '[{{"reason": "drain", "source": 99, "to": {{"T": [{spread.rig(0).store("A").id}]}}, "state": "done"}}]'"""
    await change_grid(spread.rigs, "INSERT INTO former_stores VALUES (99, 'T', true, '{}')")
    await spread.change("d", lambda tx: tx.execute(drained))
    await upgrade_by("heirs_of_another_medium")
    await following.send_owed(spread.rig(1).db)
    assert [await sql(rig, "SELECT state FROM moves") for rig in spread.rigs] == [[("due",)]] * 3
    await spread.evaluate()
