"""What one account's reports of suspect replicas may cost the others."""

import asyncio
import os
from datetime import UTC, datetime, timedelta
from functools import partial

from kestrel.catalogue.lifecycle import reports
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.daemons import verifier
from kestrel.decisions.stores.reporting import URGENT_AT_ONCE, URGENT_EVERY, Allowance
from kestrel.model.tasks import Job, Urgency
from kestrel.standin.log import read_log
from tests.support.rig import did, eventually

NOW = datetime(2027, 1, 1, tzinfo=UTC)


async def report(rig, names, author):
    await rig.db.run(partial(reports.suspect, reports=[reports.Report(did(name), "A", author) for name in names]))


async def stranger(rig):
    await rig.db.run(lambda tx: accounts.save(tx, {"bob": {}}))
    return Author((await rig.db.read(lambda tx: accounts.named(tx, "bob"))).id)


async def test_a_flood_of_false_reports_does_not_hold_up_anothers_real_loss(rig, monkeypatch):
    """Every reading of a large file lasts until the loss has been found."""
    await rig.set("verify.read_directly", "1B")
    names = [f"good{number}" for number in range(250)]
    await asyncio.gather(*(rig.upload(name, "A") for name in [*names, "gone"]))
    reading = asyncio.Event()

    async def endless(*_):
        reading.set()
        await asyncio.Event().wait()

    async def found():
        return (await rig.file("gone")).lost

    monkeypatch.setattr(verifier.Verifier, "_fault_in_bytes", endless)
    await report(rig, names, await stranger(rig))
    async with rig.running(verifier):
        await reading.wait()
        rig.on_disk("gone")["A"].unlink()
        await report(rig, ["gone"], rig.author)
        await eventually(found, timeout=30)


async def test_one_accounts_reports_copy_no_more_than_its_allowance(rig, audit, monkeypatch):
    monkeypatch.setattr(verifier, "MOST_UNDELETED", 100)  # No reaper runs.
    await rig.set("verify.read_directly", "1kB")
    await rig.set("verify.reported_bytes_per_day", "5kB")
    file = await rig.upload("f", "A", os.urandom(2000))
    bob = await stranger(rig)

    def copies():
        return sum(event.op == "copy" for event in read_log(rig.sites["A"].state))

    async with rig.running(verifier):
        for _ in range(6):
            await report(rig, ["f"], bob)
            await audit.until_probed()
        assert copies() == 3
        await report(rig, ["f"], rig.author)
        await audit.until_probed()
        assert copies() == 4
        (rig.sites["A"].root / file.path(file.available[0])).unlink()
        await report(rig, ["f"], bob)
        await audit.until_probed()
    assert (await audit.overview("A")).losses


def test_allowances_fill_again_and_no_file_is_too_large_for_them():
    allowance = Allowance(NOW, NOW)
    urgencies = [allowance.spend(NOW, 0, 100).urgency for _ in range(URGENT_AT_ONCE + 1)]
    assert urgencies == [Urgency.REPAIR] * URGENT_AT_ONCE + [Urgency.BULK]
    assert allowance.spend(NOW + URGENT_EVERY, 10**12, 100) == (Job.PROBE, Urgency.REPAIR)
    assert allowance.spend(NOW + timedelta(hours=1), 1, 100).job is Job.CHECK
    assert allowance.spend(NOW + timedelta(hours=1), 0, 100).job is Job.PROBE
    assert allowance.spend(NOW + timedelta(days=2), 1, 100).job is Job.PROBE
    assert Allowance(NOW, NOW).spend(NOW, 1, 0).job is Job.CHECK
