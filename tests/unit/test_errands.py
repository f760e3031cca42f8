"""How the files of one task go through a step together."""

import asyncio
from datetime import UTC, datetime
from unittest.mock import Mock

from kestrel.model.tasks import Job, Later, Task
from kestrel.runner.errands import Errand

IDS = list(range(1, 101))


async def test_files_that_hang_or_fail_hold_up_none_of_the_others():
    ended, passed, released = [], [], asyncio.Event()
    errand = Errand(Mock(), Task(1, Job.REAP, 1, 1, None, None, IDS, 0, datetime.now(UTC), 0), ended.append)

    async def step(id_):
        if id_ <= 60:
            await released.wait()
        if id_ == 70:
            raise Later("Not now.")
        return None if id_ == 80 else -id_

    async def then(results):
        passed.append(results)
        released.set()

    await errand.each({id_: id_ for id_ in IDS}, step, then)
    assert passed == [{id_: -id_ for id_ in IDS[60:] if id_ not in (70, 80)}, {id_: -id_ for id_ in IDS[:60]}]
    assert list(errand.left) == [70]
    errand.end(IDS)
    assert ended == [1, 1, 98]
