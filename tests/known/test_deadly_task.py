"""A task at a store that ends the process which takes it."""

import asyncio
import signal
import sys

import pytest

from tests.support.rig import running_rig
from tests.support.rule_steps import sql

pytestmark = pytest.mark.known
DYING = """
import asyncio, os, signal, sys
from kestrel.daemons import reaper
from kestrel.model.node import NodeConfig
from kestrel.runner import process
from kestrel.runner.context import Context

async def reap(self, task, id_):
    os.kill(os.getpid(), signal.SIGKILL)

reaper.Reaper.reap = reap

async def main():
    await process.attend(Context("reaper", NodeConfig(sys.argv[1], ca_file=sys.argv[2])), reaper.main)

asyncio.run(main())
"""


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="work-set-aside")
async def test_a_task_does_not_end_one_reaper_after_another(database_url, tmp_path):
    async with running_rig(database_url, tmp_path) as rig:
        for store in "AB":
            await rig.upload("f", store)
        spare, _ = [await rig.add_rule("f", store, purge=True) for store in "AB"]
        await rig.evaluate()
        await rig.remove_rule(spare)
        await rig.evaluate()
        for deaths in range(5):
            await sql(rig, "UPDATE workers SET seen_at = now() - interval '1 hour'")
            child = await asyncio.create_subprocess_exec(sys.executable, "-c", DYING, database_url, rig.config.ca_file)
            try:
                assert await asyncio.wait_for(child.wait(), 45) == -signal.SIGKILL
            except TimeoutError:
                child.kill()
                await child.wait()
                assert deaths
                return
        pytest.fail("The same task has ended five reapers.")
