"""A command acts on what it was told to, and a slip or a failure does no lasting harm."""

import os
import shutil

import psycopg
import pytest

from kestrel.catalogue.db.migrate import migrate
from kestrel.launcher.database.postgres import with_database
from kestrel.model.errors import KestrelError
from tests.launcher.test_belonging import refusal

CLUSTER = {"grid": "[stores.ONE]"}


def test_a_folder_that_is_named_outweighs_the_environments_catalogue(cluster, database_url, tmp_path):
    env = cluster.environment | {"KESTREL_DATABASE_URL": database_url}
    cluster.cli("migrate", "--dir", cluster.dir, env=env)
    assert "no cluster in" in cluster.cli("migrate", "--dir", tmp_path, env=env, check=False).stderr
    with psycopg.connect(database_url) as other:
        assert other.execute("SELECT to_regclass('migrations')").fetchall() == [(None,)]
    cluster.cli("rotate", "keys", "--dir", cluster.dir, env=env)
    assert len(cluster.sql("SELECT id FROM signing_keys")) == 2
    assert "Applied" in cluster.cli("migrate", env=env).stdout


def test_a_step_of_the_authority_that_failed_is_not_skipped(cluster, tmp_path):
    for name in ("authorities", "tls"):
        shutil.copytree(cluster.dir / name, tmp_path / name)
    rotate = "rotate", "certificates", "--authority", "--dir", tmp_path
    for step in (1, 2, 3, 1):
        (tmp_path / "plan.json").write_text("{")
        assert "is damaged" in cluster.cli(*rotate, check=False).stderr
        shutil.copy(cluster.directory.plan, tmp_path)
        assert cluster.json(*rotate) == {"step": step}


def test_no_stand_in_takes_the_place_of_a_real_store(cluster, start_cluster, tmp_path):
    cluster.cli("store", "add", "REAL", "--url", url := "https://127.0.0.1:1/data/")
    cluster.cli("store", "set", "ONE", "--kind", "xrootd")
    cluster.cli("backup", tmp_path / "backup")
    cluster.stop()
    (grid := tmp_path / "grid.toml").write_text("[stores.ONE]\n[stores.REAL]")
    assert f"REAL is at {url}" in refusal(cluster, "--grid", grid)
    cluster.start("--grid", cluster.dir / "grid.toml")
    assert cluster.sql("SELECT kind FROM stores WHERE name = 'ONE'") == [{"kind": "xrootd"}]
    new = start_cluster(grid="[stores.REAL]")
    new.cli("restore", tmp_path / "backup", "--yes")
    for each in (cluster, new):
        assert each.sql("SELECT url FROM stores WHERE name = 'REAL'") == [{"url": url}]


async def test_no_catalogue_is_founded_in_a_database_that_cannot_hold_all_text(postgres_server):
    name = f"latin_{os.getpid()}"
    with psycopg.connect(postgres_server.url(), autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {name} TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'")
        with pytest.raises(KestrelError, match="LATIN1"):
            await migrate(with_database(postgres_server.url(), name))
        admin.execute(f"DROP DATABASE {name} WITH (FORCE)")
