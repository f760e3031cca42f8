"""A claim by Rucio's client names no path. It is about the one that was last signed for its account."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import requests

from tests.rucio.test_daily_work import did, item, replicas
from tests.rucio.test_repeats import await_copy, begin_upload, settling
from tests.support.rucio import RucioError

STORE = "GENEVA_DISK"


def path_to_write(mei, path):
    (url,) = mei.lfns2pfns(STORE, [f"mei:{path.name}"], operation="write").values()
    return url


def write(cluster, mei, path, content):
    url = path_to_write(mei, path)
    assert requests.put(mei.get_signed_url(STORE, "kestrel", "write", url), content, verify=cluster.ca_file)
    return url


def claim(path):
    return [did(path) | {"state": "A"}]


def test_a_claim_at_a_silent_store_is_not_noted_for_a_path_that_was_only_looked_up(cluster, mei, new_file):
    begin_upload(cluster, mei, path := new_file(), finished=False)
    with cluster.held("verifier"):
        assert write(cluster, mei, path, path.read_bytes()) != path_to_write(mei, path)
        with cluster.paused("store"):  # Once it answers, the API's own check ends the upload, and the note goes.
            with pytest.raises(RucioError, match="Keep your own copy"):
                mei.update_replicas_states(STORE, claim(path))
            noted = "SELECT incarnation FROM {} JOIN dids ON id = file WHERE name = %s"
            [signed] = cluster.sql(noted.format("signed_uploads"), [path.name])
            assert cluster.sql(
                noted.format("replica_notes") + " AND attempt LIKE '%%pending%%word%%'", [path.name]
            ) == [signed]
    cluster.wait_until(lambda: all(one["state"] == "ok" for one in cluster.client.get("/v1/status")["stores"]))


def test_a_late_claim_of_a_failed_upload_does_not_pass_for_an_earlier_one(cluster, mei, new_file):
    def rows():
        there = "SELECT r.state FROM replicas r JOIN dids d ON d.id = file JOIN stores s ON s.id = store"
        return cluster.sql(f"{there} WHERE d.name = %s AND s.name = %s", [path.name, STORE])

    cluster.cli("settings", "set", "upload.keep=0s")
    begin_upload(cluster, mei, path := new_file(), finished=True)
    mei.add_replication_rule([did(path)], 1, "CHICAGO_DISK")
    cluster.wait_until(lambda: not rows())
    mei.update_replicas_states(STORE, claim(path))

    write(cluster, mei, path, bytes(3000))
    for refusal in ("FileConsistencyMismatch", "ReplicaNotFound"):  # As if the first answer had been lost.
        with pytest.raises(RucioError, match=f"^{refusal}"):
            mei.update_replicas_states(STORE, claim(path))


@pytest.mark.parametrize("differs", [None, "X-Rucio-Auth-Token", "X-Rucio-Script", "X-Forwarded-For"])
def test_a_file_is_hidden_only_from_the_client_that_has_just_listed_its_scopes(cluster, mei, new_file, differs):
    """A proxy may send the calls of several clients over one connection."""

    def headers(n):
        login = {"X-Rucio-Account": "mei", "X-Rucio-Username": "mei", "X-Rucio-Password": "mei-secret"}
        token = pooled.get(f"{cluster.url}/auth/userpass", headers=login, verify=ca).headers["X-Rucio-Auth-Token"]
        return {"X-Rucio-Auth-Token": token, "X-Rucio-Script": f"job{n}.py", "X-Forwarded-For": f"192.0.2.{n}"}

    begin_upload(cluster, mei, path := new_file(), finished=True)
    ca = str(cluster.ca_file)
    with requests.Session() as pooled:
        first, other = headers(1), headers(2)
        second = first | ({differs: other[differs]} if differs else {})
        assert pooled.get(f"{cluster.url}/accounts/mei/scopes/", headers=first, verify=ca)
        answer = pooled.get(f"{cluster.url}/dids/mei/{path.name}/meta", headers=second, verify=ca)
    assert answer.status_code == (200 if differs else 404)


@pytest.mark.parametrize("same_client", [True, False])
def test_an_upload_is_told_by_its_listing_of_scopes_where_no_connection_is_kept(cluster, mei, new_file, same_client):
    login = {"X-Rucio-Account": "mei", "X-Rucio-Username": "mei", "X-Rucio-Password": "mei-secret"}
    get = partial(requests.get, verify=cluster.ca_file)
    token = {"X-Rucio-Auth-Token": get(f"{cluster.url}/auth/userpass", headers=login).headers["X-Rucio-Auth-Token"]}
    begin_upload(cluster, mei, path := new_file(), finished=True)
    assert get(f"{cluster.url}/accounts/mei/scopes/", headers=token | {"X-Rucio-Script": path.name})
    asking = token | {"X-Rucio-Script": path.name if same_client else "another"}
    assert get(f"{cluster.url}/dids/mei/{path.name}/meta", headers=asking).status_code == (404 if same_client else 200)


def test_an_upload_whose_dataset_is_closed_while_it_settles_reports_a_failure(cluster, mei, new_file, dataset):
    path = new_file()
    with ThreadPoolExecutor() as pool:
        with settling(cluster):
            upload = pool.submit(mei.upload, [item(path, dataset)])
            await_copy(cluster, path)
            cluster.cli("dataset", "close", f"mei:{dataset}")
        with pytest.raises(RucioError, match=r"^NoFilesUploaded"):
            upload.result()
    assert not mei.list_files("mei", dataset) and replicas(mei, path)["states"] == {STORE: "AVAILABLE"}
