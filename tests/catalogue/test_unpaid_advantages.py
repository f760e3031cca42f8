"""What an account could get by labelling its own rules."""

from kestrel.catalogue.queues import backlog
from tests.support.rule_steps import add_as, new_account, sql


async def test_a_weight_above_1_is_for_administrators_and_the_accounts_that_are_named(rig):
    await rig.create("set")
    await rig.set("transfer.activities", '{"Export": 4, "Tidying": 0.5}')
    await rig.set("transfer.activity_accounts", '{"Export": ["production"], "Other": ["eve"]}')
    ids = {name: await new_account(rig, name, {"*": None}) for name in ("operator", "production", "eve")}
    await sql(rig, "UPDATE accounts SET admin = true WHERE name = 'operator'")
    for account in ids.values():
        await add_as(rig, account, "set", "B", activity="Export")
    await add_as(rig, ids["eve"], "set", "C", activity="Tidying")
    stated = [id_ for (id_,) in await sql(rig, "SELECT id FROM rules ORDER BY id")]
    found = await rig.db.read(lambda tx: backlog.standings(tx, stated))
    shares = [(found[id_].share, found[id_].party) for id_ in stated]
    assert shares == [(4, "Export"), (4, "Export"), (1, ""), (0.5, "Tidying")]
