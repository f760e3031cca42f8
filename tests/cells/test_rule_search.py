from kestrel.catalogue.policy import rule_search
from kestrel.catalogue.policy.rule_search import Among, Wanted


async def test_a_rule_is_listed_as_unsettled_when_only_a_part_has_work(world):
    async def listed():
        pages_of = await rule_search.matching(world.db, Wanted(among=Among.UNSETTLED))
        return [rule.uuid for cell in range(3) async for page in pages_of(world.db.cell(cell)) for rule in page]

    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    rule = await world.add_rule("d", "A")
    await world.evaluate()
    assert await listed() == []
    await world.upload("g", "B", dataset="d", cell=2)
    assert await listed() == [rule]
    await world.evaluate()
    assert await listed() == [rule]
