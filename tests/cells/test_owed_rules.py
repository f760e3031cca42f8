"""A rule that a subscription owes is on record only at its collection's home, and keeps the files in every part."""

from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.policy import subscriptions
from kestrel.model.subscriptions import Template
from tests.cells.spread import FILES, pass_window
from tests.support.rule_steps import sql


async def test_no_part_erases_a_file_for_which_a_match_waits_at_the_home(spread):
    add = partial(subscriptions.add, account=1, name="raw", filter={"pattern": "d"}, rules=[Template("one copy at B")])
    await grid_changes.make(spread.db, add)
    home, id_ = spread.home("d"), await spread.id_of("d")
    await sql(home, "INSERT INTO matches (subscription, did, due) SELECT id, $1, '9000-01-01' FROM subscriptions", id_)
    for name in FILES:
        await spread.erase(name)
    for _ in range(3):
        await pass_window(spread)
    assert [await spread.exists(name) for name in FILES] == [True] * 3
    await sql(home, "DELETE FROM matches")
    for _ in range(2):
        await pass_window(spread)
    assert [await spread.exists(name) for name in FILES] == [False] * 3
