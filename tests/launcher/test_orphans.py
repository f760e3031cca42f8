"""A backend that outlives its postmaster holds the shared memory, and PostgreSQL will not start beside it."""

from contextlib import closing, contextmanager, suppress

import psutil
import psycopg
import pytest

from kestrel.launcher.database.postgres import Sizing
from kestrel.launcher.processes import roster
from tests.support.cluster import wait_until
from tests.support.database import running_server
from tests.support.nodes import Nodes


@contextmanager
def stuck_backend(url):
    """Yields it and its postmaster. Like one that waits for a dead process's lock, it never ends by itself."""
    with closing(psycopg.connect(url, target_session_attrs="primary")) as connection:
        backend = psutil.Process(connection.info.backend_pid)
        backend.suspend()
        try:
            yield backend, backend.parent()
        finally:
            with suppress(psutil.NoSuchProcess):
                backend.kill()


def test_a_start_ends_the_orphans_of_its_own_data_folder_only(tmp_path):
    (own := tmp_path / "own").mkdir()
    (other := tmp_path / "other").mkdir()
    with (
        running_server(own) as server,
        running_server(other) as neighbour,
        stuck_backend(server.url()) as (backend, postmaster),
        stuck_backend(neighbour.url()) as (spared, parent),
    ):
        assert roster.orphans(server.data) == []
        for process in (postmaster, parent):
            process.kill()
        roster.wait_until_gone([postmaster, parent])
        server.prepare(Sizing())
        assert roster.wait_until_gone([backend], 0) and not roster.wait_until_gone([spared], 0)


@pytest.mark.slow
def test_a_node_comes_back_although_a_backend_outlived_its_server(start_cluster):
    cluster = start_cluster(ha=True, grid="[stores.ONE]")
    (nodes := Nodes(cluster)).settle()
    with stuck_backend(cluster.database_url) as (backend, postmaster):
        postmaster.kill()
        wait_until(lambda: roster.wait_until_gone([backend], 0), what="the orphan is gone")
        nodes.settle()
