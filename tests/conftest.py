import os
import shutil
import sys
from contextlib import ExitStack

import hypothesis
import pytest

from kestrel.net.clock import clock
from tests.support import clocks, packing
from tests.support.cluster import Cluster
from tests.support.database import fresh_database, running_server

# Tests start thousands of processes, and without bytecode each would compile Kestrel anew.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
sys.dont_write_bytecode = False

# The properties say nothing of speed, and a busy machine stalls any example now and then.
# Like the simulation's seeds, their examples replay. `--hypothesis-profile=new` draws others each time.
for profile in "new", "replayed":
    hypothesis.settings.register_profile(
        profile,
        deadline=None,
        suppress_health_check=[hypothesis.HealthCheck.too_slow],
        derandomize=profile == "replayed",
    )
hypothesis.settings.load_profile("replayed")

Cluster.ahead = clocks.CLUSTERS_AHEAD

pytest_plugins = ["tests.support.longest_first"]


def pytest_addoption(parser):
    parser.addoption("--cells", type=int, default=1, help="Give each cluster and API so many cells, and random births.")
    parser.addoption("--packed", action="store_true", help="Pack files as soon as can be, in clusters and in rigs.")


def pytest_configure(config):
    Cluster.cells = config.getoption("cells")
    Cluster.usual = packing.EAGER if config.getoption("packed") else {}
    if hasattr(config, "workerinput"):
        # Linux shares the cores out among sessions, and each daemon and each PostgreSQL backend has its own.
        # All the workers, with their stores and clients, would else get as much together as one of those.
        os.setsid()


def pytest_runtest_setup(item):
    if Cluster.cells > 1 and item.get_closest_marker("one_cell"):
        pytest.skip("it is about one database")


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Importing Patroni sets the process's umask, and the modes of files matter to other tests."""
    os.umask(mask := os.umask(0o022))
    try:
        return (yield)
    finally:
        os.umask(mask)


@pytest.fixture(autouse=True)
def eager_packing(request):
    with ExitStack() as stack:
        if request.config.getoption("packed") and not request.node.get_closest_marker("loose"):
            stack.enter_context(packing.after_each_transaction())
            stack.enter_context(packing.seeing_all())
        yield


@pytest.fixture(autouse=True)
def own_clock():
    """This process's clock follows the catalogue that it last read, and the next test may have none."""
    yield
    clock.__init__()


@pytest.fixture(scope="session")
def postgres_server(tmp_path_factory):
    folder = tmp_path_factory.mktemp("postgres")
    with running_server(folder, durable=False, cells=3) as server:
        yield server
    shutil.rmtree(server.data)


@pytest.fixture
def database_url(postgres_server):
    """A fresh, empty database. For a wider scope, use `fresh_database(postgres_server)`."""
    with fresh_database(postgres_server) as url:
        yield url


@pytest.fixture(scope="module")
def cluster(request, tmp_path_factory):
    """One cluster for a whole module, which may define CLUSTER = {"settings": ..., "grid": ..., "ha": ...}."""
    with Cluster(tmp_path_factory.mktemp("cluster"), **getattr(request.module, "CLUSTER", {})) as running:
        yield running


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters for this test alone. Takes the arguments of Cluster, without the folder."""
    with ExitStack() as stack:
        yield lambda *args, **kwargs: stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster"), *args, **kwargs))
