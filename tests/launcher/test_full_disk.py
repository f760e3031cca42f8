import os
import shutil
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from kestrel.client import Client
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.processes.roster import Roster, family, postmaster_pid, wait_until_gone
from kestrel.model.errors import ServiceUnavailable
from tests.launcher.test_deploy import MACHINES, some_ports, write
from tests.support.backups import as_admin
from tests.support.cluster import Cluster, wait_until
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.probe import Probe
from tests.support.traffic import GRID

pytestmark = pytest.mark.slow
REPLICATED = ["--ha", *(f"--set={key}={value}" for key, value in STEADY_ROLES.items())]
PRIVATELY = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c"]


@contextmanager
def on_small_disks(folder, disks, size, *options):
    mounts = " && ".join(f"mkdir -p {disk} && mount -t tmpfs -o size={size} none {disk}" for disk in disks)
    if subprocess.run(["env", *PRIVATELY, mounts], cwd=folder, capture_output=True).returncode:
        pytest.skip("a small disk needs user namespaces")
    for node in set(disks) & set(NODE_NAMES):  # Its etcd member's log fills up with it.
        Directory(folder).etcd_data(node).symlink_to(folder / node / "log")
        mounts += f" && mkdir {node}/log"
    (folder / "grid.toml").write_text(GRID)
    up = ["up", "--detach", f"--dir={folder}", "--grid=grid.toml", f"--until-exit-of={os.getpid()}", *options]
    command = [*PRIVATELY, f'{mounts} && exec "$@"', "sh", sys.executable, "-m", "kestrel", *up]
    subprocess.run(command, cwd=folder, check=True)
    try:
        yield Cluster(folder)
    finally:
        Cluster(folder).stop()


@contextmanager
def full(cluster, *disks):
    root = f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{cluster.dir}"
    fillers = [Path(root, disk, "filler") for disk in disks]
    for filler in fillers:
        with suppress(OSError), filler.open("wb", buffering=0) as file:
            while True:
                file.write(bytes(2**16))
    try:
        yield
    finally:
        for filler in fillers:
            filler.unlink()


def write_much_wal(cluster):
    """The worst case: the next WAL file cannot be made."""
    with suppress(psycopg.OperationalError):
        cluster.sql("SELECT pg_logical_emit_message(false, '', repeat('x', 64 * 1024 * 1024), true)")


def test_a_full_catalogue_disk_loses_nothing_and_work_resumes_when_there_is_room(tmp_path):
    with on_small_disks(tmp_path, ["catalogue"], "200m") as cluster:
        with Probe(cluster.database_url, pause=0, row_bytes=1500) as probe:
            with full(cluster, "catalogue"):
                cluster.wait_until(lambda: "No space left on device" in cluster.log("catalogue"))
                write_much_wal(cluster)
                cluster.wait_until(lambda: "PANIC" in cluster.log("catalogue"))
            probe.wait_for_writes()
        assert not probe.lost() and not probe.stale_reads
        cluster.check()


@pytest.mark.parametrize("emptied", [False, True], ids=["record kept", "record emptied by the power loss"])
def test_a_machine_whose_own_folder_is_full_starts_its_watchdog(tmp_path, emptied):
    """A primary's watchdog must answer, and lend its WAL, before the standby may lead."""
    machine = write(tmp_path, MACHINES + some_ports()).machine("127.0.0.11")
    mount = f"mkdir -p disk && mount -t tmpfs -o size=300m none disk && cp -r {machine.root}/. disk"
    if subprocess.run(["env", *PRIVATELY, mount], cwd=tmp_path, capture_output=True).returncode:
        pytest.skip("a small disk needs user namespaces")
    up = [sys.executable, "-m", "kestrel", "up", f"--dir={tmp_path}/disk", f"--until-exit-of={os.getpid()}"]
    command = [*PRIVATELY, f'{mount} && {{ "$@"; read _; exec "$@"; }}', "sh", *up]
    with psutil.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE) as shell:
        disk = Directory(Path(f"/proc/{shell.pid}/root{tmp_path}/disk"))

        def watchdog_runs():
            assert shell.poll() is None
            with suppress(psutil.Error):
                return any("watchdog" in each.cmdline() for each in shell.children(recursive=True))

        def recorded():
            entry = Roster.load(disk).entries.get("catalogue-1-watchdog")
            return entry and entry.find()

        try:
            wait_until(recorded)
            (supervisor := Roster.load(disk).find_supervisor()).terminate()
            wait_until_gone([supervisor])
            if emptied:
                disk.roster.write_bytes(b"")
            with suppress(OSError), (disk.root / "filler").open("wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(2**16))
            shell.stdin.close()
            wait_until(watchdog_runs)
            if emptied:
                (disk.root / "filler").unlink()
            wait_until(recorded)
        finally:
            for process in [*shell.children(recursive=True), shell] if shell.poll() is None else []:
                with suppress(psutil.Error):
                    process.kill()


@pytest.fixture
def replicated(tmp_path):
    """Each node's disk holds its PostgreSQL and its etcd member."""
    with on_small_disks(tmp_path, NODE_NAMES, "700m", *REPLICATED) as cluster:
        with Probe(cluster.database_url, pause=0.002, row_bytes=1500) as probe:
            yield cluster, probe
            probe.wait_for_writes()
            Nodes(cluster).settle()
        assert not probe.lost() and not probe.stale_reads
        cluster.check()


@pytest.mark.parametrize("which", [0, 1], ids=["primary", "standby"])
def test_the_others_carry_on_when_one_node_has_a_full_disk(replicated, which):
    cluster, probe = replicated
    name = Nodes(cluster).settle()[which]
    with full(cluster, name):
        probe.wait_for_writes(3000)


def test_a_node_that_was_short_of_room_before_it_became_the_primary_hands_over(replicated):
    cluster, probe = replicated
    primary, standby, _ = (nodes := Nodes(cluster)).settle()
    disk = Path(f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{cluster.dir}", standby)
    with (disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 120 * 2**20)
    probe.wait_for_writes(500)
    cluster.cli("restart", primary)
    cluster.wait_until(lambda: "is full, so it hands over" in cluster.log(f"{standby}-watchdog"))
    cluster.wait_until(lambda: nodes.view().leader not in (None, standby))
    (disk / "filler").unlink()


def test_the_lead_goes_to_the_third_node_if_both_others_are_short_of_room(replicated):
    cluster, probe = replicated
    primary, standby, spare = (nodes := Nodes(cluster)).settle()
    root = Path(f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{cluster.dir}")
    for name in (standby, primary):
        with (root / name / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(root / name).free - 120 * 2**20)
        probe.wait_for_writes(500)
    cluster.wait_until(lambda: nodes.view().leader == spare)
    for name in (standby, primary):
        (root / name / "filler").unlink()


def test_calls_are_refused_while_all_three_disks_are_full(replicated):
    cluster, _ = replicated
    Nodes(cluster).settle()
    with Client(cluster.profile, patience=0) as client:
        client.token()
        with full(cluster, *NODE_NAMES):
            with pytest.raises(
                ServiceUnavailable, match=r"The catalogue('s disk is full| is not answering| went away)"
            ):
                for number in range(10_000):
                    client.post(f"/dids/demo/set{number}", {"type": "DATASET"})
            write_much_wal(cluster)
    assert "joins afresh" not in cluster.log("supervisor")


def test_no_etcd_member_starts_afresh_when_all_three_disks_are_full(replicated):
    cluster, _ = replicated
    Nodes(cluster).settle()
    members = [f"{name}-etcd" for name in NODE_NAMES]
    first = {member: cluster.processes(member)[0]["pid"] for member in members}

    def died_and_was_started_again(member):
        """It may then die again, or stay up because nothing can be written without the others."""
        deaths = cluster.log(member).count("no space")
        return deaths > 1 or (deaths and any(row["pid"] != first[member] for row in cluster.processes(member)))

    with full(cluster, *NODE_NAMES):
        Nodes(cluster).grow_etcd()  # By itself it needs more room only now and then.
        write_much_wal(cluster)
        cluster.wait_until(lambda: all(map(died_and_was_started_again, members)), 120)
        assert "joins afresh" not in cluster.log("supervisor")


def test_an_etcd_member_with_a_full_disk_keeps_it_although_the_others_could_replace_it(replicated):
    """When all three stop at once, nobody is left to replace one. Disks seldom fill so evenly."""
    cluster, _ = replicated
    name = Nodes(cluster).settle()[2]

    def endings():
        return cluster.log("supervisor").count(f"{name}-etcd ended")

    before = endings()
    with full(cluster, name):
        Nodes(cluster).grow_etcd()
        cluster.wait_until(lambda: endings() > before + 1 or "joins afresh" in cluster.log("supervisor"), 120)
        assert "no space" in cluster.log(f"{name}-etcd") and "joins afresh" not in cluster.log("supervisor")


def test_the_standby_leads_with_all_writes_after_a_power_loss_although_the_primarys_disk_is_full(tmp_path):
    with on_small_disks(tmp_path, NODE_NAMES, "700m", *REPLICATED) as cluster, ExitStack() as no_room:
        primary, standby, spare = (nodes := Nodes(cluster)).settle()
        root = Path(f"/proc/{Roster.load(cluster.directory).supervisor.pid}/root{cluster.dir}")

        def power_lost(name):
            server = family(psutil.Process(postmaster_pid(root / name / "postgres")))  # `held` cannot see in there.
            down.enter_context(cluster.held(f"{name}-patroni", f"{name}-watchdog"))
            for process in server:
                with suppress(psutil.Error):
                    process.kill()
            wait_until_gone(server)

        as_admin(cluster, "SELECT pg_switch_wal()")
        filler = "SELECT pg_logical_emit_message(true, '', repeat('x', {}))"
        as_admin(cluster, filler.format(f"({2**24 - 700_000} - (pg_current_wal_lsn() - '0/0') % {2**24})::int"))
        with ExitStack() as down:
            down.enter_context(cluster.paused(f"{primary}-patroni", f"{primary}-watchdog"))
            power_lost(standby)
            power_lost(spare)
            # As if the standby had confirmed these, and its disk had lost them. They run into another segment.
            cluster.sql(f"SET synchronous_commit = local; {filler.format(2**20)}; CREATE TABLE last AS SELECT 1 a")
            power_lost(primary)
            (root / primary / "postgres/postmaster.pid").unlink()  # Its room would be just enough for a start.
            no_room.enter_context(cluster.held(f"{primary}-etcd"))  # It would die anyway, and free some room by that.
            no_room.enter_context(full(cluster, primary))
        with Probe(cluster.database_url) as probe:
            probe.wait_for_writes()
        assert nodes.view().leader == standby and cluster.sql("SELECT a FROM last") == [{"a": 1}]
        no_room.close()
        nodes.settle()
