"""A cluster file, and its machines as folders on loopback addresses of their own."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.certificates import hosts_of
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import programs
from kestrel.launcher.processes.roster import Roster, wait_until_gone
from kestrel.model.errors import InvalidObject
from kestrel.model.node import ROLES
from tests.support.cluster import Cluster, wait_until
from tests.support.nodes import Nodes
from tests.support.ports import for_cluster_file
from tests.support.traffic import GRID, Traffic

MACHINES = """
grid = "grid.toml"
[[machines]]
hosts = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
runs = ["catalogue"]
settings = { backup.to = "" }
[[machines]]
hosts = ["127.0.0.21", "127.0.0.22"]
runs = ["api", "daemons"]
[[machines]]
hosts = ["127.0.0.31", "127.0.0.32"]
runs = ["stores"]
"""
READER = '[[machines]]\nhosts = ["127.0.0.41"]\nruns = ["reader"]\nreads = ["A"]\n'


def write(folder, machines=MACHINES, grid=GRID):
    (folder / "grid.toml").write_text(grid)
    (folder / "cluster.toml").write_bytes(machines if isinstance(machines, bytes) else machines.encode())
    deploy(folder / "cluster.toml", home := Directory(folder / "home"))
    return home


def some_ports():
    ports = for_cluster_file().items()
    return "[ports]\n" + "".join(f"{name} = {port}\n" for name, port in ports)


def contents(machine):
    return {path: path.read_text() for path in machine.root.rglob("*") if path.is_file()}


def test_a_machine_gets_only_the_secrets_that_it_needs(tmp_path):
    home = write(tmp_path)
    node, api, store = (home.machine(f"127.0.0.{last}") for last in (11, 21, 31))
    plan = Plan.load(node)
    secrets = {
        "root": plan.founding.root_password,
        "admin": plan.catalogue.admin_password,
        "owner": plan.catalogue.password,
    }
    for machine, expected in [(api, {"owner"}), (store, set())]:
        assert {name for name, secret in secrets.items() if secret in "".join(contents(machine).values())} == expected
        assert not machine.consensus_identity.folder.exists()


def test_a_readers_machine_is_entered_at_its_stores_and_has_no_way_into_the_catalogue(tmp_path):
    home = write(tmp_path, MACHINES + READER)
    founding, plan = Plan.load(home.machine("127.0.0.11")).founding, Plan.load(machine := home.machine("127.0.0.41"))
    entry = founding.contents.grid.stores["A"]
    [program] = programs.stores(plan, machine)[:1]
    assert entry.readers == ["https://127.0.0.41:8444"] and "127.0.0.41" in hosts_of(machine.identity)
    assert (program.role, program.environment["KESTREL_STORE_URLS"]) == ("reader", entry.url)
    assert plan.catalogue is None and founding.root_password not in "".join(contents(machine).values())


def test_an_api_name_that_is_added_later_is_in_the_certificates_of_the_api(tmp_path):
    write(tmp_path)
    home = write(tmp_path, f'api_name = "data.example.org"{MACHINES}')
    named = [
        last for last in (11, 21, 22, 31) if "data.example.org" in hosts_of(home.machine(f"127.0.0.{last}").identity)
    ]
    assert named == [21, 22]


def test_deploying_again_moves_no_store_and_changes_no_secret(tmp_path):
    home = write(tmp_path)
    before = [contents(home.machine(f"127.0.0.{last}")) for last in (21, 31, 32)]
    write(tmp_path, MACHINES.replace('["127.0.0.31"', '["127.0.0.30", "127.0.0.31"'), "[stores.NEW]\n" + GRID)
    assert [contents(home.machine(f"127.0.0.{last}")) for last in (21, 31, 32)] == before
    assert list(Plan.load(home.machine("127.0.0.30")).standins) == ["NEW"]


def test_deploying_twice_before_the_first_start_founds_the_same_grid(tmp_path):
    def stores():
        plans = map(Plan.load, write(tmp_path).machines())
        return next(plan.founding.contents.grid.stores for plan in plans if plan.founding)

    first = stores()
    assert "standin" in {entry.kind for entry in first.values()}
    assert stores() == first


def test_deploying_again_keeps_the_issuer_unless_another_is_stated(tmp_path):
    def issuer(*lasts, settings=""):
        machines = MACHINES.replace('["127.0.0.21", "127.0.0.22"]', str([f"127.0.0.{last}" for last in lasts]))
        return Plan.load(write(tmp_path, settings + machines).machine("127.0.0.31")).api_url

    assert issuer(21, 22) == issuer(22, 21) == "https://127.0.0.21:8443"
    with pytest.raises(InvalidObject, match="would run no API"):
        issuer(22)
    other = "https://127.0.0.22:8443"
    assert issuer(22, settings=f'settings.tokens.issuer = "{other}"') == issuer(23, 22) == other


def test_deploying_again_keeps_each_nodes_name_whatever_the_order(tmp_path):
    def names(*lasts):
        hosts = [f"127.0.0.{last}" for last in lasts]
        home = write(tmp_path, MACHINES.replace('["127.0.0.11", "127.0.0.12", "127.0.0.13"]', str(hosts)))
        return [Plan.load(home.machine(host)).catalogue.hosted[0][-1] for host in hosts]

    assert names(11, 12, 13) == ["1", "2", "3"]
    assert names(12, 13, 11) == ["2", "3", "1"]
    assert names(14, 13, 11) == ["2", "3", "1"]
    assert names(12, 14, 11) == ["3", "2", "1"]


def test_a_machine_does_not_start_as_another_node_than_it_has_been(tmp_path):
    machine = write(tmp_path).machine("127.0.0.11")
    (machine.root / "catalogue-2.joined").touch()
    refused = Cluster(machine.root).cli("up", "--detach", f"--until-exit-of={os.getpid()}", check=False, timeout=30)
    assert refused.returncode == 1 and "has been catalogue-2" in refused.stderr


@pytest.mark.slow
def test_two_replacements_found_no_catalogue_and_the_third_does_not_guess(tmp_path):
    home = write(tmp_path, MACHINES + some_ports())
    *replaced, third = machines = [Cluster(tmp_path / host) for host in ("127.0.0.11", "127.0.0.12", "127.0.0.13")]

    def install(machine):
        shutil.rmtree(machine.dir, ignore_errors=True)
        shutil.copytree(home.machine(machine.dir.name).root, machine.dir)

    def start(machine):
        with (machine.dir / "said").open("w") as said:
            argv = [sys.executable, "-m", "kestrel", "up", f"--until-exit-of={os.getpid()}"]
            return subprocess.Popen(argv, env=machine.environment, stdout=said, stderr=said)

    def says(machine, words):
        wait_until(lambda: words in (machine.dir / "said").read_text(), 120, what=f"it says {words!r}")

    started = []
    with ThreadPoolExecutor(3) as threads:
        try:
            list(threads.map(install, machines))
            list(threads.map(Cluster.start, machines))
            list(threads.map(Cluster.stop, machines))
            list(threads.map(install, replaced))
            shutil.rmtree(third.directory.etcd_data("catalogue-3"))  # Or it might win the others over to what it knew.
            started += map(start, [*replaced, third])
            says(third, "it has had a catalogue, but etcd knows of none")
            for machine in replaced:
                says(machine, "only once catalogue-3 has said that it never had one")
            assert [len(list(machine.dir.glob("*/postgres"))) for machine in machines] == [0, 0, 1]
            assert not third.processes("catalogue")
        finally:
            list(threads.map(Cluster.stop, machines))
            for process in started:
                process.wait()


def test_a_file_saved_on_windows_gives_the_same_machines(tmp_path):
    assert len(write(tmp_path, MACHINES.replace("\n", "\r\n").encode("utf-8-sig")).machines()) == 7


@pytest.mark.parametrize(
    ("machines", "message"),
    [
        (MACHINES.replace('backup.to = ""', ""), "does not say where 127.0.0.11 backs the catalogue up"),
        (MACHINES + READER.replace('"A"', '"Z"'), "no store 'Z'"),
        (MACHINES + READER.replace('"A"', ""), "needs both"),
        (MACHINES.encode("utf-16"), "not UTF-8"),
        (MACHINES.replace(', "127.0.0.13"', ""), "on 2 hosts. It needs exactly 3"),
        (MACHINES.replace("0.22", "0.21"), "127.0.0.21 2 times"),
        (MACHINES.replace("127.0.0.22", "../x"), "hosts"),
        (MACHINES.replace("runs", "run", 1), "unknown field `run`"),
        (MACHINES.replace('["stores"]', '["api"]'), "The store A has no url"),
        (MACHINES + "settings = { audit.grace = '1d' }", "setting of the whole cluster"),
    ],
)
def test_a_wrong_file_is_explained_and_nothing_is_written(tmp_path, machines, message):
    with pytest.raises(InvalidObject, match=message):
        write(tmp_path, machines)
    assert not (tmp_path / "home").exists()


def test_a_new_cluster_with_several_real_stores_must_say_where_guard_copies_may_go(tmp_path):
    grid = "".join(f'[stores.{name}]\nurl = "https://{name}.example.org/"\n' for name in ("A", "B"))
    with pytest.raises(InvalidObject, match="guard_stores"):
        write(tmp_path, grid=grid)
    write(tmp_path, MACHINES + '[settings]\nupload.guard_stores = "A"', grid)
    write(tmp_path, grid=grid)  # It was asked once.


@pytest.mark.slow
def test_the_cluster_works_on_without_its_primary_and_one_api_machine(tmp_path):
    home = write(tmp_path, MACHINES + some_ports())
    machines = {machine.root.name: Cluster(machine.root) for machine in home.machines()}
    roots = [each.store_root(store) for each in machines.values() for store in each.stores]
    try:
        with ThreadPoolExecutor(len(machines)) as threads:
            list(threads.map(Cluster.start, machines.values()))
        with Traffic(home.client_config, roots, tmp_path) as traffic:
            [primary] = [each for each in machines.values() if any(row.get("primary") for row in each.processes())]
            with primary.held("catalogue", "etcd", "watchdog"), machines["127.0.0.21"].held(*ROLES):
                traffic.wait_for_more()
        password = Plan.load(primary.directory).catalogue.password  # All three nodes tried to create its role.
        assert not [log for log in home.root.rglob("*.log") if password in log.read_text()]
    finally:
        for machine in machines.values():
            machine.stop()


@pytest.mark.slow
def test_any_two_machines_are_enough_after_one_was_stopped_after_another(tmp_path):
    """Each stop is a failover, and the last node would be left as the only one that may lead."""
    home = write(tmp_path, MACHINES + some_ports())
    machines = dict(zip(NODE_NAMES, (Cluster(home.machine(f"127.0.0.{n}").root) for n in (11, 12, 13)), strict=True))
    with ThreadPoolExecutor(3) as threads:
        try:
            list(threads.map(Cluster.start, machines.values()))
            first, second, last = (machines[name] for name in Nodes(machines[NODE_NAMES[0]]).settle())
            first.sql("CREATE TABLE acknowledged ()")
            first.stop()
            assert "hands over to" in first.log("supervisor")
            second.stop()
            last.stop()
            starts = [threads.submit(machine.start) for machine in (first, second)]
            assert not wait(starts, 120).not_done, "they wait for the third"
            first.sql("INSERT INTO acknowledged DEFAULT VALUES")
        finally:
            with ThreadPoolExecutor(3) as others:
                list(others.map(Cluster.stop, machines.values()))


@pytest.mark.slow
def test_any_two_machines_are_enough_after_stops_that_overlap(tmp_path):
    home = write(tmp_path, MACHINES + some_ports())
    machines = dict(zip(NODE_NAMES, (Cluster(home.machine(f"127.0.0.{n}").root) for n in (11, 12, 13)), strict=True))
    with ThreadPoolExecutor(3) as threads:
        try:
            list(threads.map(Cluster.start, machines.values()))
            order = (nodes := Nodes(machines[NODE_NAMES[0]])).settle()
            first, second, last = (machines[name] for name in order)
            first.sql("CREATE TABLE acknowledged ()")
            slow, later = (Roster.load(each.directory).find_supervisor() for each in (first, second))
            member = Roster.load(second.directory).entries[f"{order[1]}-etcd"].find()
            nodes.note(f"leaving/{order[0]}", b"")  # As if it had found all settled, and were slow to go.
            later.terminate()
            assert not wait_until_gone([member], 6), "it did not wait for its turn"
            slow.terminate()
            last.stop()
            wait_until_gone([slow, later])
            starts = [threads.submit(machine.start) for machine in (first, last)]
            assert not wait(starts, 120).not_done, "they wait for the second"
            first.sql("INSERT INTO acknowledged DEFAULT VALUES")
        finally:
            with ThreadPoolExecutor(3) as others:
                list(others.map(Cluster.stop, machines.values()))


def test_the_example_is_a_valid_cluster_file(tmp_path):
    machines = deploy(Path(__file__).parents[2] / "deploy" / "cluster.toml", Directory(tmp_path))
    assert Plan.load(machines[-1]).processes_in(0)["api"] == 4
