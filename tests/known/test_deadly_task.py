"""A copy that ends the process which takes it."""

import asyncio
import signal
import sys

import pytest

from kestrel.daemons import reaper
from tests.support.rig import running_rig
from tests.support.rule_steps import sql

pytestmark = pytest.mark.known
DYING = """
import asyncio, os, signal, sys
from kestrel.daemons import mover
from kestrel.model.node import NodeConfig
from kestrel.runner import process
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver

Driver.copy = lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL)

async def main():
    await process.attend(Context("mover", NodeConfig(sys.argv[1], ca_file=sys.argv[2])), mover.main)

asyncio.run(main())
"""


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="work-set-aside")
async def test_a_copy_does_not_end_one_mover_after_another(database_url, tmp_path):
    async with running_rig(database_url, tmp_path) as rig, rig.running(reaper):
        await rig.upload("f", "A")
        await rig.add_rule("f", "B")
        await rig.evaluate()
        for deaths in range(10):
            await sql(rig, "UPDATE workers SET seen_at = now() - interval '1 hour' WHERE role = 'mover'")
            child = await asyncio.create_subprocess_exec(sys.executable, "-c", DYING, database_url, rig.config.ca_file)
            try:
                assert await asyncio.wait_for(child.wait(), 45) == -signal.SIGKILL
            except TimeoutError:
                child.kill()
                await child.wait()
                assert deaths
                return
        pytest.fail("The same copy has ended ten movers.")
