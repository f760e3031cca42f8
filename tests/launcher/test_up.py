import json
import os
import signal
import socket
import subprocess
import sys
from urllib.parse import urlsplit

import psutil
import pytest

from kestrel.client import Client
from kestrel.launcher.processes.roster import Roster, Running

GRID = """
[stores.HOT]
standin = { processes = 2, rate = "100MB/s" }
[stores.COLD]
type = "tape"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID, "settings": {"processes.mover": 2, "audit.grace": "5s"}}


def kestrel(*arguments):
    return subprocess.run([sys.executable, "-m", "kestrel", *map(str, arguments)], capture_output=True, text=True)


def pids(cluster, which=None):
    """Each with its start, since a busy machine gives an id out again within a minute."""
    return {Running.of(row["pid"]) for row in cluster.processes(which)} - {None}


def alive(running):
    return running.find() is not None


def signs_in(cluster):
    with Client(cluster.profile) as client:
        return client.token()


def setting(cluster, key):
    return cluster.sql("SELECT value FROM settings WHERE key = %s", [key])[0]["value"]


def test_ps_lists_each_part_as_a_process_of_its_own(cluster):
    rows = cluster.json("ps")
    assert len({row["pid"] for row in rows}) == len(rows)
    [catalogue] = [row for row in rows if row["role"] == "catalogue"]
    assert catalogue["primary"] and psutil.Process(catalogue["pid"]).name() == "postgres"
    stores = [(row["name"], row["root"]) for row in rows if row["role"] == "store"]
    assert sorted(stores) == [(name, str(cluster.store_root(name))) for name in ("COLD", "HOT", "HOT")]


def test_other_users_can_read_neither_the_files_nor_the_logs(cluster):
    assert [(cluster.dir / name).stat().st_mode & 0o077 for name in ("stores", "logs")] == [0, 0]


def test_no_password_shows_in_a_command_line_or_a_log(cluster):
    secrets = [urlsplit(cluster.database_url).password, cluster.profile.password]
    seen = [" ".join(psutil.Process(one.pid).cmdline()) for one in pids(cluster)]
    seen += [path.read_text() for path in (cluster.dir / "logs").iterdir()]
    assert not [text for text in seen for secret in secrets if secret in text]


@pytest.mark.parametrize("which", ["api", "catalogue", "COLD"])
def test_a_process_that_dies_is_started_again(cluster, which):
    before = pids(cluster, which)
    cluster.kill(which)
    cluster.wait_until(lambda: pids(cluster, which) - before)
    assert signs_in(cluster)


def test_a_second_up_leaves_a_running_cluster_alone(cluster):
    before = pids(cluster, "api")
    assert cluster.json("up", "--detach")["url"] == cluster.url
    refused = cluster.cli("up", "--detach", "--set", "processes.api=2", check=False)
    assert refused.returncode == 1 and "already running" in refused.stderr
    assert pids(cluster, "api") == before


def test_fault_names_a_store_that_it_does_not_know(cluster):
    assert "Did you mean COLD?" in cluster.cli("fault", "COLT", "down", check=False).stderr
    assert cluster.cli("fault", "COLD", "sideways", check=False).returncode == 2
    assert cluster.json("fault", "COLD", "ok") == {"store": "COLD", "fault": "ok"}


def test_resuming_keeps_the_ports_and_what_operators_changed(cluster):
    url, before = cluster.url, pids(cluster)
    cluster.sql("UPDATE settings SET value = '9d' WHERE key = 'audit.grace'")
    cluster.sql("DELETE FROM limits")
    cluster.pause("api")
    cluster.stop()
    assert not any(map(alive, before)) and cluster.json("ps") == []
    assert "`kestrel up` resumes it" in cluster.cli("status", check=False).stderr

    with socket.create_server(("127.0.0.1", urlsplit(url).port)):
        assert f"needs port {urlsplit(url).port}" in cluster.cli("up", "--detach", check=False).stderr
    cluster.start(settings={"audit.every": "never"})
    assert cluster.url == url
    assert (setting(cluster, "audit.grace"), setting(cluster, "audit.every")) == ("9d", "never")
    assert cluster.sql("SELECT * FROM limits") == []


def test_a_grid_that_the_catalogue_refuses_changes_nothing(cluster, tmp_path):
    (tmp_path / "grid.toml").write_text('[stores.NEW]\n[accounts.root]\nquotas = { "(" = "1TB" }')
    cluster.stop()
    assert cluster.cli("up", "--detach", "--grid", tmp_path / "grid.toml", check=False).returncode == 1
    assert cluster.json("ps") == []
    cluster.start()
    assert (
        sorted(cluster.stores)
        == sorted(row["name"] for row in cluster.sql("SELECT name FROM stores"))
        == ["COLD", "HOT"]
    )


def test_up_clears_what_a_killed_supervisor_left(cluster):
    orphans = pids(cluster)
    supervisor = Roster.load(cluster.directory).supervisor
    os.kill(supervisor.pid, signal.SIGKILL)
    cluster.wait_until(lambda: not alive(supervisor))
    cluster.start()
    assert not any(map(alive, orphans))
    assert signs_in(cluster)


def test_a_given_database_is_used_and_no_server_is_started(start_cluster, database_url):
    cluster = start_cluster(grid="[stores.ONE]", database_url=database_url)
    assert cluster.processes("catalogue") == []
    supervisor = Roster.load(cluster.directory).supervisor
    assert urlsplit(database_url).password not in " ".join(psutil.Process(supervisor.pid).cmdline())
    assert cluster.database_url == database_url and cluster.sql("SELECT name FROM stores") == [{"name": "ONE"}]


def test_a_new_folder_applies_no_grid_to_a_catalogue_that_exists(start_cluster, database_url):
    first = start_cluster(grid="[stores.ONE]", database_url=database_url)
    start_cluster(database_url=database_url)
    assert first.sql("SELECT name FROM stores") == [{"name": "ONE"}]


@pytest.mark.parametrize(
    ("arguments", "grid", "message"),
    [
        (["--set", "proceses.mover=2"], "", "Did you mean processes.mover?"),
        (["--set", "audit.grase=5s"], "", "Did you mean audit.grace?"),
        (["--set", "processes.api=many"], "", "not a whole number"),
        (["--ha", "--database-url", "postgresql://localhost/x"], "", "only one of them"),
        (["--database-url", "postgresql://me:pass/word@localhost/x"], "", "percent-encoded"),
        (["--database-url", "postgresql://me:secret@127.0.0.1:1/x"], "", "PGPASSWORD"),
        (["--database-url", "postgresql://me@127.0.0.1:1/x?password=secret"], "", "PGPASSWORD"),
        ([], "[stores.A]\nstandin = { dealy = '1s' }", "Did you mean delay?"),
        ([], "[stores.A]\nstandin = { rate = 'fast' }", "store A: 'fast' is not a size"),
        ([], "[stores.'../A']", "../A"),
    ],
)
def test_bad_input_is_named_and_nothing_is_made(tmp_path, arguments, grid, message):
    (tmp_path / "grid.toml").write_text(grid)
    result = kestrel(
        "up", "--detach", "--json", "--dir", tmp_path / "new", "--grid", tmp_path / "grid.toml", *arguments
    )
    assert result.returncode == 1 and message in json.loads(result.stdout)["message"]
    assert not (tmp_path / "new").exists()
