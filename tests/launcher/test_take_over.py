"""Two of three catalogue machines are lost, and the third goes on."""

import asyncio
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock
from uuid import uuid4

import psycopg
import pytest

from kestrel.catalogue.db.primary import ERA, Lookout, Server
from kestrel.catalogue.db.verdicts import Branch
from kestrel.client import Client
from kestrel.launcher.database.founding import system_of
from kestrel.launcher.database.take_over import finish, protect
from kestrel.launcher.ha import eras
from kestrel.launcher.ha.eras import Era, Stage
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import roster
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.node import ALL_ROLES
from tests.launcher.test_after_restore import upload
from tests.launcher.test_deploy import some_ports, write
from tests.launcher.test_roots_password import take_over as take_over_with_doubt
from tests.support.cluster import Cluster, wait_until
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.traffic import GRID

MACHINES = """
grid = "grid.toml"
settings = {{ backup.to = "{backups}", deletion.token_life = "2s", standin.stores_per_process = 2 }}
[[machines]]
hosts = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
runs = ["catalogue"]
settings.catalogue.replace_standby_after = "5s"  # These tests aim at a node by its role.
[[machines]]
hosts = ["127.0.0.21"]
runs = ["api", "daemons", "stores"]
"""
ADA = '[accounts.ada]\nscopes = ["ada"]\n'
ALONE = ("take-over", "--yes", "--one-disk")
VOUCHED = (*ALONE, "--stopped-first")


class Site:
    def __init__(self, folder, machines=MACHINES, grid=GRID + ADA):
        self.home = write(folder, machines.format(backups=folder / "backups") + some_ports(), grid)
        self.admin, self.app = Cluster(self.home.root), Cluster(self.home.machine("127.0.0.21").root)
        self.nodes = {name: Cluster(folder / f"127.0.0.1{name[-1]}") for name in NODE_NAMES}
        for machine in self.nodes.values():
            machine.home = self.home
        self._started = []

    def __enter__(self):
        for name in NODE_NAMES:
            self.replace(name)
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(Cluster.start, [self.app, *self.nodes.values()]))
        return self

    def __exit__(self, *_):
        self._kill([self.app, *self.nodes.values()])
        for process in self._started:
            process.kill()
            process.wait()
        for name, machine in self.nodes.items():
            shutil.rmtree(machine.dir / name, ignore_errors=True)
        shutil.rmtree(self.home.root.parent / "backups", ignore_errors=True)

    def roles(self):
        return Nodes(Cluster(self.home.machine("127.0.0.11").root)).settle(240)

    def lose(self, *names):
        self._kill([self.nodes[name] for name in names])

    def replace(self, name):
        shutil.rmtree(folder := self.nodes[name].dir, ignore_errors=True)
        shutil.copytree(self.home.machine(folder.name).root, folder)

    def boot(self, name):
        """It does not wait until the machine is ready."""
        machine, argv = self.nodes[name], [sys.executable, "-m", "kestrel", "up", f"--until-exit-of={os.getpid()}"]
        with (machine.dir / "said").open("a") as said:
            self._started.append(subprocess.Popen(argv, env=machine.environment, stdout=said, stderr=said))
        wait_until(lambda: machine.processes("watchdog"), 120)

    def problems(self):
        return {problem["kind"] for problem in self.admin.client.get("/v1/status")["problems"]}

    @staticmethod
    def _kill(machines):
        found = [roster.Roster.load(machine.directory) for machine in machines]
        processes = [one.find_supervisor() for one in found]
        processes += [entry.find() for one in found for entry in one.entries.values()]
        processes += [roster.find_postmaster(data) for one in machines for data in one.dir.glob("*/postgres")]
        for process in filter(None, processes):
            roster.kill(process)
        for machine in machines:
            machine.stop()


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as started:
        yield started


def markers_at(site, store):
    return {path.name for path in site.app.directory.store_root(store).glob(".kestrel-*")}


def lose_all_but(site, survivor):
    Nodes(machine := site.nodes[survivor]).show_roles_to(survivor)
    site.lose(*set(NODE_NAMES) - {survivor})
    wait_until((machine.dir / f"{survivor}.last-contact").exists)
    return machine


@pytest.mark.slow
@pytest.mark.parametrize("role", [0, 1], ids=["primary", "synchronous"])
def test_a_named_survivor_loses_nothing_and_the_group_becomes_whole_again(site, tmp_path, role):
    survivor = site.roles()[role]
    refused = site.nodes[survivor].cli("take-over", "--yes", check=False)
    assert refused.returncode == 1 and "still answers" in refused.stderr
    upload(site.admin.client, tmp_path, "demo:doomed", "early")
    site.admin.client.post("/v1/erasures/demo/doomed")
    [marker] = markers_at(site, "A")
    upload(site.admin.client, tmp_path, "demo:set", "last")
    machine = lose_all_but(site, survivor)

    assert machine.json(*VOUCHED)["complete"]
    site.admin.client.download("demo:last", to=tmp_path / "back")
    assert [one["did"] for one in site.admin.json("erase", "--list")] == ["demo:doomed"]
    wait_until(lambda: "standby_missing" in site.problems())
    wait_until(lambda: {marker, f"{marker}-replaced"} & markers_at(site, "A") == {f"{marker}-replaced"}, 120)
    site.lose(survivor)
    machine.start()
    upload(site.admin.client, tmp_path, "demo:set", "alone")

    returning, replaced = set(NODE_NAMES) - {survivor}
    site.replace(replaced)
    site.boot(returning)
    site.boot(replaced)
    assert site.roles()[0] == survivor
    assert list(site.nodes[returning].dir.glob("*/postgres.until-*"))
    site.lose(survivor)
    site.admin.client.download("demo:set", to=tmp_path / "again")
    assert {path.name for path in (tmp_path / "again").rglob("*") if path.is_file()} == {"last", "alone"}
    [now] = site.app.sql("SELECT now()")
    wait_until(lambda: site.app.sql("SELECT FROM backups WHERE reached > %s AND error IS NULL", [now["now"]]), 120)
    site.admin.check()


@pytest.mark.slow
def test_a_survivor_that_was_left_behind_says_so_and_assumes_the_worst(site, tmp_path):
    """It was the synchronous standby when it went down."""
    primary, survivor, third = site.roles()
    upload(site.admin.client, tmp_path, "demo:spared", "early")
    site.admin.client.post("/v1/erasures/demo/spared")
    site.lose(survivor)
    site.admin.cli("erase", "demo:spared", "--undo")
    site.admin.client.create_dataset("demo:unseen")
    wait_until(lambda: Nodes(site.nodes[primary]).view().synchronous == third)
    site.lose(primary, third)
    site.boot(survivor)

    done = site.nodes[survivor].json(*VOUCHED)
    assert not done["complete"] and "may lack what was acknowledged after" in done["notes"][0]
    assert site.admin.json("erase", "--list") == []
    assert site.app.sql("SELECT status FROM accounts WHERE name = 'ada'") == [{"status": "suspended"}]
    assert site.app.sql("SELECT value FROM settings WHERE key = 'deletion.paused'") == [{"value": "true"}]
    site.admin.client.create_dataset("demo:new")
    [now] = site.app.sql("SELECT now()")
    wait_until(lambda: site.app.sql("SELECT FROM backups WHERE reached > %s AND error IS NULL", [now["now"]]), 120)

    # The old two come back while they cannot reach it, and so form a group that commits.
    with site.nodes[survivor].held("catalogue"):
        site.boot(primary)
        site.boot(third)
        wait_until(lambda: roster.Roster.load(site.nodes[primary].directory).ready, 240)
        site.nodes[primary].sql("CREATE TABLE committed ()")
        assert not site.nodes[primary].sql("SELECT FROM pg_stat_activity WHERE query LIKE 'LISTEN%'")
    for name in (primary, third):
        wait_until(lambda name=name: list(site.nodes[name].dir.glob("*/postgres.until-*")), 120)
    assert site.roles()[0] == survivor
    assert site.app.sql("SELECT name FROM dids WHERE name IN ('new', 'unseen')") == [{"name": "new"}]
    wait_until(lambda: not site.admin.cli("deletion", "resume", check=False).returncode, 120, every=1)


@pytest.mark.slow
def test_an_api_that_is_cut_off_with_the_old_nodes_hears_of_the_take_over_from_a_store(site):
    *old, survivor = site.roles()
    seen = site.app.directory.seen_eras
    with site.app.held("api", "registrar"):
        with site.app.held("reaper"):
            lose_all_but(site, survivor).cli("take-over", "--yes", "--trust-survivor")
            wait_until(lambda: any(name.startswith(".kestrel-era-") for name in markers_at(site, "A")), 120)
            site.lose(survivor)  # To them, it is the same as a cut.
            shutil.rmtree(seen)  # The other daemons have met it, and play the other side.
            for name in old:
                site.boot(name)
            wait_until(lambda: roster.Roster.load(site.nodes[old[0]].directory).ready, 240)
        wait_until(lambda: list(seen.glob("*")), 120, what="the reaper stops, although no store is claimed yet")
        shutil.rmtree(seen)
    wait_until(lambda: list(seen.glob("*")), 120)
    site.nodes[old[0]].sql("CREATE TABLE committed ()")
    with Client(site.admin.profile, patience=0) as client, pytest.raises(ServiceUnavailable):
        client.create_dataset("demo:doomed")

    site.lose(old[1])  # The operator goes back to the old nodes, and the stores keep the folders.
    site.nodes[old[0]].cli(*ALONE, "--trust-survivor")
    site.admin.client.create_dataset("demo:back")
    assert site.app.sql("SELECT FROM pg_tables WHERE tablename = 'committed'")


def is_left_out(machine):
    return any("does not join" in log.read_text() for log in machine.dir.glob("logs/*-patroni.log"))


@pytest.mark.slow
def test_replacements_may_have_new_hosts_and_the_machines_that_they_replace_stay_out(site, tmp_path):
    survivor, *lost = NODE_NAMES
    site.roles()
    lose_all_but(site, survivor).cli(*ALONE)
    upload(site.admin.client, tmp_path, "demo:set", "alone")
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace("127.0.0.12", "127.0.0.32").replace("127.0.0.13", "127.0.0.33"))
    deploy(file, site.home)
    for name in lost:
        site.nodes[f"old {name}"], site.nodes[name] = site.nodes[name], Cluster(tmp_path / f"127.0.0.3{name[-1]}")
        site.replace(name)
        site.boot(name)
    wait_until(lambda: all(is_left_out(site.nodes[name]) for name in lost), 120)

    shutil.copytree(site.home.machine("127.0.0.11").root, site.nodes[survivor].dir, dirs_exist_ok=True)
    site.lose(survivor)
    site.boot(survivor)
    site.roles()
    for name in lost:
        site.boot(f"old {name}")
        wait_until(partial(is_left_out, old := site.nodes[f"old {name}"]), 120)
        assert "interim" in (old.dir / f"{name}.era").read_text()
    site.admin.client.download("demo:alone", to=tmp_path / "back")


@pytest.mark.slow
def test_one_lost_machine_is_replaced_under_a_new_host_name(site, tmp_path):
    *others, lost = NODE_NAMES
    site.roles()
    site.lose(*NODE_NAMES)
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace("127.0.0.13", "127.0.0.33"))
    deploy(file, site.home)
    site.nodes["old"] = old = site.nodes[lost]
    site.nodes[lost] = new = Cluster(tmp_path / "127.0.0.33")
    site.replace(lost)
    for name in others:
        shutil.copytree(site.home.machine(site.nodes[name].dir.name).root, site.nodes[name].dir, dirs_exist_ok=True)
    for name in NODE_NAMES:
        site.boot(name)
    site.roles()
    wait_until(lambda: roster.Roster.load(new.directory).ready, 90, what="the new machine is ready")

    site.boot("old")
    wait_until(lambda: "another host has its place" in (old.dir / "said").read_text(), 120)
    site.lose("old", others[0])
    site.admin.client.create_dataset("demo:with-the-new-machines-vote")


@pytest.mark.slow
def test_the_machine_that_took_over_can_be_replaced_and_another_take_over(site, tmp_path):
    first = site.roles()[0]
    lose_all_but(site, first).cli(*ALONE)
    upload(site.admin.client, tmp_path, "demo:set", "alone")
    for name in set(NODE_NAMES) - {first}:
        site.boot(name)
    site.roles()
    site.lose(first)
    upload(site.admin.client, tmp_path, "demo:set", "failed-over")
    site.replace(first)
    site.nodes[first].start()

    assert lose_all_but(site, site.roles()[0]).json(*VOUCHED)["complete"]
    site.admin.client.download("demo:set", to=tmp_path / "back")
    assert {path.name for path in (tmp_path / "back").rglob("*") if path.is_file()} == {"alone", "failed-over"}


@pytest.mark.slow
def test_three_disks_that_move_to_new_folders_go_on_in_a_later_era(site, tmp_path):
    lose_all_but(site, heir := site.roles()[0]).cli(*VOUCHED)
    for name in set(NODE_NAMES) - {heir}:
        site.boot(name)
    site.roles()
    site.admin.client.create_dataset("demo:before")
    [era] = site.app.sql(f"SELECT {ERA} AS era")
    site.lose(*NODE_NAMES)
    for name, machine in site.nodes.items():
        (machine.dir / name).rename(disk := tmp_path / "moved")
        site.replace(name)
        disk.rename(machine.dir / name)
    take_over_from_latest(site, "but etcd knows of none")
    assert site.app.sql(f"SELECT {ERA} AS era")[0]["era"] > era["era"]
    assert site.admin.client.get("/dids/demo/before")
    site.admin.client.create_dataset("demo:after")


@pytest.mark.slow
def test_three_disks_that_are_put_back_on_purpose_serve_although_the_thirds_is_the_latest(site):
    *holders, third = site.roles()
    for name in holders:
        Nodes(site.nodes[name]).copy_disk(name)
    site.app.sql("CREATE TABLE latest AS SELECT 1 AS one")
    site.roles()
    wait_until(lambda: has_table(site, third, "latest"))
    site.lose(*NODE_NAMES)
    for name, machine in site.nodes.items():
        shutil.rmtree(machine.directory.etcd_data(name))
        if name in holders:
            Nodes(machine).put_back_old_disk(name)
    assert take_over_from_latest(site, "its etcd member has no log") == third
    assert site.app.sql("SELECT one FROM latest") == [{"one": 1}]


def has_table(site, name, table):
    with psycopg.connect(Nodes(site.nodes[name]).admin_url(name), dbname="kestrel") as connection:
        return connection.execute("SELECT FROM pg_tables WHERE tablename = %s", [table]).rowcount


def take_over_from_latest(site, waiting):
    """Starts all three, and tries each until one is not refused for being behind."""
    for name in NODE_NAMES:
        site.boot(name)
    for name in NODE_NAMES:
        wait_until(lambda name=name: waiting in (site.nodes[name].dir / "said").read_text(), 120)
    for name in NODE_NAMES:
        done = site.nodes[name].cli("take-over", "--yes", "--trust-survivor", check=False)
        if "Only it may take over" not in done.stderr:
            assert not done.returncode, done.stderr
            return site.roles()[0]
    raise AssertionError("Each is behind another.")


def held_commit(machine, table):
    """Begins a write, and returns once that waits for another disk."""
    writing = (threads := ThreadPoolExecutor(1)).submit(machine.sql, statement := f"CREATE TABLE {table} ()")
    threads.shutdown(wait=False)
    held = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = %s"
    wait_until(lambda: writing.done() or machine.sql(held, [statement]))
    assert not writing.done(), writing.exception() or "It was acknowledged from one disk."
    return writing


@pytest.mark.slow
def test_at_no_step_of_a_take_over_is_a_write_acknowledged_from_one_disk(site):
    heir, first, _ = site.roles()
    machine = lose_all_but(site, heir)
    assert machine.json("take-over", "--yes", "--trust-survivor")["awaiting_replacement"] == [0]
    held_commit(machine, "alone")
    site.lose(heir)
    site.boot(heir)
    asyncio.run(asyncio.wait_for(system_of(Nodes(machine).admin_url(heir)), 120))
    held_commit(machine, "restarted")
    checkpointer = Nodes(machine).child(heir, "checkpointer")
    site.replace(first)
    with machine.paused(f"{heir}-patroni"):  # So it cannot note that it must compare its disk after a restart.
        site.boot(first)
        wait_until(lambda: machine.sql("SELECT FROM pg_stat_replication WHERE application_name LIKE 'catalogue%'"), 120)
        checkpointer.suspend()  # As in a long checkpoint.
        writing = held_commit(machine, "acknowledged")
    writing.result(120)
    site.admin.client.create_dataset("demo:on-two-disks")
    assert machine.json("recover")["lost_list"]

    site.lose(first)
    held_commit(machine, "awaited")
    site.lose(heir)
    site.boot(first)
    (machine := site.nodes[first]).cli("take-over", "--yes", "--trust-survivor")
    era = machine.sql(f"SELECT {ERA} AS era")
    writing = held_commit(machine, "alone_again")
    assert machine.json(*ALONE)["awaiting_replacement"] == []
    writing.result(120)
    assert machine.sql(f"SELECT {ERA} AS era") == era
    assert machine.sql("SELECT FROM pg_tables WHERE tablename = 'acknowledged'")
    assert site.admin.client.get("/dids/demo/on-two-disks")


@pytest.mark.slow
def test_commits_wait_for_the_first_replacement_and_outlive_the_survivor(site):
    heir, first, _ = site.roles()
    (machine := lose_all_but(site, heir)).cli(*VOUCHED)
    site.replace(first)
    site.boot(first)
    wait_until(lambda: machine.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'quorum'"), 120)
    with psycopg.connect(Nodes(machine).admin_url(heir), autocommit=True) as admin:
        admin.execute("CHECKPOINT")  # The checkpointer has then read the setting.
    machine.sql("CREATE TABLE acknowledged ()")
    site.lose(first)
    held_commit(machine, "awaited")
    site.lose(heir)
    site.boot(first)
    site.nodes[first].cli("take-over", "--yes")
    assert site.nodes[first].sql("SELECT FROM pg_tables WHERE tablename = 'acknowledged'")


@pytest.mark.slow
def test_an_interim_outlasts_old_and_broken_disks(site, tmp_path):
    heir, first, second = site.roles()
    (machine := lose_all_but(site, heir)).cli(*VOUCHED)
    data, log = machine.directory.postgres_data(heir), partial(machine.log, f"{heir}-patroni")
    site.lose(heir)
    snapshot = shutil.copytree(machine.dir, tmp_path / "snapshot", symlinks=True)
    site.replace(first)
    site.boot(heir)
    site.boot(first)
    wait_until(lambda: roster.Roster.load(machine.directory).ready, 120)
    wait_until(lambda: machine.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'quorum'"), 120)
    machine.sql("CREATE TABLE acknowledged AS SELECT 1 AS one")

    site.lose(heir)
    data.rename(sound := tmp_path / "sound")
    shutil.copytree(snapshot / data.relative_to(machine.dir), data)
    site.boot(heir)
    wait_until(lambda: f"its disk lacks writes that {first} holds" in log(), 120)
    assert f"{first} is up, and holds writes" in machine.cli(*VOUCHED, check=False).stderr
    site.lose(heir, first)
    shutil.rmtree(data)
    sound.rename(data)

    (site.nodes[first].directory.postgres_data(first) / "postgresql.conf").write_text("it cannot start on this")
    site.replace(second)
    for name in NODE_NAMES:
        site.boot(name)
    assert site.roles()[0] == heir

    site.lose(heir)
    shutil.rmtree(machine.dir)
    snapshot.rename(machine.dir)
    site.boot(heir)
    assert site.roles()[0] != heir
    assert machine.sql("SELECT one FROM acknowledged") == [{"one": 1}]


@pytest.mark.slow
def test_a_prepared_crossing_does_not_hold_up_a_take_over(start_cluster):
    """One server stands in for each cell's survivor."""
    cluster = start_cluster(grid=GRID, cells=2)
    groups = Plan.load(cluster.directory).groups(cluster.directory)

    def prepare(cell):
        branch = Branch(uuid4(), 1 - cell, cell, 1)
        cluster.sql("INSERT INTO verdicts VALUES (%s, %s, '{}')", [branch.verdict, [cell]], cell=branch.leader)
        change = "CREATE TABLE crossed (); LOCK settings, this_cell IN SHARE MODE"
        cluster.sql(f"BEGIN; {change}; PREPARE TRANSACTION '{branch}'", cell=cell)

    def take_over(cell, *, complete):
        group = groups[cell]
        node = SimpleNamespace(
            directory=group.directory, file=group.directory.home.joinpath, admin_url=lambda _: group.admin_url
        )
        eras.enter(node, Era(5, "heir", complete=complete, trusted=True), Stage.BEGUN)
        private = Address("heir", "127.0.0.1", group.catalogue.port, 0, 0, 0)
        asyncio.run(asyncio.wait_for(protect(group, node, private), 90))
        return eras.of(node).complete, bool(cluster.sql("SELECT FROM pg_class WHERE relname = 'crossed'", cell=cell))

    with cluster.held(*ALL_ROLES):
        prepare(0)
        assert take_over(0, complete=True) == (True, True)
        cluster.sql("DROP TABLE crossed", cell=0)
        prepare(0)
        with cluster.held("cell1-catalogue"):
            assert take_over(0, complete=True) == (False, False)
    wait_until(lambda: not isinstance(asyncio.run(finish(groups, [0])), list))
    cluster.check()


@pytest.mark.slow
def test_one_cell_of_several_is_taken_over(start_cluster):
    cluster = start_cluster(STEADY_ROLES, grid=GRID, ha=True, cells=2)
    [survivor] = [row["name"] for row in cluster.processes("catalogue") if row["primary"] and row["cell"]]
    cluster.sql("CREATE TABLE acknowledged ()", cell=1)
    others = {f"cell1-{name}" for name in NODE_NAMES} - {survivor}
    Nodes(cluster, 1).show_roles_to(name := survivor.removeprefix("cell1-"))
    with cluster.held(*others):
        wait_until((cluster.dir / f"cells/1/{name}.last-contact").exists)
        done = cluster.json(*VOUCHED, "--node", name)
        assert (done["cells"], done["complete"]) == ([1], True)
        cluster.sql("INSERT INTO acknowledged DEFAULT VALUES", cell=1)
        assert cluster.sql("SELECT value FROM settings WHERE key = 'deletion.paused'", cell=1) == [{"value": "true"}]
    wait_until(lambda: sum("whole" in era.read_text() for era in cluster.dir.glob("cells/1/*.era")) == 3, 240)
    assert not list(cluster.dir.glob("*.era"))


@pytest.mark.slow
def test_all_cells_are_taken_over_one_by_one_from_nodes_that_are_behind(start_cluster, tmp_path):
    """Only cell 2's survivor has the last writes."""
    cluster = start_cluster(STEADY_ROLES, grid=GRID + ADA, ha=True, cells=3)
    upload(cluster.client, tmp_path, "demo:set", *(f"early-{number}" for number in range(12)))
    cluster.client.post("/v1/erasures/demo/set")
    third = "SELECT application_name AS name FROM pg_stat_replication WHERE sync_state = %s AND flush_lsn >= %s"
    survivors = {}
    for cell, state in enumerate(("async", "async", "sync")):
        [written] = cluster.sql("SELECT pg_current_wal_flush_lsn() AS lsn", cell=cell)
        [row] = wait_until(partial(cluster.sql, third, [state, written["lsn"]], cell=cell))
        survivors[cell] = row["name"]
    kept = [cluster.directory.at(cell).program(name) for cell, name in survivors.items()]
    with ExitStack() as lost:
        with cluster.held(*kept[:2]):
            cluster.cli("erase", "demo:set", "--undo")
            cluster.cli("settings", "set", "history.keep=9d")
            lost.enter_context(cluster.held(*{row["name"] for row in cluster.processes("catalogue")} - set(kept)))
        done = [cluster.json(*VOUCHED, f"--cell={cell}", "--node", survivors[cell]) for cell in (1, 0, 2)]
        assert [one["complete"] for one in done] == [False, False, True]
        assert cluster.json("erase", "--list") == []
        assert cluster.sql("SELECT value FROM settings WHERE key = 'history.keep'") == [{"value": "9d"}]
        assert cluster.sql("SELECT status FROM accounts WHERE name = 'ada'", cell=2) == [{"status": "suspended"}]
        cluster.check()


async def test_no_process_goes_back_to_an_earlier_era(monkeypatch):
    monkeypatch.setattr(Lookout, "_watch", AsyncMock())
    old, heir = Server("127.0.0.1", 1), Server("127.0.0.1", 2)
    with closing(Lookout("postgresql://127.0.0.1:1,127.0.0.1:2/kestrel", dropped := Mock())) as lookout:
        lookout._note(old, "00000009")
        lookout._note(heir, "00000002", era=5)
        lookout._note(old, "00000009")
        assert await lookout.primary() == heir and dropped.called
        lookout._note(heir, None)
        lookout._note(old, "00000009")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(lookout.primary(), 0.05)


@pytest.mark.parametrize("cells", [1, 2])
def test_a_survivor_that_may_lack_writes_believes_no_store_dead(start_cluster, cells):
    cluster = start_cluster(grid=f"[stores.GONE]\n{GRID}", cells=cells)
    cluster.cli("stop", "expirer", "evaluator")
    with cluster.faulty("GONE", "down"):
        cluster.client.put("/v1/stores/GONE/downtime", {})
        cluster.cli("store", "drain", "GONE", "--dead")
        assert cluster.sql("SELECT dead FROM drains", cell=0) == [{"dead": True}]
        asyncio.run(take_over_with_doubt(cluster, trusted=True))
        for cell in range(cells):
            wait_until(lambda cell=cell: cluster.sql("SELECT dead FROM drains", cell=cell) == [{"dead": False}], 20)
