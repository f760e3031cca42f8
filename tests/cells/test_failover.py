"""A crossing of three replicated cells, whose process and one of whose primaries die together."""

import asyncio
from contextlib import ExitStack, closing

import pytest

from kestrel.catalogue.db.database import Database
from kestrel.launcher.database.catalogues import Replicated
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.planning import local
from kestrel.launcher.planning.credentials import issue_certificates
from kestrel.launcher.processes.ports import free_ports
from tests.support.cells import join
from tests.support.cluster import Cluster
from tests.support.crossings import DECIDED, frozen_crossing, settle, written

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def three(tmp_path_factory):
    cluster = Cluster(folder := tmp_path_factory.mktemp("cluster"), ha=True)
    (grid := folder / "grid.toml").write_text("[stores.A]")
    plan, _ = local.revise(None, local.Request(grid, ha=True))
    for _ in range(2):
        group = [Address(name, "127.0.0.1", *free_ports(4)) for name in NODE_NAMES]
        plan.cells.append(
            Replicated(group=group, hosted=list(NODE_NAMES), password=plan.catalogue.password, admin_password="b")
        )
    plan.save(cluster.directory)
    issue_certificates(cluster.directory, renew=False)
    with cluster:
        groups = plan.groups(cluster.directory)

        async def make_one_catalogue():
            with ExitStack() as stack:
                urls = [group.url for group in groups]
                await join([stack.enter_context(closing(Database(url))) for url in urls], urls)

        asyncio.run(make_one_catalogue())
        yield cluster, groups


@pytest.mark.parametrize("lost", [1, 2], ids=["the leader's", "another's"])
@pytest.mark.parametrize("step", ["all prepared", "leader committed"])
async def test_it_is_whole_or_void_after_the_failover(three, step, lost):
    cluster, groups = three
    with ExitStack() as stack:
        dbs = [stack.enter_context(closing(Database(group.url))) for group in groups]
        for db, group in zip(dbs, groups, strict=True):
            await asyncio.wait_for(wait_until_redundant(group.nodes[NODE_NAMES[0]], NODE_NAMES), 120)
            await db.refresh_grid()
        before = await written(dbs)
        [primary] = [row["name"] for row in cluster.processes("catalogue") if row["primary"] and row["cell"] == lost]
        async with frozen_crossing(groups[1].url, step):
            stack.enter_context(cluster.held(*cluster.node(primary)))
        await dbs[lost].await_fence()
        await settle(dbs)
        assert await written(dbs) == [count + (step in DECIDED) for count in before]
