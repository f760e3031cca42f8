import asyncio

import pytest

from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.tape import TapeApi
from tests.support.rule_steps import add_as, new_account


@pytest.fixture
def stagings(monkeypatch):
    stage, requests = TapeApi.stage, []

    async def noted(tape, store, paths, *rest):
        requests.append(paths)
        return await stage(tape, store, paths, *rest)

    monkeypatch.setattr(TapeApi, "stage", noted)
    return requests


async def archive(rig, dataset, count, size=100):
    """Leaves the dataset on tape alone."""
    files = await rig.fill(dataset, "T", count, size)
    await rig.place(dataset, "T")
    return [file.path(file.replicas[0]) for file in files]


async def until_released(rig, paths):
    while set((await rig.context.tape.localities(rig.store("T"), paths)).values()) != {Locality.TAPE}:
        await asyncio.sleep(0.05)


async def test_a_dataset_larger_than_the_buffer_is_recalled_together_and_released(start, stagings):
    rig = await start(T={"tape": TapeSpec(buffer=1000, mount_delay=0.05)})
    async with rig.running(), asyncio.timeout(120):
        paths = await archive(rig, "set", 60)
        await rig.place("set", "B")
        await until_released(rig, paths)
    assert [sorted(request) for request in stagings] == [sorted(paths)]
    assert len(rig.events("B", outcome=None)) == 60


async def test_disk_comes_before_tape_unless_it_stays_down(start, stagings):
    rig = await start(T={"tape": TapeSpec()})
    await rig.fill("set", "A", 5)
    await rig.upload("empty", "A", b"", "set")
    async with rig.running():
        await rig.place("set", "A", "T")
        rule = await rig.add_rule("set", "B")
        await rig.until_state(rule)
        await rig.remove_rule(rule)
        await rig.until_true(lambda: not rig.files_at("B"))
        assert stagings == []
        await rig.set("transfer.recall_after", "1h")
        rig.fault("A", "down")
        await rig.until("SELECT true FROM stores WHERE name = 'A' AND sick_reading_since IS NOT NULL")
        rule = await rig.add_rule("set", "C")
        await rig.fill("later", "B", 1)
        await rig.place("later", "C")
        assert stagings == []
        await rig.set("transfer.recall_after", "2s")
        await rig.until_state(rule)
    assert stagings


async def test_a_small_recall_does_not_wait_for_a_large_one(start, stagings):
    rig = await start(T={"tape": TapeSpec(drive_rate=5000, mount_delay=0.05)})
    await rig.set("transfer.recalls", "200")
    async with rig.running():
        await archive(rig, "large", 800)
        await archive(rig, "small", 3)
        large = await rig.add_rule("large", "B")
        await rig.until_true(lambda: stagings)
        await rig.place("small", "B")
        assert (await rig.progress(large)).ok < 600


async def test_accounts_share_recalls_equally_however_many_rules_they_have(start, stagings):
    rig = await start(T={"tape": TapeSpec(drive_rate=20_000, mount_delay=0.01)})
    await rig.set("transfer.recalls", "40")
    accounts = {"many": 1, "few": await new_account(rig, "ben", {"*": None})}
    datasets = [*(("many", f"many{n}") for n in range(24)), *(("few", f"few{n}") for n in range(8))]
    async with rig.running():
        await asyncio.gather(*(archive(rig, name, 5) for _, name in datasets))
    rules = [await add_as(rig, accounts[whose], name, "B") for whose, name in datasets]
    await rig.evaluate()
    async with rig.running():
        for rule in rules:
            await rig.until_state(rule)
    assert len(stagings) == len(datasets)
    assert sum("few" in request[0] for request in stagings[:16]) >= 7  # By rule it would be 4, and by age none.


async def test_the_holds_of_a_dead_mover_are_released_by_the_next(start):
    rig = await start(T={"tape": TapeSpec(buffer=50_000, mount_delay=0.05)}, B={"rate": 40_000})
    async with rig.running():
        paths = await archive(rig, "set", 15, size=10_000)
        rule = await rig.add_rule("set", "B")
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'copying'")
    async with rig.running(), asyncio.timeout(120):
        await rig.until_state(rule)
        await until_released(rig, paths)
