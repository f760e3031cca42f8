"""An id stays taken while its rule lives, and afterwards unless `rules.keep_ids` is set."""

from dataclasses import replace
from datetime import timedelta

from kestrel.catalogue.policy import rule_ids, rules
from tests.support.rule_steps import settle, sql


async def test_only_the_ids_of_rules_that_ended_long_ago_are_forgotten(rig):
    async def after(days):
        await rig.advance(timedelta(days=days))
        await rig.db.run(rule_ids.forget)
        return {uuid for (uuid,) in await sql(rig, "SELECT uuid FROM stated_rules")}

    await rig.set("rules.keep_ids", "365d")
    await rig.create("d")
    early, late, old = [await rig.add_rule("d", store) for store in "ABC"]
    await sql(rig, "UPDATE stated_rules SET ended_at = catalogue_now() WHERE uuid = $1", old)  # As by the upgrade.
    await rig.remove_rule(early)
    await settle(rig)
    assert await after(364) == {early, late, old}
    await rig.remove_rule(late)
    await settle(rig)
    assert await after(2) == {late, old}
    await rig.remove_rule(old)
    await settle(rig)
    assert await after(364) == {old}
    await rig.set("rules.keep_ids", "never")
    assert await after(1000) == {old}


async def test_by_default_no_repeat_however_late_brings_back_a_removed_rule_that_erases(rig):
    await rig.create("d")
    await rig.upload("f", "A", dataset="d")
    request = replace(rig.request("d", "A", lifetime=86400), erases=True)
    await rig.db.run(lambda tx: rules.add(tx, [request]))
    assert await sql(rig, "SELECT erases FROM rules") == [(True,)]
    await rig.remove_rule(request.uuid)
    await settle(rig)
    await rig.advance(timedelta(days=3650))
    await rig.db.run(rule_ids.forget)
    await rig.db.run(lambda tx: rules.add(tx, [request]))
    assert await sql(rig, "SELECT erases FROM rules") == []
