"""A restore or a dump keeps to one server of a replicated catalogue, and ends if that is deposed."""

import asyncio
from urllib.parse import urlsplit

import pytest

from kestrel.catalogue.db import primary
from kestrel.catalogue.db.primary import Server, servers_in
from kestrel.launcher import backup, restore
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.plan import Plan

GONE = Server("127.0.0.1", 1)


@pytest.fixture
def timelines(monkeypatch):
    """Of the servers that call themselves primary."""
    said = {}

    async def watch(lookout, server):
        while True:
            lookout._note(server, said.get(server))
            await asyncio.sleep(0.01)

    monkeypatch.setattr(primary.Lookout, "_watch", watch)
    return said


def beside_another(url):
    return urlsplit(url)._replace(netloc=f"{urlsplit(url).netloc},{GONE.host}:{GONE.port}").geturl()


@pytest.fixture
def plan(cluster, timelines, monkeypatch):
    plan = Plan.load(cluster.directory)
    timelines.update({GONE: "1", servers_in(cluster.database_url)[0]: "2"})
    for name in ("url", "admin_url"):
        url = beside_another(getattr(plan.catalogue, name)(cluster.directory))
        monkeypatch.setattr(type(plan.catalogue), name, lambda *_, url=url: url)
    return plan


async def test_a_failover_ends_a_dump_or_a_restore_that_waits_for_its_server(
    cluster, plan, timelines, tmp_path, monkeypatch
):
    async def deposed_and_silent(*_):
        timelines[GONE] = "3"
        await asyncio.Event().wait()

    await backup.back_up(cluster.database_url, tmp_path / "dump")
    monkeypatch.setattr(backup, "_run", deposed_and_silent)
    for work in (
        lambda: restore.swap_in(plan, cluster.directory, tmp_path / "dump", restore.Circumstances()),
        lambda: backup.back_up(plan.catalogue.url(cluster.directory), tmp_path / "another"),
    ):
        with pytest.raises(LaunchError, match="another primary"):
            await asyncio.wait_for(work(), 60)
        timelines[GONE] = "1"
    assert not list(tmp_path.glob("another*"))


async def test_no_part_of_a_restore_turns_to_a_deposed_primary(cluster, plan, tmp_path, monkeypatch):
    """Whoever looks for the primary once the dump is loaded hears only from the deposed one."""
    load = restore._load

    async def hear_only_the_deposed(lookout, server):
        lookout._note(server, "1" if server == GONE else None)

    async def loaded(*arguments):
        await load(*arguments)
        monkeypatch.setattr(primary.Lookout, "_watch", hear_only_the_deposed)

    await backup.back_up(cluster.database_url, tmp_path / "dump")
    monkeypatch.setattr(restore, "_load", loaded)
    retired, _ = await restore.swap_in(plan, cluster.directory, tmp_path / "dump", restore.Circumstances())
    assert retired
