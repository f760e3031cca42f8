"""Plain calls that once went wrong only with several cells."""

import asyncio
import time
from collections import Counter
from dataclasses import replace
from functools import partial

import asyncpg

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db.transaction import Gate
from kestrel.catalogue.grid import space_reports
from kestrel.catalogue.policy import planning
from kestrel.decisions.placing import plans
from kestrel.model.stores import FreeSpace
from tests.cells.audits import DATA, CellsAudit
from tests.support.cells import change_grid


async def report(world, free, *names):
    """Each cell reads it for itself."""
    for rig in world.rigs:
        await rig.db.refresh_grid()
        now = await rig.db.read(lambda tx: tx.now())
        readings = [space_reports.Reading(rig.store(name), FreeSpace(free, now, 1.0, "srr#one")) for name in names]
        ours = await rig.db.read(partial(space_reports.on_disk, ids=[one.store.id for one in readings]))
        await rig.db.run(partial(space_reports.note, readings=readings, ours=ours))
    await world.db.everywhere(lambda db: db.refresh_grid())


async def test_registered_bytes_are_added_to_a_reported_capacity_once(world):
    await report(world, 100, "A")
    (audit := CellsAudit(world)).sites["A"].plant("old", DATA)
    await audit.adopt("f", "old", 1)
    assert await world.sql("SELECT reported_capacity FROM stores WHERE name = 'A'") == [[100 + len(DATA)]] * 3


async def test_rules_that_stayed_at_an_heir_make_way_in_each_part(spread):
    wordings = ["B" + "|B" * count for count in range(6)]  # The order of a part's rows once hung on their words.
    for words in wordings:
        await spread.add_rule("d", words)
    await spread.evaluate()
    await change_grid(spread.rigs, lambda tx: draining.start(tx, "B", "C", move_rules=True, dead=False))
    await spread.evaluate()
    await change_grid(spread.rigs, lambda tx: draining.cancel(tx, "B"))
    for words in wordings:
        await spread.add_rule("d", words)
    assert await spread.sql("SELECT count(*) FROM rules WHERE NOT ended") == [[12]] * 3


async def test_stores_in_one_share_of_a_report_together_get_its_free_space(world):
    capacities = "SELECT reported_capacity FROM stores WHERE reported_capacity > 0 ORDER BY name"
    await report(world, 1000, "A", "B")
    assert await world.sql(capacities) == [[500, 500]] * 3
    await world.upload("f", "A", b"x" * 100, cell=1)
    for _ in range(2):
        await report(world, 1000, "A", "B", "C")
        assert await world.sql(capacities) == [[400, 300, 300]] * 3


async def test_each_of_a_stream_of_rules_is_told_the_quota_that_it_left(world, api):
    await world.rigs[0].set_quota("B", 1000)
    await world.upload("f", "A", b"x", cell=1)
    told = [(await api.state("f", "B" + "|B" * count))["quota_left"]["B"] for count in range(30)]
    assert told == list(range(999, 969, -1))


async def test_the_busiest_rule_need_not_be_the_busiest_of_any_cell(world, api):
    rules = {}
    for dataset, cells in {"wide": [1, 1, 2, 2], "one": [1] * 3, "two": [2] * 3}.items():
        await world.create(dataset, cell=cells[0])
        for number, cell in enumerate(cells):
            await world.upload(f"{dataset}{number}", "A", dataset=dataset, cell=cell)
        rules[dataset] = await world.add_rule(dataset, "B")
    await world.evaluate()
    [busiest] = (await api.get("/v1/overview/rules", state="active", limit=1))["rules"]
    assert busiest["id"] == rules["wide"].hex


async def test_adding_up_many_datasets_parts_is_not_taken_for_a_frozen_process(world, monkeypatch):
    def slowly(units, merged=plans.merged):
        time.sleep(0.02)
        return merged(units)

    def many(rows, units=planning._units):
        return {top: [replace(own[0], id=id_) for id_ in range(200)] for top, own in units(rows).items()}

    async def count(tx):
        return len((await planning.units_beneath(tx, [top]))[top])

    top = await world.create("whole", cell=1)
    monkeypatch.setattr(plans, "merged", slowly)
    monkeypatch.setattr(planning, "_units", many)
    assert await world.rig(1).db.run(count) == 200


async def test_crossings_that_have_given_up_waiting_do_not_meet_again(world, monkeypatch):
    """Each takes a gate in its own cell and then in the other, so any two that overlap wait in a ring."""
    monkeypatch.setattr("kestrel.catalogue.db.right_of_way.LONGEST_QUEUE", 60)
    tries = Counter()

    async def work(tx, number):
        tries[number] += 1
        there = await tx.at(3 - tx.grid.cell)
        if tries[number] == 1:
            raise asyncpg.LockNotAvailableError
        await tx.lock(Gate.FOLLOWING, [1])
        await asyncio.sleep(0.1)
        await there.lock(Gate.FOLLOWING, [1])

    await asyncio.gather(*(world.rig(1 + number % 2).db.run(partial(work, number=number)) for number in range(6)))
    assert set(tries.values()) == {2}
