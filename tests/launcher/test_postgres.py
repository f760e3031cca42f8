import os

import asyncpg
import pytest

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries, unprivileged
from tests.support.database import running_server


async def test_the_server_is_durable_and_sorts_bytewise(tmp_path):
    with running_server(tmp_path) as server:
        connection = await asyncpg.connect(server.url())
        assert await connection.fetchval("SHOW fsync") == "on"
        assert await connection.fetchval("SELECT 'Z' < 'a' AND length('é') = 1")
        await connection.close()


async def test_a_wrong_password_is_refused(database_url):
    with pytest.raises(asyncpg.InvalidPasswordError):
        await asyncpg.connect(database_url, password="wrong")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root needs another user id")
def test_root_can_start_the_server_where_user_namespaces_are_forbidden(tmp_path, monkeypatch):
    monkeypatch.setattr(unprivileged, "_wrapper", lambda: unprivileged._WITH_CAPABILITY)
    with running_server(tmp_path) as server:
        assert (server.data / "postmaster.pid").stat().st_uid != 0


def test_a_folder_of_binaries_must_hold_the_program(tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_BINARIES", str(tmp_path))
    with pytest.raises(LaunchError, match="no program 'initdb'"):
        binaries.program("initdb")
