"""What deleting imported and dark files costs in requests, which must not grow with each file's markers."""

import asyncio
from collections import Counter

from kestrel.catalogue.audit import dark
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper
from kestrel.daemons.auditor.cleaning import Cleaner
from kestrel.model.audit import DarkState
from kestrel.verification import last_look, overlaps
from tests.audit.test_lone_witness import calls  # noqa: F401
from tests.support.rig import did
from tests.support.trust import Doubts


async def imported(rig, audit, count):
    """At the same path at A and B, and spare at A."""
    for name in "ABC":
        await Doubts(rig).change(name, attributes={"site": name})
    names = [f"f{number}" for number in range(count)]
    for name in names:
        for store in "AB":
            rig.sites[store].plant(f"t/ab/{name}", name.encode())
            await audit.register(name, store, f"t/ab/{name}", name.encode())
        await rig.add_rule(name, "B")
    await rig.evaluate()
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did(name), "A", rig.author) for name in names]))
    return [await rig.file(name) for name in names]


async def test_an_imported_copy_costs_one_request_more_than_our_own(rig, audit, calls):  # noqa: F811
    files, one = await imported(rig, audit, 30), reaper.Reaper(rig.context)
    calls.clear()
    await asyncio.gather(*(one.reap(Doubts(rig).task("reap", "A", file), file.id) for file in files))
    sent = Counter(calls)
    assert audit.paths("A") == [] and len(audit.paths("B")) == 30
    assert sent.pop("PROPFIND") < 30 and sent == {"HEAD": 30, "GET": 30, "DELETE": 30}


async def test_a_file_that_may_take_long_to_sum_is_judged_before_its_token_runs(rig, audit, calls, monkeypatch):  # noqa: F811
    [file] = await imported(rig, audit, 1)
    monkeypatch.setattr(last_look, "QUICKLY_SUMMED", 1)
    calls.clear()
    await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert [method for method in calls if method != "PROPFIND"] == ["HEAD", "GET", "DELETE"]


async def test_nobody_is_answered_by_a_look_that_began_before_they_asked(rig, monkeypatch):
    begun, go_on, answers = asyncio.Event(), asyncio.Event(), [False, True]

    async def look(*_):
        begun.set()
        await go_on.wait()
        return answers.pop(0)

    def ask(path):
        return asyncio.create_task(overlaps.one_copy(rig.context.driver, *((rig.store(one), path) for one in "AB")))

    monkeypatch.setattr(overlaps, "_look", look)
    early = [ask("old/f"), ask("old/g")]
    await begun.wait()
    late = [ask("old/h"), ask("old/i")]
    await asyncio.sleep(0)
    early.pop().cancel()
    go_on.set()
    assert await asyncio.gather(*early, *late) == [False, True, True]


async def test_pages_of_dark_files_overlap_and_each_file_is_summed_once(rig, audit, calls, monkeypatch):  # noqa: F811
    await imported(rig, audit, 1)
    for number in range(8):
        rig.sites["A"].plant(f"dark/{number}/f", b"d%d" % number)  # Of an imported file's size.
    running, most, deal_with = [], [], Cleaner._deal_with

    async def counted(cleaner, page):
        running.append(page)
        if page[0].state is DarkState.CONDEMNED:
            while len(running) < 2 and not most:
                await asyncio.sleep(0.01)
            most.append(len(running))
        await deal_with(cleaner, page)
        running.remove(page)

    monkeypatch.setattr(dark, "PAGE", 2)
    monkeypatch.setattr(Cleaner, "_deal_with", counted)
    await audit.judge("A", hours_ago=4)
    await audit.judge("A", hours_ago=2)
    calls.clear()
    await asyncio.wait_for(audit.clean("A"), 60)
    assert audit.paths("A") == ["t/ab/f0"] and max(most) > 1 and calls.count("HEAD") == 8


async def test_a_further_dump_queues_no_second_probe(rig, audit):
    for name in "fg":
        await rig.upload(name, "A")
    await audit.age_replicas()
    rig.on_disk("f")["A"].unlink()
    for hours_ago in 2, 1:
        assert (await audit.judge("A", hours_ago=hours_ago)).missing == 1
    assert len(await audit.sql("SELECT unnest(files) FROM tasks WHERE job = 'check'")) == 1
