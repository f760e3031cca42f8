"""A node whose pages lack writes, although its position is right, is found and never leads a catalogue that serves."""

import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import psycopg
import pytest

from kestrel.launcher.database.postgres import OWNER
from kestrel.launcher.ha import holes
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Roster
from tests.support.backups import as_admin
from tests.support.cluster import wait_until
from tests.support.database import running_server
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.probe import Probe
from tests.support.released import RELEASE_0_4, ReleasedCluster

BY_INDEX = "SELECT id FROM holed WHERE id = 2"


def ask(cluster, name, statement):
    url, options = Nodes(cluster).admin_url(name), "-c enable_seqscan=off"
    with psycopg.connect(url, dbname=OWNER, options=options, autocommit=True) as connection:
        return connection.execute(statement).fetchall()


def earlier_files(cluster):
    """Of a table, its index and its sequence, from before its second row. No row has been read, and so hinted."""
    primary, *standbys = Nodes(cluster).settle()
    cluster.sql("CREATE TABLE holed (id serial PRIMARY KEY); INSERT INTO holed DEFAULT VALUES")
    as_admin(cluster, "CHECKPOINT")
    files = {}
    for name in "holed", "holed_pkey", "holed_id_seq":
        [(path,)] = ask(cluster, primary, f"SELECT pg_relation_filepath('{name}')")
        files[name] = path, (cluster.directory.postgres_data(primary) / path).read_bytes()
    cluster.sql("INSERT INTO holed DEFAULT VALUES; SELECT setval('holed_id_seq', 500)")
    as_admin(cluster, "CHECKPOINT")
    [(end,)] = ask(cluster, primary, "SELECT pg_current_wal_flush_lsn()")
    for name in standbys:
        wait_until(lambda name=name: ask(cluster, name, f"SELECT WHERE pg_last_wal_replay_lsn() >= '{end}'"))
        with psycopg.connect(Nodes(cluster).admin_url(name), autocommit=True) as admin:
            admin.execute("CHECKPOINT")  # Or its next start would replay the second row.
    return files


def stop_with_one_that_may_lead(cluster):
    primary, standby, third = (nodes := Nodes(cluster)).settle()
    cluster.cli("stop", third, standby)
    wait_until(lambda: not nodes.view().synchronous)
    cluster.stop()
    return primary, standby, third


def put_back(cluster, name, *files):
    for path, content in files:
        (cluster.directory.postgres_data(name) / path).write_bytes(content)


@contextmanager
def of_0_4(folder):
    settings = STEADY_ROLES | {"backup.to": folder / "backup"}
    with ReleasedCluster(folder / "cluster", settings, grid="[stores.A]", commit=RELEASE_0_4, ha=True) as cluster:
        yield cluster


@pytest.mark.slow
def test_an_upgrade_stays_closed_if_the_node_that_leads_has_a_hole_and_goes_on_from_a_sound_one(tmp_path):
    with of_0_4(tmp_path) as cluster, ExitStack() as stack:
        files = earlier_files(cluster)
        holed, sound, third = stop_with_one_that_may_lead(cluster)
        put_back(cluster, holed, *files.values())
        put_back(cluster, sound, files["holed_pkey"])
        cluster.install()
        output = stack.enter_context((said := tmp_path / "said").open("w"))
        argv = [sys.executable, "-m", "kestrel", "up", f"--until-exit-of={os.getpid()}"]
        stack.enter_context(up := subprocess.Popen(argv, env=cluster.environment, stdout=output, stderr=output))
        stack.callback(up.terminate)
        wait_until(lambda: "its nodes differ" in said.read_text(), 180)
        assert f"{holed} has 1 rows" in said.read_text() and not cluster.processes("api")
        assert "upgrade is comparing" in cluster.cli("check", "--nodes", check=False).stderr
        [group] = Plan.load(cluster.directory).groups(cluster.directory)
        with pytest.raises(TimeoutError):  # As an API's machine does, whose processes would end on the old schema.
            asyncio.run(asyncio.wait_for(group.join(), 2))

        with Nodes(cluster).down(holed, third):
            cluster.cli("take-over", "--yes", "--trust-survivor", "--node", sound)
        wait_until(lambda: Roster.load(cluster.directory).ready, 180)
        asyncio.run(asyncio.wait_for(group.join(), 60))
        Nodes(cluster).settle(240)
        assert [ask(cluster, name, BY_INDEX) for name in NODE_NAMES] == [[(2,)]] * 3
        assert list(cluster.dir.glob(f"{holed}/postgres.until-*"))


@pytest.mark.slow
def test_nodes_that_agree_get_new_indexes_once_and_can_be_compared_while_they_serve(tmp_path):
    with of_0_4(tmp_path) as cluster:
        files = earlier_files(cluster)
        _, *standbys = stop_with_one_that_may_lead(cluster)
        for name in NODE_NAMES:
            put_back(cluster, name, files["holed_pkey"])
        for name in standbys:  # One of them leads in the end.
            put_back(cluster, name, files["holed_id_seq"])
        cluster.upgrade()
        *_, third = (nodes := Nodes(cluster)).settle()
        assert [ask(cluster, name, BY_INDEX) for name in NODE_NAMES] == [[(2,)]] * 3
        assert cluster.sql("SELECT nextval('holed_id_seq') > 500 AS new") == [{"new": True}]
        with Probe(cluster.database_url, pause=0) as probe:
            probe.wait_for_writes()
            assert cluster.json("check", "--nodes") == {"differences": []}

        index = cluster.sql("SELECT pg_relation_filepath('holed_pkey')")
        cluster.stop()
        put_back(cluster, third, (files["holed"][0], b""))
        cluster.start()
        nodes.settle()
        assert cluster.sql("SELECT pg_relation_filepath('holed_pkey')") == index
        done = cluster.cli("check", "--nodes", check=False)
        assert done.returncode == 1 and f"{third} has 0 rows" in done.stdout and "differ in 1 table" in done.stdout


async def test_only_a_catalogue_from_before_0_5_that_had_a_backup_is_compared(tmp_path):
    with running_server(tmp_path) as server, psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {OWNER}")
        with psycopg.connect(server.url(OWNER), autocommit=True) as catalogue:
            catalogue.execute("CREATE TABLE migrations (name text, applied_at int)")

            async def is_compared(*migrations):
                catalogue.execute("TRUNCATE migrations")
                catalogue.cursor().executemany("INSERT INTO migrations VALUES (%s, %s)", migrations)
                return await holes.may_have_one(server.url())

            assert not await is_compared(("0001", 1), ("1240", 1))
            admin.execute("CREATE TABLE backup_series ()")
            assert await is_compared(("0001", 1), ("1240", 1))
            assert await is_compared(("0001", 1), ("1240", 1), ("2020_rules", 2))
            assert not await is_compared(("0001", 1), ("2020_rules", 1), ("2400", 2))
            assert not await is_compared()
            await holes.rule_out({}, server.url(), "")
            assert not await is_compared(("0001", 1), ("1240", 1))  # As after the restore of an old backup.
