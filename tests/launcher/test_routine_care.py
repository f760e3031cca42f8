"""A new database password and a new minor version of PostgreSQL, while callers that never repeat go on."""

import shutil

import psycopg
import pytest

from kestrel.launcher.database import data_folder
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.processes import binaries
from tests.launcher.test_callers import callers
from tests.launcher.test_deploy import some_ports, write
from tests.launcher.test_deployed_cells import running, team
from tests.launcher.test_take_over import Site
from tests.support.cluster import Cluster, wait_until
from tests.support.nodes import STEADY_ROLES
from tests.support.proxy import proxy_before

PATIENT = STEADY_ROLES | {"api.outage_patience": "60s"}  # For a starved machine.
ROTATE = "rotate", "database-password"


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_call_fails_while_the_database_password_is_replaced(tmp_path):
    with Site(tmp_path) as site:
        app, node, old = site.app, site.nodes["catalogue-1"], site.app.database_url
        site.admin.cli("settings", "set", "api.outage_patience=60s")
        assert "one machine's folder" in node.cli(*ROTATE, check=False).stderr
        with proxy_before(app.directory, [site.admin.url]) as url, callers(site.admin, url, app) as go_on:
            assert site.admin.json(*ROTATE) == {"login": "kestrel_2"}
            deploy(tmp_path / "cluster.toml", site.home)  # It keeps the new one.
            for machine in site.nodes.values():
                shutil.copy(site.home.machine(machine.dir.name).plan, machine.directory.plan)
            assert "no catalogue node" in app.cli(*ROTATE, "--admit", check=False).stderr
            node.cli(*ROTATE, "--admit")
            assert "still in use" in node.cli(*ROTATE, "--retire", check=False).stderr
            for machine in (app, *site.nodes.values()):
                machine.cli("upgrade", timeout=400)
                go_on()
            assert node.json(*ROTATE, "--retire") == {"retired": ["kestrel"]}
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            psycopg.connect(old)
        assert app.sql("SELECT session_user, current_user") == [
            {"session_user": "kestrel_2", "current_user": "kestrel"}
        ]
        node.cli("restore", tmp_path / "backups", "--yes", timeout=400)
        assert app.sql("SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname = 'public'") == [
            {"tableowner": "kestrel"}
        ]


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_an_upgrade_replaces_a_process_that_goes_on_with_a_retired_password(tmp_path):
    rest = '[[machines]]\nhosts = ["127.0.0.21"]\nruns = ["api", "stores"]\n'
    home = write(tmp_path, f'grid = "grid.toml"\n{team(0, 11)}{rest}{some_ports()}')
    with running(home, [11, 21]) as (catalogue, api):
        old = [one["pid"] for one in api.processes("api")]
        api.pause("api")  # It neither reports nor ends, like one that looks for a replicated cell's primary.
        Cluster(home.root).cli(*ROTATE)
        catalogue.cli(*ROTATE, "--admit")
        catalogue.cli(*ROTATE, "--retire", "--leaked")
        catalogue.sql("DELETE FROM workers WHERE pid = ANY(%s)", [old])
        api.cli("upgrade", timeout=400)
        assert old and not {one["pid"] for one in api.processes("api")} & set(old)
        assert Cluster(home.root).json("whoami")


@pytest.mark.slow
def test_cells_that_start_with_a_new_password_admit_it_by_themselves(tmp_path):
    rest = '[[machines]]\nhosts = ["127.0.0.21"]\nruns = ["api", "stores"]\n'
    home = write(tmp_path, f'grid = "grid.toml"\ncells = 2\n{team(0, 11)}{team(1, 12)}{rest}{some_ports()}')
    site = Cluster(home.root)
    with running(home, [11, 12, 21]):
        site.cli(*ROTATE)
    with running(home, [11, 12, 21]) as (*catalogues, api):
        assert [one.json(*ROTATE, "--retire")["retired"] for one in catalogues] == [["kestrel"]] * 2
        assert [one["answering"] for one in site.json("cell", "list")] == [True, True]
        assert api.sql("SELECT session_user AS who", cell=1) == [{"who": "kestrel_2"}]


@pytest.mark.slow
def test_a_cell_that_has_yet_to_admit_the_new_password_counts_as_away(tmp_path):
    rest = '[[machines]]\nhosts = ["127.0.0.21"]\nruns = ["api", "stores"]\n'
    home = write(tmp_path, f'grid = "grid.toml"\ncells = 2\n{team(0, 11)}{team(1, 12)}{rest}{some_ports()}')
    site = Cluster(home.root)

    def answering():
        return [one["answering"] for one in site.json("cell", "list")]

    with running(home, [11, 12, 21]) as (first, late, api):
        site.cli(*ROTATE)
        for machine in first, api:
            machine.stop()
            machine.start()
        assert answering() == [True, False]
        late.cli(*ROTATE, "--admit")
        wait_until(lambda: answering() == [True, True], 120)


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_call_fails_while_three_nodes_take_a_minor_version(tmp_path, monkeypatch):
    older, etcd = binaries.install("postgresql 18.1.*").parent, binaries.install(binaries.ETCD).parent
    monkeypatch.delenv("KESTREL_BINARIES", raising=False)
    monkeypatch.setenv("RATTLER_CACHE_DIR", str(binaries._cache().with_name("rattler") / "cache"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    binaries._cache().mkdir()
    for package, prefix in (binaries.POSTGRESQL, older), (binaries.ETCD, etcd):
        (binaries._cache() / binaries._folder_name((package,))).symlink_to(prefix)
    with Cluster(tmp_path / "cluster", PATIENT, grid="[stores.A]", ha=True) as cluster:
        with callers(cluster, cluster.url):
            done = cluster.json("update-postgres", timeout=600)
        assert done["before"] == "18.1" != done["version"] and len(done["restarted"]) == 3
        assert cluster.sql("SHOW server_version") == [{"server_version": done["version"]}]
        assert cluster.json("update-postgres")["restarted"] == []


def test_programs_of_another_major_version_are_refused(tmp_path):
    (tmp_path / "PG_VERSION").write_text("17\n")
    with pytest.raises(LaunchError, match="is of PostgreSQL 17, but"):
        data_folder.require_its_programs(tmp_path)
