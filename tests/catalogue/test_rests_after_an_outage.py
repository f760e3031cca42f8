"""Work that was set aside only because another cell was away."""

import pytest

from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import Share
from kestrel.model.errors import ServiceUnavailable


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rests-outlast-a-cells-outage")
async def test_it_is_tried_soon_after_that_cell_returns(rig):
    async def work(db, share):
        raise ServiceUnavailable("Cell 1 is not answering.", cell=1)

    step = steps.Step(name="expiring", kind="rule", work=work)
    for _ in range(10):
        await steps.attempt(rig.db, step, Share(step.name, step.kind, (1,)))
    [rest] = await rig.db.run(lambda tx: tx.row("SELECT not_before - catalogue_now() FROM set_aside"))
    assert rest.total_seconds() <= 60
