"""Jobs of Rucio's client that send one file at once, to a store at which a repeat replaces an empty try."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import requests

from tests.rucio.test_claims import STORE, claim, path_to_write
from tests.rucio.test_own_bytes import EDITED, ORIGINAL, begin, states


@pytest.fixture
def tight(cluster):
    cluster.cli("store", "set", STORE, "--capacity", "50MB")


class Job:
    """It has its URL and its cookie."""

    def __init__(self, cluster, mei, path):
        self._cluster, self._path, self.session = cluster, path, requests.Session()
        with cluster.client_as("mei", "mei-secret") as ours:
            self.session.headers.update({"X-Rucio-Auth-Token": ours.token(), "Connection": "close"})
        signing = {"rse": STORE, "op": "write", "url": path_to_write(mei, path)}
        self._url = self._ask("GET", "credentials/signurl", params=signing).text

    def _ask(self, method, route, **options):
        return self.session.request(
            method, f"{self._cluster.url}/{route}", verify=str(self._cluster.ca_file), **options
        )

    def write(self, data):
        assert requests.put(self._url, data, verify=self._cluster.ca_file)
        return self

    def claim(self):
        return self._ask("PUT", "replicas", json={"rse": STORE, "files": claim(self._path)})


def test_a_claim_awaits_each_path_that_it_may_be_about(cluster, mei, new_file):
    begin(cluster, mei, path := new_file(), "rucio")
    pending = "SELECT FROM replica_notes JOIN dids ON id = file WHERE name = %s AND attempt LIKE '%%pending%%'"
    with ThreadPoolExecutor() as pool, cluster.held("verifier"):
        editor, other = (Job(cluster, mei, path).write(data) for data in (EDITED, ORIGINAL))
        editor.session.cookies.clear()
        cluster.cli("store", "set", STORE, "--no-write")
        waiting = pool.submit(editor.claim)
        cluster.wait_until(lambda: len(cluster.sql(pending, [path.name])) == 2)
        cluster.cli("store", "set", STORE, "--write")
        assert other.claim().ok
        wait([waiting], 2)
    assert not waiting.result().ok


@pytest.mark.parametrize("data", [ORIGINAL, EDITED], ids=["the same", "an edit"])
@pytest.mark.parametrize("cookie", [True, False])
def test_a_replaced_job_is_answered_by_its_own_bytes(cluster, mei, new_file, tight, data, cookie):
    begin(cluster, mei, path := new_file(), "rucio")
    slow = Job(cluster, mei, path)
    cluster.sql("UPDATE signed_uploads SET expires_at = expires_at - interval '10s'")
    quick = Job(cluster, mei, path).write(ORIGINAL)
    assert len(states(cluster, path)) == 1
    if cookie:
        assert quick.claim().ok
    else:
        slow.session.cookies.clear()
    with cluster.held("reaper"):
        assert slow.write(data).claim().ok == (data == ORIGINAL)


def test_a_job_that_has_just_got_its_url_is_not_replaced(cluster, mei, new_file, tight):
    begin(cluster, mei, path := new_file(), "rucio")
    for _ in range(2):
        Job(cluster, mei, path)
    query = "SELECT expires_at FROM signed_uploads WHERE did = %s ORDER BY 1"
    first, second = (row["expires_at"] for row in cluster.sql(query, [f"mei:{path.name}"]))
    assert (second - first).total_seconds() >= 6


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="reaped-rucio-job-is-refused")
def test_a_replaced_job_whose_right_bytes_were_cleaned_up_succeeds(cluster, mei, new_file, tight):
    begin(cluster, mei, path := new_file(), "rucio")
    slow = Job(cluster, mei, path)
    cluster.sql("UPDATE signed_uploads SET expires_at = expires_at - interval '10s'")
    Job(cluster, mei, path).write(ORIGINAL).claim().raise_for_status()
    slow.write(ORIGINAL)

    def cleaned_up():
        cluster.sql("UPDATE loose_paths SET due = catalogue_now()")
        return sum(path.name in str(one) for one in cluster.store_files(STORE)) == 1

    cluster.wait_until(cleaned_up)
    assert slow.claim().ok
