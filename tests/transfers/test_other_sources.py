"""A copy that keeps failing comes to each of its sources in turn."""

import asyncio
from urllib.parse import urlsplit

import pytest

from kestrel.daemons import evaluator, mover
from kestrel.daemons.mover import outcomes
from kestrel.standin import peers
from kestrel.standin.spec import TapeSpec
from kestrel.storage.webdav.tape import TapeApi
from tests.support.standins import speaking
from tests.transfers.test_one_machines_view import Wire, behind
from tests.transfers.test_recalls import archive, stagings  # noqa: F401

FAILING = "SELECT count(*) FROM tasks WHERE job = 'copy' AND attempts >= 3"


@pytest.fixture(autouse=True)
def short_backoff(monkeypatch):
    monkeypatch.setattr("kestrel.runner.worker.LONGEST_BACKOFF", 0.3)


async def test_a_recall_that_one_tape_store_fails_is_asked_of_the_other(start):
    rig = await start(T={"tape": TapeSpec()}, U={"tape": TapeSpec()})
    async with rig.running():
        await archive(rig, "set", 3)
        await rig.place("set", "U")
        rig.fault("T", "tape-api-down")
        await rig.place("set", "B")
    assert len(rig.files_at("B")) == 3


@pytest.mark.parametrize("on_tape", ["before", "meanwhile"])
async def test_tape_stands_in_for_a_disk_that_fails_too_few_files_to_be_sick(start, on_tape):
    rig = await start(P=speaking("dcache"), T={"tape": TapeSpec()})
    await rig.fill("set", "P", 2)

    async def put_on_tape():
        for name in ("set-0", "set-1"):
            await rig.upload(name, "T", name.encode().ljust(100))
        await rig.place("set", "P", "T")

    async with rig.running():
        if on_tape == "before":
            await put_on_tape()
        rig.fault("P", "dead-disks")
        rule = await rig.add_rule("set", "B")
        if on_tape == "meanwhile":
            await rig.until(FAILING)
            await put_on_tape()
        await rig.until_state(rule)
    assert not rig.store("P").sick


async def test_a_recall_outlasts_the_breaker_of_the_disk_for_which_it_stands_in(start, stagings, monkeypatch):  # noqa: F811
    rig = await start(P=speaking("dcache"), T={"tape": TapeSpec()})
    await rig.fill("set", "P", 15)
    poll = TapeApi.poll

    async def none_yet(*_):
        return {}

    async with rig.running():
        await rig.place("set", "P", "T")
        monkeypatch.setattr(TapeApi, "poll", none_yet)
        rig.fault("P", "dead-disks")
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: stagings)
        monkeypatch.setattr(outcomes, "UNTRIED_FOR", 0.5)
        await rig.until("SELECT count(*) FROM events WHERE kind = 'store.recovered'")
        await asyncio.sleep(2)
        monkeypatch.setattr(TapeApi, "poll", poll)
        await rig.until_state(rule)
    assert len(stagings) == 1


async def test_a_mover_that_is_cut_from_a_tape_store_gives_up_the_stores_that_need_it(start):
    rig, wire = await start(T={"tape": TapeSpec()}), Wire(silent=False)
    async with behind(wire, rig, mover) as cut_off, rig.running():
        await archive(rig, "set", 3)
        wire.cut = (rig.store("T").url.removesuffix("data/"),)
        await rig.db.run(lambda tx: tx.execute("UPDATE leases SET mover = $1 WHERE store > 0", cut_off))
        for rule in [await rig.add_rule("set", store, source_expression="T") for store in "ABC"]:
            await rig.until_state(rule)
    assert not rig.store("T").sick


async def test_a_rule_that_was_hindered_while_no_mover_ran_is_listed_as_stuck(start):
    rig = await start()
    await rig.fill("set", "A", 2)
    await rig.add_rule("set", "B")
    await rig.evaluate()
    await rig.change("B", can_write=False)
    assert await rig.value("SELECT announced::text FROM rules") != "STUCK"
    async with rig.running(evaluator, mover):
        await rig.until("SELECT announced = 'STUCK' AND stuck_since IS NOT NULL FROM rules")
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.stuck'") == 1


async def test_a_lone_file_goes_round_when_the_links_from_all_its_sources_fail(start, monkeypatch):
    monkeypatch.setattr(
        "kestrel.decisions.traffic.breakers.FORGIVEN_AFTER", 0.5
    )  # Its rests soon outlast a link's memory.
    rig = await start(D={}, E={}, F={})
    await rig.link(*((source, "E", {"cost": cost}) for cost, source in enumerate("ABCD", 1)))
    await rig.fill("set", "A", 1)
    async with rig.running():
        await rig.until_state(await rig.add_rule("set", "A|B|C|D", copies=4))
        ports = (urlsplit(rig.store(source).url).port for source in "ABCD")
        peers.set_ways(rig.sites["E"].state, dict.fromkeys(ports, peers.CUT))
        await rig.place("set", "E")
    assert rig.events("F")
