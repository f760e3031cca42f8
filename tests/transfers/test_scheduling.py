import asyncio
import time
from collections import Counter
from statistics import median

from kestrel.catalogue.erasure import restore
from kestrel.daemons import evaluator, mover
from kestrel.daemons.mover import store_leases
from kestrel.storage.webdav.driver import WebDav
from tests.support.rule_steps import add_as, new_account, sql

OPEN = "SELECT count(*) FROM replicas WHERE state = 'copying'"
TASKS_GONE = "SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'copy')"


async def test_a_small_rule_passes_its_own_accounts_large_rule_which_still_advances(start):
    rig = await start(B={"rate": 100_000})
    await rig.fill("large", "A", 800, size=4000)
    await rig.fill("small", "A", 10)
    async with rig.running():
        large = await rig.add_rule("large", "B")
        await rig.until_true(lambda: rig.events("B"))
        await rig.place("small", "B")
        done = (await rig.progress(large)).ok
        assert done < 400
        await rig.until_true(lambda: len(rig.events("B")) > done + 20)


async def test_priority_divides_an_accounts_share(start):
    rig = await start()
    for name in ("high", "low"):
        await rig.fill(name, "A", 300)
    await rig.change("B", max_inbound=8)
    rules = [await rig.add_rule("low", "B", priority=1), await rig.add_rule("high", "B", priority=4)]
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)
    first = [event.path for event in rig.events("B")[:300]]
    assert 10 < sum("low" in path for path in first) < 100


async def test_accounts_share_a_store_by_weight_and_an_accounts_activities_equally(start):
    rig = await start(B={"delay": 0.02})
    ben = await new_account(rig, "ben", {"*": None})
    await sql(rig, "UPDATE accounts SET share = 2 WHERE id = $1", ben)
    await rig.change("B", max_inbound=20)
    wishes = [("ada", 1, "Analysis"), ("lone", ben, "Analysis"), *((f"many{n}", ben, "Production") for n in range(4))]
    rules = []
    for name, account, activity in wishes:
        await rig.fill(name, "A", 40 if "many" in name else 160)
        rules.append(await add_as(rig, account, name, "B", activity=activity))
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)
    first = [event.path for event in rig.events("B")[:300]]
    assert all(80 <= sum(name in path for path in first) <= 120 for name in ("ada", "lone", "many"))


async def test_a_store_that_is_switched_off_for_writing_gets_nothing_until_it_is_on(start):
    rig = await start()
    await rig.fill("set", "A", 5)
    rule = await rig.add_rule("set", "B")
    await rig.change("B", can_write=False)
    async with rig.running():
        await rig.place("set", "A")
        await rig.until_state(rule, "STUCK")
        assert "switched writing off" in (await rig.progress(rule)).error
        assert rig.events("B", outcome=None) == []
        await rig.change("B", can_write=True)
        await rig.until_state(rule)


async def test_caps_hold_across_movers(start, monkeypatch):
    rig = await start(**{name: {"delay": 0.05} for name in "BCD"})
    await rig.fill("set", "A", 60)
    await rig.change("A", max_outbound=6)
    await rig.change("B", max_inbound=1)
    in_flight, most, copy = [], Counter(), WebDav.copy

    async def counted(driver, source, source_path, destination, *rest):
        in_flight.append(destination.name)
        most.update((Counter(in_flight) + Counter(all=len(in_flight))) - most)
        try:
            await copy(driver, source, source_path, destination, *rest)
        finally:
            in_flight.remove(destination.name)

    monkeypatch.setattr(WebDav, "copy", counted)
    async with rig.running(evaluator, mover, mover, mover):
        await rig.until("SELECT count(DISTINCT mover) = 3 FROM leases")
        await asyncio.sleep(1)  # Until each has counted the others.
        for rule in [await rig.add_rule("set", store, source_expression="A") for store in "BCD"]:
            await rig.until_state(rule)
    assert most["B"] == 1
    assert 3 <= most["all"] <= 6


async def test_two_rules_share_one_copy(start):
    rig = await start(B={"delay": 0.1})
    await rig.fill("set", "A", 20)
    rules = [await rig.add_rule("set", where) for where in ("B", "B|B")]
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)
        await rig.until(TASKS_GONE)
    assert len(rig.events("B", outcome=None)) == 20


async def test_a_slow_source_is_used_sparingly(start, monkeypatch):
    rig = await start(A={"delay": 0.7})
    quick, copy = [], WebDav.copy

    async def outpaced(driver, source, *rest):
        """A busy machine slows B too, and A must stay the slow one."""
        began = time.monotonic()
        await copy(driver, source, *rest)
        took = time.monotonic() - began
        if source.name == "B":
            quick.append(took)
        elif quick:
            await asyncio.sleep(15 * median(quick) - took)

    for n in range(6):
        await rig.fill(f"set{n}", "B", 10)
    async with rig.running():
        await asyncio.gather(*(rig.place(f"set{n}", "B", "A") for n in range(6)))
        monkeypatch.setattr(WebDav, "copy", outpaced)
        for n in range(6):
            await rig.place(f"set{n}", "C")
    copied = "SELECT count(*) FROM events WHERE kind = 'replica.copied' AND detail = 'from A'"
    assert await rig.value(copied) <= 15


async def test_failure_16_work_without_a_usable_source_does_not_block_good_work(start):
    rig = await start()
    await rig.fill("excluded", "A", 700)
    await rig.fill("good", "A", 1)
    hopeless = await rig.add_rule("excluded", "B", source_expression="C")
    await rig.evaluate()
    async with rig.running():
        await rig.place("good", "B")
        await rig.until_state(hopeless, "STUCK")
        assert "source expression" in (await rig.progress(hopeless)).error
        assert len(rig.events("B", outcome=None)) == 1
        await rig.place("excluded", "C")
        await rig.until_state(hopeless)


async def test_failure_17_removing_a_rule_stops_its_traffic_and_leaves_nothing(start):
    rig = await start(B={"rate": 50_000})
    await rig.fill("set", "A", 1000, size=20_000)  # 400 s of copying.
    async with rig.running():
        await rig.place("set", "A")
        rule = await rig.add_rule("set", "B")
        await rig.until(OPEN)
        await rig.remove_rule(rule)
        await rig.until(TASKS_GONE)
        assert await rig.value(OPEN) == 0
        await rig.until("SELECT NOT EXISTS (SELECT FROM replicas WHERE store = $1)", rig.store("B").id)
    assert rig.files_at("B") == []
    assert len(rig.events("B", outcome=None)) < 200


async def test_a_dead_movers_attempts_are_cleaned_up_though_their_rule_has_gone(start):
    rig = await start(B={"rate": 10_000})
    await rig.fill("set", "A", 5, size=100_000)
    async with rig.running():
        await rig.place("set", "A")
        rule = await rig.add_rule("set", "B")
        await rig.until(OPEN)
    await rig.remove_rule(rule)
    await rig.evaluate()
    async with rig.running():
        await rig.until("SELECT NOT EXISTS (SELECT FROM replicas WHERE store = $1)", rig.store("B").id)
        await rig.until(TASKS_GONE)
    assert rig.files_at("B") == []


async def test_a_restore_under_a_running_mover_loses_no_queued_copy(start):
    """The mover remembers a task with one file. In the restored catalogue, that task has three."""
    rig = await start()
    await rig.fill("set", "A", 3)
    rule = await rig.add_rule("set", "B")
    await rig.evaluate()
    listed = await rig.value("SELECT files FROM tasks WHERE job = 'copy'")
    await rig.value("UPDATE tasks SET files = files[:1] WHERE job = 'copy'")
    await rig.change("B", can_write=False)

    async def put_back(tx):
        await tx.execute("UPDATE tasks SET files = $1 WHERE job = 'copy'", listed)
        await tx.execute("UPDATE stores SET can_write = true")
        await restore.pause_deletion(tx)

    async with rig.running():
        await rig.until("SELECT count(*) FROM leases")
        await asyncio.sleep(0.5)
        await rig.db.run(put_back)
        await rig.until_state(rule)


def hold_copies(monkeypatch):
    """Until the event is set. The list gets, for each copy, how many were then in flight."""
    going, seen, copy, go_on = [], [], WebDav.copy, asyncio.Event()

    async def held(*arguments):
        going.append(1)
        seen.append(len(going))
        try:
            await go_on.wait()
            await copy(*arguments)
        finally:
            going.pop()

    monkeypatch.setattr(WebDav, "copy", held)
    return seen, go_on


async def test_a_mover_that_joins_leaves_the_slots_that_another_still_uses(start, monkeypatch):
    rig = await start()
    await rig.fill("set", "A", 20)
    await rig.change("A", max_outbound=8)
    seen, go_on = hold_copies(monkeypatch)
    monkeypatch.setattr(store_leases, "BALANCE_EVERY", 600)  # The test hands the store over.
    hand_over = """UPDATE leases
        SET mover = (SELECT id FROM workers WHERE role = 'mover' EXCEPT SELECT mover FROM loans) WHERE store = $1"""
    async with rig.running(evaluator, mover):
        rules = [await rig.add_rule("set", "B", source_expression="A")]
        await rig.until_true(lambda: 7 in seen)
        async with rig.running(mover):
            await rig.until("SELECT count(*) FROM loans")  # The first has counted it.
            await rig.db.run(lambda tx: tx.execute(hand_over, tx.grid.store_named("C").id))
            rules.append(await rig.add_rule("set", "C", source_expression="A"))
            await rig.until("SELECT count(DISTINCT mover) = 2 FROM loans")
            await asyncio.sleep(1)
            go_on.set()
            for rule in rules:
                await rig.until_state(rule)
    assert max(seen) <= 8
