"""The reaper ends a task unworked only if none of its files has a spare copy."""

from kestrel.catalogue.erasure import orders
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper
from tests.support.rig import did
from tests.support.trust import Doubts


async def test_a_file_keeps_its_task_while_another_task_tries_it_again(start, monkeypatch):
    rig, kept_for_undo = await start(), orders.kept_for_undo
    doubts, one = Doubts(rig), reaper.Reaper(rig.context)
    await rig.upload("f", "C", b"physics")
    file = await doubts.leave_spare("f", "A", keep="B")
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "C", rig.author)]))

    async def with_a_try_meanwhile(*arguments):
        monkeypatch.setattr(orders, "kept_for_undo", kept_for_undo)
        await one.reap(doubts.task("reap", "C", file), file.id)
        return await kept_for_undo(*arguments)

    monkeypatch.setattr(orders, "kept_for_undo", with_a_try_meanwhile)
    monkeypatch.setattr(reaper, "Reaper", lambda _: one)
    async with rig.running(reaper):
        await rig.until_on_disk("f", "B")
    assert orders.kept_for_undo is kept_for_undo
