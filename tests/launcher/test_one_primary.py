"""A restore or a dump keeps to one server of a replicated catalogue, and ends if that is deposed."""

import asyncio
import time
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg
import psutil
import pytest

from kestrel.catalogue.db import primary
from kestrel.catalogue.db.primary import Server, servers_in
from kestrel.catalogue.restoring import reprieves
from kestrel.launcher.database import tools
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import backup, comparison, restore
from kestrel.launcher.restoring.restoring_cells import Fellowship
from kestrel.model.errors import ServiceUnavailable
from tests.support.cluster import wait_until

GONE = Server("127.0.0.1", 1)
WATCH = primary.Lookout._watch


async def swap_in(plan, directory, folder):
    alone = Fellowship(plan.groups(directory), ())
    async with restore.staged_beside(plan, directory, folder, restore.Circumstances(), alone) as swap:
        return await swap()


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
    time.sleep(1)  # A restore names the replaced catalogue by the second in which it began.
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
        lambda: swap_in(plan, cluster.directory, tmp_path / "dump"),
        lambda: backup.back_up(plan.catalogue.url(cluster.directory), tmp_path / "another"),
    ):
        with pytest.raises(ServiceUnavailable, match="another primary"):
            await asyncio.wait_for(work(), 60)
        timelines[GONE] = "1"
    assert not list(tmp_path.glob("another*"))


async def test_no_part_of_a_restore_turns_to_a_deposed_primary(cluster, plan, tmp_path, monkeypatch):
    """Whoever looks for the primary once the dump is loaded hears only from the deposed one."""
    load = restore._load

    async def hear_only_the_deposed(lookout, server):
        lookout._note(server, "1" if server == GONE else None)

    async def loaded(*arguments):
        migrated = await load(*arguments)
        monkeypatch.setattr(primary.Lookout, "_watch", hear_only_the_deposed)
        return migrated

    await backup.back_up(cluster.database_url, tmp_path / "dump")
    monkeypatch.setattr(restore, "_load", loaded)
    retired, _ = await swap_in(plan, cluster.directory, tmp_path / "dump")
    assert retired


async def swapped(cluster, plan, tmp_path):
    await backup.back_up(cluster.database_url, tmp_path / "dump")
    retired, _ = await swap_in(plan, cluster.directory, tmp_path / "dump")
    return retired


async def test_a_replaced_catalogue_that_was_dropped_is_not_taken_for_an_outage(cluster, plan, tmp_path, monkeypatch):
    retired = await swapped(cluster, plan, tmp_path)
    monkeypatch.setattr(primary.Lookout, "_watch", WATCH)
    async with connected(plan.catalogue.admin_url(cluster.directory)) as admin:
        await admin.execute(f"DROP DATABASE {retired} WITH (FORCE)")
    compared = await comparison.compare(plan.catalogue.url(cluster.directory), cluster.directory)
    assert any(f"{retired} cannot be read" in note for note in compared.notes)


async def test_a_failover_ends_the_comparison_too(cluster, plan, timelines, tmp_path, monkeypatch):
    async def deposed_and_silent(*_):
        timelines[GONE] = "3"
        await asyncio.Event().wait()

    await swapped(cluster, plan, tmp_path)
    monkeypatch.setattr(reprieves, "repeat", deposed_and_silent)
    with pytest.raises(ServiceUnavailable, match=r"backup is in place.*another primary"):
        await asyncio.wait_for(
            comparison.compare_after_swap(plan.catalogue.url(cluster.directory), cluster.directory), 30
        )


async def test_a_swap_whose_answer_is_lost_is_not_called_refused(cluster, plan, tmp_path, monkeypatch):
    execute = asyncpg.Connection.execute
    committed = []

    async def lost_from_the_commit_on(connection, statement, *arguments, **options):
        answer = await execute(connection, statement, *arguments, **options)
        if statement == "COMMIT" or (committed and statement.startswith("DROP")):
            committed.append(statement)
            raise asyncpg.ConnectionDoesNotExistError("connection was closed")
        return answer

    monkeypatch.setattr(asyncpg.Connection, "execute", lost_from_the_commit_on)
    with pytest.raises(ServiceUnavailable, match="may be in place"):
        await swapped(cluster, plan, tmp_path)


async def test_a_program_that_is_given_up_takes_its_workers_along(tmp_path):
    running = asyncio.create_task(tools.run("sh", "-c", f"sleep 20 & echo $! > {tmp_path}/worker; wait"))
    while not (tmp_path / "worker").exists() or not (pid := (tmp_path / "worker").read_text()):
        await asyncio.sleep(0.01)
    worker = psutil.Process(int(pid))
    running.cancel()
    done, _ = await asyncio.wait([running], timeout=10)
    with suppress(psutil.NoSuchProcess):  # It closes its pipe a moment before it is dead.
        wait_until(lambda: worker.status() == psutil.STATUS_ZOMBIE, 5)
    assert done
