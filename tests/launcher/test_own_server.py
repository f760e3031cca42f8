"""A PostgreSQL of the site's own is restored, or loaded anew, behind Kestrel's back."""

import asyncio
import json
import os
import shutil
import subprocess
from contextlib import ExitStack, closing, suppress

import psycopg
import pytest

from kestrel.catalogue.db import acknowledged
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import settings
from kestrel.launcher.database import founding, own_server
from kestrel.launcher.database.contents import Contents, Founding
from kestrel.launcher.directory import Directory
from kestrel.launcher.processes import binaries, unprivileged
from kestrel.model.errors import CannotAuthenticate, KestrelError
from kestrel.model.events import Event
from kestrel.model.settings import Doubt
from tests.support.cluster import Cluster, wait_until
from tests.support.ports import held_ports
from tests.support.receiver import receiving

GRID = """
[stores.A]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
BURN_IDS = "DO $$ BEGIN FOR n IN 1..50000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$"


class Site:
    """Runs one server at a time, always at the same URL."""

    def __init__(self, folder):
        self.folder, [self.port], self._running = folder, held_ports(1), None
        self.url = f"postgresql://postgres:secret@127.0.0.1:{self.port}/kestrel"

    def run(self, program, *words):
        argv = unprivileged.command(binaries.program(program), *words)
        subprocess.run(argv, check=True, stdout=subprocess.DEVNULL, cwd=self.folder)

    def create(self, name):
        self.run("initdb", "-N", "-Upostgres", "-EUTF8", "--locale=C", "-Atrust", name)
        with (self.folder / name / "postgresql.conf").open("a") as file:
            file.write(f"port = {self.port}\nmax_connections = 200\nmax_locks_per_transaction = 2048\n")
            file.write("unix_socket_directories = ''\nfsync = off\n")
        self.serve(name)
        self.run("createdb", "-h127.0.0.1", f"-p{self.port}", "-Upostgres", "kestrel")

    def back_up(self, name):
        self.run("pg_basebackup", "-N", "-d", self.url, "-D", name, "--checkpoint=fast")

    def serve(self, name):
        self.stop()
        self.run("pg_ctl", "-D", name, "-l", f"{name}.log", "-w", "start")
        self._running = name

    def stop(self, mode="fast"):
        if self._running:
            self.run("pg_ctl", "-D", self._running, "-w", "-m", mode, "stop")
            self._running = None


@pytest.fixture
def site(tmp_path_factory):
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, folder := tmp_path_factory.mktemp("site"))
        stack.callback((site := Site(folder)).stop)
        site.create("first")
        yield site


def upload(cluster, dataset):
    (file := cluster.dir / os.urandom(6).hex()).write_bytes(content := os.urandom(2000))
    assert cluster.client.upload([file], to="A", dataset=dataset).sent
    return content


def doubt(cluster):
    """As it is stored, once Kestrel answers on this start of the server."""

    def answers():
        said = cluster.cli("deletion", "status", check=False)
        return not said.returncode or "Nobody can sign in" in said.stderr

    wait_until(answers)
    return "".join(row["value"] for row in cluster.sql("SELECT value FROM settings WHERE key = 'deletion.doubt'"))


def test_the_servers_own_backup_pauses_deletion_and_an_undone_erasure_stays_undone(site, tmp_path):
    terms = {"erasure.window": "10min", "deletion.token_life": "1s", "upload.keep": "0s"}
    with Cluster(tmp_path, terms, grid=GRID, database_url=site.url) as cluster:
        content = upload(cluster, "demo:precious")
        cluster.cli("erase", "demo:precious", "--yes")
        site.back_up("base")
        cluster.cli("erase", "demo:precious", "--undo")
        cluster.stop()
        site.serve("base")
        cluster.start()
        assert doubt(cluster) == "behind"
        cluster.cli("rotate", "root-password")
        assert cluster.json("deletion", "status")["paused"]
        assert "catalogue_in_doubt" in [one["kind"] for one in cluster.client.get("/v1/status")["problems"]]
        assert "restore --in-place" in cluster.cli("deletion", "resume", check=False).stderr
        assert "Only Kestrel sets" in cluster.cli("settings", "set", "deletion.doubt=", check=False).stderr
        assert len(cluster.json("erase", "--list")) == 1

        former = cluster.profile.password
        cluster.cli("restore", "--in-place", "--yes")
        with pytest.raises(CannotAuthenticate):
            cluster.client_as("root", former).whoami()
        assert not doubt(cluster)
        assert cluster.json("erase", "--list") == []
        assert cluster.json("deletion", "status")["paused"]
        wait_until(lambda: cluster.cli("deletion", "resume", check=False).returncode == 0, timeout=120)
        assert [rule["did"] for rule in cluster.json("rule", "list")] == ["demo:precious"]
        assert content in [file.read_bytes() for file in cluster.store_files("A")]


def test_a_restart_pauses_deletion_only_if_nobody_saw_the_server_stop(site, tmp_path):
    with Cluster(tmp_path, grid=GRID, database_url=site.url) as cluster:
        site.back_up("base")
        upload(cluster, "demo:later")
        site.serve("first")  # Beneath running processes.
        assert not doubt(cluster)

        cluster.stop()
        site.serve("first")
        cluster.start()  # The machine's folder remembers.
        assert not doubt(cluster)

        cluster.stop()
        site.serve("first")
        (cluster.dir / "reached.json").unlink()  # As with containers.
        cluster.start()
        assert doubt(cluster) == "unknown"
        assert "restore --in-place" in cluster.json("deletion", "status")["doubt"]
        cluster.cli("deletion", "resume")
        assert not doubt(cluster)
        assert not cluster.json("deletion", "status")["paused"]

        cluster.cli("account", "add", "later")
        site.serve("base")  # From before that resumption.
        assert doubt(cluster) == "behind"


def test_running_processes_notice_the_backup_and_the_right_server_can_still_come_back(site, tmp_path):
    with Cluster(tmp_path, grid=GRID, database_url=site.url) as cluster:
        site.back_up("base")
        upload(cluster, "demo:later")
        [last] = cluster.sql("SELECT last_tx_with_events()::text::bigint AS tx")
        wait_until(lambda: json.loads((cluster.dir / "reached.json").read_text())[1] >= last["tx"])
        site.serve("base")
        wait_until(lambda: doubt(cluster) == "behind")
        site.serve("first")
        wait_until(lambda: not doubt(cluster))
        assert len(cluster.json("dataset", "files", "demo:later")) == 1


def test_a_restore_of_a_dump_takes_no_word_from_a_catalogue_that_has_gone_back(site, tmp_path):
    grid = GRID + '[accounts.olga]\npassword = "hers"\n'
    with Cluster(tmp_path / "cluster", {"erasure.window": "10min"}, grid=grid, database_url=site.url) as cluster:
        upload(cluster, "demo:precious")
        cluster.cli("erase", "demo:precious", "--yes")
        cluster.cli("backup", tmp_path / "dump")
        site.back_up("base")
        cluster.cli("erase", "demo:precious", "--undo")
        cluster.cli("account", "suspend", "olga")
        site.serve("base")
        wait_until(lambda: doubt(cluster) == "behind")
        cluster.cli("restore", tmp_path / "dump", "--yes")
        assert not doubt(cluster)
        assert cluster.json("erase", "--list") == []
        with pytest.raises(CannotAuthenticate):
            cluster.client_as("olga", "hers").whoami()


def test_a_restore_in_place_believes_no_store_dead_and_sends_to_no_webhook_yet(site, tmp_path):
    with receiving() as receiver, Cluster(tmp_path, grid=f"[stores.B]{GRID}", database_url=site.url) as cluster:
        (secret := tmp_path / "secret").write_text("a" * 32)
        cluster.cli("webhook", "add", receiver.url, "--secret-file", secret)
        upload(cluster, "demo:run")
        cluster.store_root("A")  # Until the client's path has gone.
        cluster.client.put("/v1/stores/A/downtime", {})
        with cluster.faulty("A", "down"):
            cluster.cli("audit", "declare-lost", "A", "--all", "--reason", "a fire", "--yes")
            cluster.cli("store", "drain", "A", "--dead")
            notes = cluster.json("restore", "--in-place", "--yes")["notes"]
            assert cluster.sql("SELECT dead FROM drains") == [{"dead": False}]
        assert any(note.startswith("A ") and "--dead" in note for note in notes)
        assert "may be a trial" in cluster.cli("webhook", "list", "--json").stdout


async def save(db):
    async def work(tx):
        tx.events.append(Event("erasure.undone"))

    await db.run(work)


async def reconnect(db, site):
    """Returns the doubt that this leaves, and whether the process was told to start afresh."""
    reasons = []
    db.pool.on_estranged = reasons.append
    with suppress(KestrelError, ConnectionError):
        (await db.pool.connect()).terminate()
    with psycopg.connect(site.url) as connection:
        stored = connection.execute("SELECT value FROM settings WHERE key = 'deletion.doubt'").fetchall()
    return "".join(value for (value,) in stored), bool(reasons)


@pytest.mark.parametrize("how", ["failover", "snapshot with memory", "before a resumption"])
async def test_a_process_notices_the_loss_of_a_write_that_no_heartbeat_followed(site, monkeypatch, how):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    await own_server.prepare(site.url)
    with closing(Database(site.url)) as db, psycopg.connect(site.url, autocommit=True) as behind_its_back:
        behind_its_back.execute("INSERT INTO signing_keys VALUES ('key', 'pem', now())")
        await save(db)
        await db.peek(lambda tx: db.pool.memory.look(tx.connection))
        site.back_up("standby")
        if how == "before a resumption":
            await db.run(settings.settle_doubt)
        await save(db)
        assert await reconnect(db, site) == ("", False)
        if how == "snapshot with memory":  # The server has not started anew.
            behind_its_back.execute("UPDATE last_commits SET number = number - 1")
        else:
            site.serve("standby")
        assert await reconnect(db, site) == ("behind", True)


@pytest.mark.parametrize("loses", [True, False], ids=["an old disk", "a crash"])
async def test_the_folder_knows_a_write_without_events_once_it_is_answered(site, monkeypatch, tmp_path, loses):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    monkeypatch.setattr("kestrel.catalogue.db.seen_eras._folder", tmp_path / "eras")
    await own_server.prepare(site.url)
    with psycopg.connect(site.url) as connection:
        connection.execute("INSERT INTO signing_keys VALUES ('key', 'pem', now())")
    site.back_up("base")
    with closing(Database(site.url)) as db:
        db.serves_callers = True
        await db.run(lambda tx: tx.execute("DELETE FROM tokens"))
    site.stop("immediate")
    site.serve("base" if loses else "first")
    with closing(Database(site.url)) as other:
        assert ((await reconnect(other, site))[0] == "behind") == loses


@pytest.mark.parametrize(("lost", "found"), [("events", "behind"), ("resumption", "unknown")])
async def test_a_process_that_has_only_looked_notices_what_another_wrote_and_the_server_lost(
    site, monkeypatch, lost, found
):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    monkeypatch.setattr("kestrel.catalogue.db.seen_eras._folder", None)
    await own_server.prepare(site.url)
    with closing(Database(site.url)) as db, closing(Database(site.url)) as other:
        await save(other)
        site.back_up("standby")
        if lost == "resumption":
            await other.run(settings.settle_doubt)
        await save(other)
        await db.peek(lambda tx: db.pool.memory.look(tx.connection))
        site.serve("standby")
        assert await reconnect(db, site) == (found, True)


async def test_a_process_that_has_not_connected_for_a_day_notices_a_lost_write(site, monkeypatch):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    monkeypatch.setattr("kestrel.catalogue.db.timekeeping.KEPT_EVERY", 0)
    await own_server.prepare(site.url)
    with closing(Database(site.url)) as db, psycopg.connect(site.url, autocommit=True) as behind_its_back:
        behind_its_back.execute("INSERT INTO signing_keys VALUES ('key', 'pem', now())")
        await db.refresh_grid()
        behind_its_back.execute("UPDATE clock SET moment = moment + '1 day'")
        site.back_up("base")
        await save(db)
        site.serve("base")
        assert await reconnect(db, site) == ("behind", True)


async def test_a_restore_by_a_release_that_knows_no_lines_is_not_taken_for_going_back(site, monkeypatch, tmp_path):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    monkeypatch.setattr("kestrel.catalogue.db.seen_eras._folder", tmp_path / "eras")
    await own_server.prepare(site.url)
    with psycopg.connect(site.url) as connection:
        connection.execute("INSERT INTO signing_keys VALUES ('key', 'pem', now())")
    site.back_up("base")
    with closing(Database(site.url)) as db:
        await save(db)
    site.serve("base")
    with psycopg.connect(site.url) as connection:  # All that 0.6 leaves of its restore.
        connection.execute("INSERT INTO restores (replaced, at, since) VALUES ('former', wall_clock(), 'epoch')")
    with closing(Database(site.url)) as upgraded:
        assert (await reconnect(upgraded, site))[0] != "behind"


async def test_a_process_that_waited_for_a_restore_in_place_does_not_doubt_it_again(site, monkeypatch):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)
    await own_server.prepare(site.url)
    with closing(Database(site.url)) as db, psycopg.connect(site.url) as restore:
        restore.execute("INSERT INTO signing_keys VALUES ('key', 'pem', now()); COMMIT")
        await save(db)
        restore.execute("DELETE FROM last_commits; COMMIT")
        restore.execute(f"BEGIN; DELETE FROM settings WHERE false; {acknowledged.BEGIN_LINE}")
        entering = asyncio.create_task(reconnect(db, site))
        while not (entering.done() or restore.execute("SELECT FROM pg_locks WHERE NOT granted").fetchall()):
            await asyncio.sleep(0.01)
        assert not entering.done()
        restore.commit()
        assert await entering == ("", False)


@pytest.mark.parametrize("command", ["migrate", "restore --in-place"])
async def test_a_backup_from_before_the_watch_is_doubted_and_watched(site, monkeypatch, tmp_path, command):
    monkeypatch.setattr("kestrel.catalogue.db.own_server._record", None)  # As in a container.
    await founding.fill(site.url, Founding("secret", Contents(None, {})), Contents(None, {}))
    if command == "migrate":
        assert Doubt.UNKNOWN.advice in "".join(await own_server.prepare(site.url))
    else:
        await own_server.restore_in_place(site.url, Directory(tmp_path), trusted=False)
    with psycopg.connect(site.url) as connection:
        assert connection.execute("SELECT count(*) FROM own_server").fetchall() == [(1,)]


@pytest.mark.parametrize("watched", [True, False], ids=["watched", "made by 0.5"])
def test_webhooks_and_the_feed_go_on_after_pg_dump_into_a_younger_server(site, tmp_path, watched):
    with receiving() as receiver, Cluster(tmp_path, grid=GRID, database_url=site.url) as cluster:
        with psycopg.connect(site.url, autocommit=True) as connection:
            connection.execute(BURN_IDS)
        (secret := tmp_path / "secret").write_text("a" * 32)
        cluster.cli("webhook", "add", receiver.url, "--kind", "dataset", "--secret-file", secret)
        upload(cluster, "demo:before")
        wait_until(lambda: "demo:before" in [event["did"] for event in receiver.taken])
        cluster.stop()
        if not watched:
            cluster.sql("DELETE FROM own_server", cell=0)
            (cluster.dir / "reached.json").unlink()
        site.run("pg_dump", site.url, "-f", "all.sql")
        site.stop()
        site.create("second")
        site.run("psql", site.url, "-v", "ON_ERROR_STOP=1", "-f", "all.sql")
        cluster.start()
        upload(cluster, "demo:after")
        wait_until(lambda: "demo:after" in [event["did"] for event in receiver.taken], timeout=30)
        feed = cluster.client.get("/v1/events", after="start", kind="dataset")["events"]
        assert {event["did"] for event in feed} == {"demo:before", "demo:after"}
        assert not doubt(cluster)
