"""An heir stands in for a drained store, but not against a rule's words."""

import pytest

from kestrel.api.routes.policy.rule_changes import Change, _new_terms
from kestrel.catalogue.policy import revision, rules
from kestrel.decisions.placing import company
from kestrel.model.rules import Grouping
from tests.catalogue.test_later_data_stays_apart import blocked_by, copies_of_later_files, drain, join, remove
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import change_store, locked_at


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("words", [r"tier=1\country=US", r"(tier=1\(country=US\A))&type=disk"])
async def test_a_rule_goes_to_no_heir_that_it_excludes(rig, grouping, words):
    world = await World(rig).fill(1)
    await change_store(rig, "B", attributes={"tier": "1"})
    await change_store(rig, "D", attributes={"tier": "1", "country": "US"})
    rule = await rig.add_rule("box.set", words, grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    assert "D" not in (await world.copies())[0]
    await drain(world, "B", "D")
    assert rule.hex in await blocked_by(rig, "B")
    await drain(world, "B", "D|E")
    await copies_of_later_files(world, await join(rig, "later"))
    assert await locked_at(rig, "set.0") == "E" and await world.copies() == [{"A", "E"}] * 8


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("removed", [False, True])
@pytest.mark.parametrize(("without", "left"), [("C", "D"), ("D", "C")])
async def test_a_rule_at_an_heir_can_be_reduced(rig, grouping, removed, without, left):
    world = await World(rig).fill(1)
    uuid = await rig.add_rule("box.set", "B|C", 2, grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    await world.forget_discarded()
    if removed:
        await remove(rig, "B")

    async def reduce(tx):
        rule = await rules.take(tx, uuid, rig.author)
        await revision.revise(tx, rule, _new_terms(rule, Change(copies=1, without=without), None))

    await rig.db.run(reduce)
    await world.copy()
    await copies_of_later_files(world, await join(rig, "later"))
    assert await locked_at(rig, "set.0") == left and await world.copies() == [{"A", left}] * 8
    assert (await rig.progress(uuid)).state == "OK"


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_one_rules_exclusion_does_not_let_another_merge_its_copy(rig, grouping):
    world = await World(rig).fill(1)
    await rig.add_rule("box.set", r"B\D", grouping=grouping)
    rule = await rig.add_rule("box.set", "B", grouping=grouping)
    await rig.add_rule("box.set", "D", grouping=grouping)
    await world.copy()
    await drain(world, "B", "D")
    assert (await rig.progress(rule)).state == "STUCK" and await locked_at(rig, "set.0") == "D"


async def test_clauses_that_differ_only_in_an_exclusion_have_different_heirs(rig):
    world = await World(rig).fill(1)
    uuids = [await rig.add_rule("box.set", words) for words in (r"B\D", "B")]
    await drain(world, "B", "D|E")

    async def heirs(tx):
        return [company.party_of(await rules.take(tx, uuid, rig.author), tx.grid).words.inherited for uuid in uuids]

    d, e = rig.store("D").id, rig.store("E").id
    assert await rig.db.run(heirs) == [{e}, {d, e}]
