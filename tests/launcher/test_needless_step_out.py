"""A restore ends every session at the primary, and every process then starts again. Neither is a fault of that node."""

import asyncio
from contextlib import closing

import pytest

from kestrel.catalogue.db.primary import Lookout
from kestrel.launcher.restoring.swap import swapping
from tests.support.nodes import STEADY_ROLES, Nodes

pytestmark = pytest.mark.slow
CLUSTER = {"ha": True, "grid": "[stores.ONE]", "settings": STEADY_ROLES}


@pytest.fixture
def roles(cluster):
    primary, standby, _ = Nodes(cluster).settle()
    before = len(cluster.log(f"{primary}-watchdog"))
    yield primary, standby
    assert "reach its standby, but not it" not in cluster.log(f"{primary}-watchdog")[before:]


async def test_processes_that_start_one_after_another_may_each_reach_the_standby_first(cluster, roles):
    url = Nodes(cluster).admin_url(roles[1])

    async def start(number):
        await asyncio.sleep(number / 2)
        with closing(Lookout(url, lambda: None, f"verifier@machine-{number}")):
            await asyncio.sleep(1)

    await asyncio.gather(*map(start, range(12)))


async def test_a_swap_may_keep_every_process_out_for_longer_than_a_failover_takes(cluster, roles):
    async def dawdle(admin):
        await admin.execute("SELECT pg_sleep(6)")
        raise InterruptedError

    with pytest.raises(InterruptedError):
        async with swapping(Nodes(cluster).admin_url(roles[0]), cluster.database_url, "kestrel", "aside", {}, dawdle):
            pass
