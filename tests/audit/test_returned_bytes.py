from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.views import feed
from kestrel.daemons import reaper
from kestrel.model.errors import ServiceUnavailable
from tests.support.rig import eventually


async def test_bytes_that_return_to_a_deleted_path_wait_until_no_late_delete_can_land(rig, audit):
    await rig.set("upload.keep", "0s")
    for store in "AB":
        file = await rig.upload("f", store)
    await rig.add_rule("f", "A")
    await rig.evaluate()
    [path] = (file.path(replica) for replica in file.replicas if replica.store == rig.store("B").id)
    async with rig.running(reaper):
        await eventually(lambda: audit.sql("SELECT FROM events WHERE kind = 'replica.deleted'"))
    rig.sites["B"].plant(path, b"physics")

    async def trimmed_all_that_may_go():  # However short the history is kept.
        await rig.db.run(partial(feed.trim, age=timedelta()))
        return not await audit.sql("SELECT FROM events WHERE kind = 'rule.added'")

    await eventually(trimmed_all_that_may_go)
    with pytest.raises(ServiceUnavailable, match="may yet land"):
        await audit.register("g", "B", path, b"physics")
    await audit.sql("UPDATE event_batches SET at = at - interval '61 seconds'")
    assert await audit.register("g", "B", path, b"physics")
