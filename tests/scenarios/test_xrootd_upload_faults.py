"""Two jobs that share a ticket at a nearly full XRootD cluster, and a data server that dies under an upload."""

import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from copy import copy
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest
import requests

from kestrel.launcher.planning.certificates import Authority
from tests.scenarios import test_quick_uploads
from tests.scenarios.test_quick_uploads import ACCOUNT, SIZE, adler32_of, listed, new_file, timed_upload, upload
from tests.support.cluster import wait_until
from tests.support.rucio import RucioError
from tests.support.stored import glob_at
from tests.support.xrootd import running_xrootd_cluster, wait_for_marker

pytestmark = pytest.mark.slow

CLUSTER = {"grid": '[stores.HOME]\nsettling = "10min"\n' + ACCOUNT, "settings": {"upload.trust_two_sites": "true"}}
rucio = test_quick_uploads.rucio


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    """It has room for under 100 of these files, so a repeat takes the place of an empty try."""
    folder = tmp_path_factory.mktemp("xrootd")
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    with running_xrootd_cluster(folder / "nodes", cluster.url, identity, servers=2) as servers:
        url = servers[0].site.store.url
        cluster.cli("store", "add", "CLUSTER", "--url", url, "--kind", "xrootd-cluster", "--capacity", "300MB")
        wait_for_marker(cluster, servers)
        wait_until(lambda: cluster.sql("SELECT FROM stores WHERE cardinality(moving_servers) = 2"), 180, every=0.5)
        yield servers


class Job:
    """A client that has its ticket, and takes each further step when it is told to."""

    def __init__(self, cluster, path):
        self._cluster, self._data = cluster, path.read_bytes()
        wanted = {"did": f"mei:{path.name}", "bytes": SIZE, "adler32": adler32_of(path)}
        [self.ticket] = self._post("/v1/uploads", {"store": "CLUSTER", "files": [wanted]})
        self.url = urlsplit(self.ticket["url"])

    def _post(self, route, body):
        with self._cluster.client_as("mei", "secret") as mei:
            return mei.post(route, body)

    def put(self):
        try:
            return requests.put(self.ticket["url"], self._data, verify=self._cluster.ca_file, timeout=30).ok
        except requests.ConnectionError:
            return False

    def begin(self, servers):
        """Sends all but its last byte. Returns the data server."""
        tls = ssl.create_default_context(cafile=self._cluster.ca_file)
        self._door = HTTPSConnection(self.url.hostname, self.url.port, context=tls, timeout=30)
        self._door.request("PUT", f"{self.url.path}?{self.url.query}", self._data[:-1], {"Content-Length": str(SIZE)})
        lying = self.url.path.removeprefix("/data/")
        return wait_until(lambda: next((one for one in servers if (one.site.root / lying).exists()), None))

    def end(self):
        with closing(self._door):
            self._door.send(self._data[-1:])
            return self._door.getresponse().status < 300

    def die(self):
        self._door.close()

    def claim(self):
        [outcome] = self._post("/v1/uploads/finish", {"attempts": [self.ticket["attempt"]], "written": True})
        return outcome["state"]


def assert_kept(cluster, rucio, path):
    assert listed(rucio, path) == {"CLUSTER"}  # Within its settling, so it was synced.
    [row] = rucio.list_replicas([{"scope": "mei", "name": path.name}])
    for store, [url] in row["rses"].items():
        signed = rucio.get_signed_url(store, "https", "read", url)
        assert requests.get(signed, verify=cluster.ca_file, timeout=30).content == path.read_bytes()


def sent_again(cluster, rucio, path, client="kestrel"):
    if client == "kestrel":
        with cluster.client_as("mei", "secret") as mei:
            done = mei.upload([path], to="CLUSTER", dataset="mei:set", patience=20)
        assert done.sent or done.skipped, done
    else:
        upload(cluster, rucio, client, path, "CLUSTER", "set")
    assert_kept(cluster, rucio, path)


def two_jobs(cluster, tmp_path):
    path = new_file(tmp_path)
    first = Job(cluster, path)
    return path, first, copy(first)


def test_the_first_guard_copy_into_a_cluster_takes_seconds(cluster, rucio, servers, tmp_path):
    timed_upload(cluster, rucio, "kestrel", new_file(tmp_path), "HOME", second_rule=False)


def test_a_write_that_a_refused_one_has_deleted_is_not_confirmed(cluster, rucio, servers, tmp_path):
    path, first, second = two_jobs(cluster, tmp_path)
    assert first.put() and not second.put()
    assert not any(glob_at(one.site.root, f"mei/*/{path.name}.*") for one in servers)
    assert first.claim() == "failed"  # So that its client sends it again, and does not wait.
    sent_again(cluster, rucio, path)


def test_a_refused_write_leaves_an_open_one_alone(cluster, rucio, servers, tmp_path):
    path, first, second = two_jobs(cluster, tmp_path)
    first.begin(servers)
    assert not second.put() and first.end()
    wait_until(lambda: first.claim() == "available", every=0.3)
    assert_kept(cluster, rucio, path)


def test_late_writes_do_not_reach_a_confirmed_file(cluster, rucio, servers, tmp_path):
    path, first, second = two_jobs(cluster, tmp_path)
    assert first.put()
    wait_until(lambda: first.claim() == "available", every=0.3)
    assert [second.put(), second.put()] == [True, False]
    second.begin(servers)
    second.die()
    assert second.claim() == "available"
    assert_kept(cluster, rucio, path)


@pytest.mark.parametrize("ending", ["ends", "dies"])
def test_a_claim_that_moves_the_others_open_write_is_not_confirmed(cluster, rucio, servers, tmp_path, ending):
    path, first, second = two_jobs(cluster, tmp_path)
    assert first.put() and not second.put()
    second.begin(servers)
    assert first.claim() != "available"
    if ending == "ends":
        assert second.end()
    else:
        second.die()
    sent_again(cluster, rucio, path)


@pytest.mark.parametrize("client", ["kestrel", "rucio"])
@pytest.mark.parametrize("moved", [False, True])
def test_a_repeat_leaves_a_data_server_that_died_in_mid_upload(cluster, rucio, servers, tmp_path, client, moved):
    job = Job(cluster, path := new_file(tmp_path))
    server = job.begin(servers)
    assert not moved or job.claim() == "pending"
    server.stop()
    job.die()
    try:
        sent_again(cluster, rucio, path, client)
    finally:
        server.rejoin(cluster)
    assert_kept(cluster, rucio, path)


def test_a_repeat_with_no_room_of_its_own_takes_that_of_a_try_at_a_dead_server(cluster, servers, tmp_path):
    job = Job(cluster, path := new_file(tmp_path))
    server = job.begin(servers)
    cluster.cli("store", "set", "CLUSTER", "--capacity", "4MB")
    server.stop()
    job.die()
    try:
        repeat = wait_until(
            lambda: (one := Job(cluster, path)).url.port not in (None, job.url.port) and one, 40, every=1
        )
        assert repeat.put() and repeat.claim() != "failed"
    finally:
        cluster.cli("store", "set", "CLUSTER", "--capacity", "300MB")
        server.rejoin(cluster)


def test_a_write_whose_data_server_dies_before_the_claim_is_confirmed_on_its_return(cluster, rucio, servers, tmp_path):
    job = Job(cluster, path := new_file(tmp_path))
    server = job.begin(servers)
    assert job.end()
    server.stop()
    try:
        assert job.claim() == "pending"
    finally:
        server.rejoin(cluster)
    wait_until(lambda: job.claim() == "available", 90, every=1)
    assert_kept(cluster, rucio, path)


@pytest.mark.parametrize("client", ["kestrel", "rucio"])
def test_jobs_that_race_for_one_path_are_told_of_success_only_for_a_file_that_is_kept(
    cluster, rucio, servers, tmp_path, client
):
    def send(path):
        with cluster.client_as("mei", "secret") as mei:
            done = mei.upload([path], to="CLUSTER", dataset="mei:set", patience=20)
        return bool(done.sent or done.skipped)

    for _ in range(4):
        path = new_file(tmp_path)
        with ThreadPoolExecutor() as pool:
            others = [pool.submit(send, path) for _ in range(2)]
            try:
                upload(cluster, rucio, client, path, "CLUSTER", "set")
            except (AssertionError, RucioError):  # It was refused, or found the file there.
                pass
            else:
                assert_kept(cluster, rucio, path)
            if sum(one.result() for one in others):
                assert_kept(cluster, rucio, path)
        sent_again(cluster, rucio, path)
