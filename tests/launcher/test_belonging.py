"""A machine founds no second catalogue, serves no other than its own, and ends no process but its own."""

import asyncio
import os
import subprocess
from urllib.parse import urlsplit

import msgspec
import psycopg
import pytest

from kestrel.catalogue.db.migrate import migrate
from kestrel.launcher import machine
from kestrel.launcher.database import founding
from kestrel.launcher.database.catalogues import External
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.credentials import issue_certificates
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Entry, Roster, Running
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.node import NodeConfig
from kestrel.runner.context import Context
from tests.support.backups import as_admin
from tests.support.cluster import wait_until
from tests.support.database import fresh_database, running_server


def refusal(cluster, *options, **running):
    result = cluster.cli("up", "--detach", f"--until-exit-of={os.getpid()}", *options, check=False, **running)
    assert result.returncode == 1
    return result.stderr


def test_a_single_server_starts_only_on_its_own_folder_until_that_is_given_up(start_cluster, tmp_path):
    cluster = start_cluster(grid="[stores.ONE]")
    cluster.sql("CREATE TABLE written ()")
    cluster.stop()
    data = cluster.directory.postgres_data("catalogue")
    data.rename(own := tmp_path / "own")
    assert "Is its disk mounted?" in refusal(cluster) and not data.exists()
    with running_server(tmp_path) as other:
        pass
    other.data.rename(data)
    assert "is another" in refusal(cluster)
    data.rename(other.data)

    own.rename(data)
    (data / "postmaster.pid").write_text("")  # As a power loss may leave it.
    cluster.start()
    assert cluster.sql("SELECT FROM written") == []

    with cluster.held("catalogue"):
        data.rename(own)
    cluster.wait_until(lambda: "Is its disk mounted?" in cluster.log("supervisor"))
    cluster.directory.catalogue_id.unlink()
    cluster.wait_until(lambda: cluster.processes("catalogue"))
    cluster.stop()
    cluster.start()
    assert cluster.sql("SELECT to_regclass('written') AS found") == [{"found": None}]


def test_a_database_that_was_dropped_is_not_founded_anew_unasked(start_cluster, tmp_path):
    cluster = start_cluster(grid="[stores.ONE]")
    cluster.cli("account", "add", "kept")
    cluster.cli("backup", tmp_path / "backup")
    as_admin(cluster, "DROP DATABASE kestrel WITH (FORCE)")
    cluster.stop()
    assert "missing or empty" in refusal(cluster)
    cluster.directory.catalogue_id.unlink()
    cluster.start()
    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert cluster.sql("SELECT name FROM accounts WHERE name = 'kept'")


def test_a_new_machine_folder_founds_nothing_over_a_dropped_database(start_cluster):
    cluster = start_cluster(grid="[stores.ONE]")
    as_admin(cluster, "DROP DATABASE kestrel WITH (FORCE)")
    cluster.stop()
    for file in (*cluster.dir.glob("catalogue.*"), cluster.directory.roster):
        file.unlink()
    assert all("missing or empty" in refusal(cluster) for _ in range(2))
    cluster.directory.catalogue_id.unlink()
    cluster.start()


async def test_a_database_that_is_being_swapped_is_not_taken_for_missing(database_url, postgres_server):
    waiting = "SELECT FROM pg_locks WHERE NOT granted AND classid = 'pg_database'::regclass AND objid = %s"
    with fresh_database(postgres_server) as staged_url, psycopg.connect(postgres_server.url()) as admin:
        with psycopg.connect(staged_url) as db:
            db.execute("CREATE TABLE signing_keys AS SELECT 1")
        live, staged = (urlsplit(url).path[1:] for url in (database_url, staged_url))
        [(old,)] = admin.execute("SELECT oid FROM pg_database WHERE datname = %s", [live])
        for name, new_name in ((live, f"{live}_until"), (staged, live), (f"{live}_until", staged)):
            admin.execute(f'ALTER DATABASE "{name}" RENAME TO "{new_name}"')
        asking = asyncio.create_task(founding.is_founded(database_url, None))
        await asyncio.to_thread(wait_until, lambda: admin.execute(waiting, [old]).rowcount)
        admin.commit()
        assert await asking


def test_an_empty_database_at_another_url_is_not_founded(start_cluster, database_url, postgres_server):
    cluster = start_cluster(grid="[stores.ONE]", database_url=database_url)
    cluster.stop()
    with fresh_database(postgres_server) as wrong, psycopg.connect(wrong) as db:
        password = urlsplit(wrong).password
        option, env = f"--database-url={wrong.replace(f':{password}@', '@')}", {"PGPASSWORD": password}
        assert "missing or empty" in refusal(cluster, option, env=cluster.environment | env)
        assert db.execute("SELECT to_regclass('migrations')").fetchall() == [(None,)]
    cluster.start()
    assert cluster.database_url == database_url


async def test_a_process_uses_no_other_catalogue_than_its_machines(database_url, tmp_path):
    directory = Directory(tmp_path)
    plan = Plan(api_urls=["https://127.0.0.1"], api_port=0, catalogue=External(address=database_url), roles=["api"])
    await migrate(database_url)

    async def connect(system):
        directory.catalogue_id.write_text(system)
        context = Context("api", NodeConfig.from_environment(plan.environment(directory)))
        try:
            await (await context.db.pool.connect()).close()
        finally:
            await context.close()

    plan.save(directory)
    issue_certificates(directory, renew=False)
    await connect(await founding.system_of(database_url))
    with pytest.raises(ServiceUnavailable, match="is not this machine's own"):
        await connect("1")


@pytest.mark.parametrize("which", ["own", "another boot's", "an earlier release's", "an earlier release's and boot's"])
def test_what_was_left_is_ended_only_if_it_is_of_this_boot(tmp_path, which):
    directory, plan = Directory(tmp_path), Plan(api_urls=[], api_port=0, catalogue=None, roles=[])
    with subprocess.Popen(["sleep", "60"]) as process:
        running = Running.of(process.pid)
        if which != "own":
            running = msgspec.structs.replace(running, boot="" if "release" in which else "another")
        Roster(running, entries={"api-1": Entry("api", "api-1", 15, 5, running)}).save(directory)
        if which == "an earlier release's and boot's":
            os.utime(directory.roster, (0, 0))
        ours = "boot" not in which
        assert bool(Roster.load(directory).find_supervisor()) == ours
        assert machine.clear_leftovers(directory, plan) == ours
        assert (process.poll() is not None) == ours
        process.kill()
