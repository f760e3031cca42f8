import time
from datetime import UTC, datetime, timedelta
from unittest.mock import MagicMock

from kestrel.api.reads.sources import Chooser
from kestrel.catalogue.copies import lookups
from kestrel.daemons import expirer
from kestrel.net.clock import clock
from tests.support.rig import did


async def test_a_machine_whose_clock_is_behind_offers_no_store_that_is_in_downtime(start, monkeypatch):
    rig, right = await start(), time.time
    for store in "AB":
        await rig.upload("f", store)
    now = datetime.now(UTC)
    await rig.change("A", downtimes=[(now - timedelta(minutes=1), now + timedelta(hours=1))])
    found = await rig.db.read(lambda tx: lookups.by_name(tx, [[did("f")]]))

    async def offered():
        pages = Chooser(MagicMock(context=rig.context), None, None).pages(found[0])
        return {source.store.name async for page in pages for _, sources in page for source in sources}

    monkeypatch.setattr(clock, "_origin", None)
    monkeypatch.setattr(time, "time", lambda: right() - 600)
    assert await offered() == {"B"}  # Even before its first heartbeat.
    async with rig.running(expirer):
        await rig.until_true(lambda: clock.wall() >= now)
        assert await offered() == {"B"}
