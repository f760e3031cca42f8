import asyncio
import os

import asyncpg
import pytest

from kestrel.launcher.database import checkpoints
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries, unprivileged
from tests.support.database import running_server
from tests.support.rig import eventually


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


async def test_a_burst_of_writes_is_followed_by_a_checkpoint_and_a_steady_load_is_not(tmp_path, monkeypatch):
    assert not any(checkpoints.is_due(300 * rate, rate) for rate in (10**4, 10**6, 10**8))
    monkeypatch.setattr(checkpoints, "_WORTH_IT", 2**20)
    with running_server(tmp_path) as server:
        async with connected(server.url()) as connection:
            await connection.execute("CHECKPOINT")
            end = await connection.fetchval("SELECT pg_logical_emit_message(true, '', repeat('x', 4000000))")
            tending = asyncio.create_task(checkpoints.after_bursts(server.url()))
            await eventually(lambda: connection.fetchval("SELECT redo_lsn >= $1 FROM pg_control_checkpoint()", end))
            tending.cancel()
