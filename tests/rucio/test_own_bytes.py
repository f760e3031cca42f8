"""An upload succeeds only if its own bytes are the file's, whichever client sends what else under that name."""

import hashlib
import os
import zlib
from functools import partial

import pytest
import requests

from tests.rucio.test_claims import STORE, claim, path_to_write, write
from tests.rucio.test_daily_work import did, item, replicas
from tests.support.rucio import RucioError

BODY = os.urandom(1_100_000)  # More than is read anyway.
ORIGINAL, EDITED = b"cut=121\n" + BODY, b"cut=202\n" + BODY  # They have the same adler32.


def sums(data):
    return {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "md5": hashlib.md5(data).hexdigest()}


def begin(cluster, mei, path, client):
    """Opens an upload of the original. Returns its URL if the client is told that at once."""
    if client == "rucio":
        return mei.add_replicas(STORE, [did(path) | sums(ORIGINAL) | {"state": "C"}]) and None
    with cluster.client_as("mei", "mei-secret") as ours:
        return ours.post("/v1/uploads", {"store": STORE, "files": [{"did": f"mei:{path.name}"} | sums(ORIGINAL)]})[0][
            "url"
        ]


def states(cluster, path):
    query = "SELECT r.state::text FROM replicas r JOIN dids ON id = file WHERE name = %s"
    return [row["state"] for row in cluster.sql(query, [path.name])]


def refused(mei, path):
    with pytest.raises(RucioError, match=r"^(FileConsistencyMismatch|ReplicaNotFound|DataIdentifierNotFound)"):
        mei.update_replicas_states(STORE, claim(path))


def test_a_claim_fails_once_its_name_has_passed_to_other_bytes(cluster, mei, new_file, dataset):
    begin(cluster, mei, path := new_file(), "rucio")
    url = mei.get_signed_url(STORE, "kestrel", "write", path_to_write(mei, path))
    with cluster.client_as("mei", "mei-secret") as ours:
        assert ours.upload([path], to=STORE, dataset=f"mei:{dataset}").sent
    assert requests.put(url, ORIGINAL, verify=cluster.ca_file)
    for _ in range(2):  # As if the first answer had been lost.
        refused(mei, path)


@pytest.mark.parametrize("afterwards", [False, True])
def test_a_repeat_at_tape_succeeds_only_with_the_same_bytes(cluster, mei, new_file, afterwards):
    mei.upload([wanted := item(path := new_file(ORIGINAL), rse="GENEVA_TAPE", register_after_upload=afterwards)])
    cluster.wait_until(lambda: "available" in states(cluster, path))
    path.write_bytes(EDITED)
    with pytest.raises(RucioError):
        mei.upload([wanted])
    path.write_bytes(ORIGINAL)
    mei.upload([wanted])


@pytest.mark.parametrize("client", ["kestrel", "rucio"])
def test_an_edit_does_not_pass_on_the_word_of_an_upload_that_was_interrupted(cluster, mei, new_file, client):
    begin(cluster, mei, path := new_file(ORIGINAL), client)
    write(cluster, mei, path, EDITED)
    refused(mei, path)
    assert "available" not in states(cluster, path)
    mei.upload([item(path)])
    [url] = replicas(mei, path)["rses"][STORE]
    assert requests.get(mei.get_signed_url(STORE, "kestrel", "read", url), verify=cluster.ca_file).content == ORIGINAL


@pytest.mark.parametrize("order", [(ORIGINAL, EDITED), (EDITED, ORIGINAL)], ids=["edit last", "edit first"])
def test_no_claim_succeeds_while_it_may_be_of_either_of_two_contents(cluster, mei, new_file, order):
    begin(cluster, mei, path := new_file(), "rucio")
    shared = path_to_write(mei, path)
    urls = [mei.get_signed_url(STORE, "kestrel", "write", shared) for _ in order]
    for url, data in zip(urls, order, strict=True):
        assert requests.put(url, data, verify=cluster.ca_file)
    for _ in order:
        refused(mei, path)


@pytest.mark.parametrize("claims", [1, -1], ids=["in order", "in reverse"])
@pytest.mark.parametrize("order", [(ORIGINAL, EDITED), (EDITED, ORIGINAL)], ids=["edit last", "edit first"])
def test_jobs_that_keep_their_cookies_are_each_answered_by_their_own_bytes(cluster, mei, new_file, order, claims):
    begin(cluster, mei, path := new_file(), "rucio")
    signing = {"rse": STORE, "op": "write", "url": path_to_write(mei, path)}
    with cluster.client_as("mei", "mei-secret") as ours, requests.Session() as one, requests.Session() as other:
        options = {"headers": {"X-Rucio-Auth-Token": ours.token()}, "verify": str(cluster.ca_file)}
        for job, data in (jobs := list(zip((one, other), order, strict=True))):
            url = job.get(f"{cluster.url}/credentials/signurl", params=signing, **options).text
            assert requests.put(url, data, verify=cluster.ca_file)
        for job, data in jobs[::claims] * 2:  # As if the first answers had been lost.
            answer = job.put(f"{cluster.url}/replicas", json={"rse": STORE, "files": claim(path)}, **options)
            assert answer.ok == (data == ORIGINAL), answer.text


def test_an_edit_that_never_arrived_does_not_pass_on_another_jobs_write(cluster, mei, new_file):
    """Neither job has kept its cookies, so the first claim may be of either."""
    begin(cluster, mei, path := new_file(), "rucio")
    shared = path_to_write(mei, path)
    _, original = [mei.get_signed_url(STORE, "kestrel", "write", shared) for _ in range(2)]
    assert requests.put(original, ORIGINAL, verify=cluster.ca_file)
    refused(mei, path)
    assert replicas(mei, path)["states"][STORE] == "AVAILABLE"


def test_a_dead_job_with_other_bytes_does_not_fail_a_sound_upload(cluster, mei, new_file, dataset):
    begin(cluster, mei, path := new_file(), "rucio")
    mei.get_signed_url(STORE, "kestrel", "write", path_to_write(mei, path))
    with cluster.client_as("mei", "mei-secret") as ours:
        assert ours.upload([path], to="CHICAGO_DISK", dataset=f"mei:{dataset}").sent
    mei.upload([item(path)])
    assert replicas(mei, path)["states"][STORE] == "AVAILABLE"
    refused(mei, path)  # It was only slow, and has lost its cookies with its token.


def test_two_jobs_with_the_same_bytes_get_a_path_each_and_both_succeed(cluster, mei, new_file):
    ticket = begin(cluster, mei, path := new_file(), "kestrel")
    signing = {"rse": STORE, "op": "write", "url": path_to_write(mei, path)}
    with cluster.client_as("mei", "mei-secret") as ours, requests.Session() as one, requests.Session() as other:
        options = {"headers": {"X-Rucio-Auth-Token": ours.token()}, "verify": str(cluster.ca_file)}
        urls = [job.get(f"{cluster.url}/credentials/signurl", params=signing, **options).text for job in (one, other)]
        assert len({url.partition("?")[0] for url in (ticket, *urls)}) == 3
        for job, url in zip((one, other), urls, strict=True):
            assert requests.put(url, ORIGINAL, verify=cluster.ca_file)
            answer = job.put(f"{cluster.url}/replicas", json={"rse": STORE, "files": claim(path)}, **options)
            assert answer.ok, answer.text


def test_an_upload_that_registers_afterwards_is_made_to_claim_a_name_that_was_taken_meanwhile(cluster, mei, new_file):
    write(cluster, mei, path := new_file(ORIGINAL), EDITED)
    mei.upload([item(path)])
    login = {"X-Rucio-Account": "mei", "X-Rucio-Username": "mei", "X-Rucio-Password": "mei-secret"}
    with requests.Session() as kept:  # As the client goes on. It claims only if it does not find its store.
        ask = partial(kept.request, verify=str(cluster.ca_file))
        token = ask("GET", f"{cluster.url}/auth/userpass", headers=login).headers["X-Rucio-Auth-Token"]
        kept.headers["X-Rucio-Auth-Token"] = token
        assert ask("GET", f"{cluster.url}/dids/mei/{path.name}/meta")
        found = ask("POST", f"{cluster.url}/replicas/list", json={"dids": [did(path)], "all_states": True}).json()
    assert STORE not in found["rses"]
    with pytest.raises(RucioError, match="another MD5"):
        mei.add_replicas(STORE, [did(path) | sums(EDITED)])


def test_a_plain_look_up_opens_no_upload(cluster, mei, new_file):
    begin(cluster, mei, path := new_file(), "rucio")
    write(cluster, mei, path, ORIGINAL)
    mei.update_replicas_states(STORE, claim(path))
    assert [*mei.lfns2pfns(STORE, [f"mei:{path.name}"]).values()] == replicas(mei, path)["rses"][STORE]
    with pytest.raises(RucioError, match=r"^ReplicaNotFound"):
        mei.lfns2pfns("CHICAGO_DISK", [f"mei:{path.name}"])
    assert states(cluster, path) == ["available"]
