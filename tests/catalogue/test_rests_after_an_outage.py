"""Work that was set aside only because another cell was away."""

from datetime import timedelta

from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import Share
from kestrel.model.errors import ServiceUnavailable
from tests.support.cells import running_cells


async def test_it_waits_for_that_cell_and_no_longer(postgres_server, tmp_path):
    tried = []

    async def work(db, share):
        tried.append(share.item)
        if db.cell(1).silent:
            raise ServiceUnavailable("Cell 1 is not answering.", cell=1)

    step = steps.Step(name="expiring", kind="rule", work=work)
    async with running_cells(postgres_server, tmp_path, 2) as (rig, _):
        rig.db.cell(1).pool.note_silence(True)
        for _ in range(10):
            await steps.attempt(rig.db, step, Share(step.name, step.kind, (1,)))
        await rig.advance(timedelta(seconds=5))
        await steps.retry(rig.db, step)
        assert len(tried) == 10
        rig.db.cell(1).pool.note_silence(False)
        await steps.retry(rig.db, step)
        assert len(tried) == 11
