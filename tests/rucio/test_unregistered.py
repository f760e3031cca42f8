"""What the stock client writes before, or without, a registration."""

import json
import re
import zlib
from contextlib import ExitStack
from functools import partial

import pytest
import requests

from tests.rucio.test_daily_work import did, item, replicas, stored
from tests.support.rucio import Rucio, RucioError


def stated(path):
    data = path.read_bytes()
    return did(path) | {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}


def is_doomed(cluster, path):
    """Whether anything is on record that would delete bytes of that name."""
    loose = "SELECT FROM loose_paths WHERE path ~ %s"
    left = "SELECT FROM replicas r JOIN dids d ON d.id = r.file WHERE name = %s AND r.state IN ('leftover', 'deleting')"
    return bool(cluster.sql(loose, [path.name]) or cluster.sql(left, [path.name]))


def unregistered(cluster, path, account="mei"):
    return json.loads(cluster.cli("unregistered", "list", f"*:{path.name}", "--account", account, "--json").stdout)


@pytest.mark.parametrize("first", ["registered afterwards", "uploaded plainly"])
def test_it_can_be_registered_though_another_store_has_the_file_by_then(cluster, mei, new_file, first):
    mei.upload([item(path := new_file(), rse="CHICAGO_DISK", no_register=True)])
    if first == "uploaded plainly":
        mei.upload([item(path)])
    else:
        mei.upload([item(path, no_register=True)])
        mei.add_replicas("GENEVA_DISK", [stated(path)])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"GENEVA_DISK", "CHICAGO_DISK"}
    cluster.wait_until(lambda: stored(cluster, "CHICAGO_DISK", path) == [path.read_bytes()])


def test_it_can_be_registered_though_a_try_at_another_store_has_failed(cluster, mei, new_file):
    mei.upload([item(path := new_file(), rse="CHICAGO_DISK", no_register=True)])
    with cluster.faulty("SAOPAULO_DISK", "corrupt"), pytest.raises(RucioError, match=r"^NoFilesUploaded"):
        mei.upload([item(path, rse="SAOPAULO_DISK")])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"CHICAGO_DISK"}


@pytest.mark.parametrize(
    ("close", "reopen", "refusal"),
    [("--no-write", "--write", "not open for writing"), ("--capacity=1kB", "--capacity=1TB", "free, and")],
)
def test_it_is_kept_after_a_refusal_and_can_still_be_registered(cluster, mei, new_file, close, reopen, refusal):
    mei.upload([item(path := new_file(), rse="TOKYO_DISK", no_register=True)])
    cluster.cli("store", "set", "TOKYO_DISK", close)
    try:
        with pytest.raises(RucioError, match=refusal):
            mei.add_replicas("TOKYO_DISK", [stated(path)])
    finally:
        cluster.cli("store", "set", "TOKYO_DISK", reopen)
    assert not is_doomed(cluster, path)
    mei.add_replicas("TOKYO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"TOKYO_DISK"}


@pytest.mark.parametrize(
    ("size", "wrong"),
    [
        (1000, {"bytes": 999}),
        (1000, {"bytes": 1001}),
        (1000, {"adler32": "00000002"}),
        (1000, {"md5": "0" * 32}),
        (20_000_000, {"adler32": "00000002"}),
        (20_000_000, {"md5": "0" * 32}),
    ],
)
def test_it_can_be_registered_after_a_call_with_a_wrong_figure(cluster, mei, new_file, size, wrong):
    mei.upload([item(path := new_file(b"x" * size), rse="CHICAGO_DISK", no_register=True)])
    with pytest.raises(RucioError, match=r"^FileConsistencyMismatch"):
        mei.add_replicas("CHICAGO_DISK", [stated(path) | wrong])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"CHICAGO_DISK"}
    cluster.wait_until(lambda: stored(cluster, "CHICAGO_DISK", path) == [path.read_bytes()])


def test_a_wrong_figure_deletes_none_of_many_tries(cluster, mei, new_file):
    path = new_file(b"x" * 1000)
    for _ in range(10):
        mei.upload([item(path, rse="CHICAGO_DISK", no_register=True)])
    with pytest.raises(RucioError, match=r"(?s)^FileConsistencyMismatch.*is not what is stated"):
        mei.add_replicas("CHICAGO_DISK", [stated(path) | {"bytes": 999}])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"CHICAGO_DISK"}


@pytest.mark.parametrize("other", [b"SCISYHP", b"more physics"], ids=["of its size", "longer"])
def test_it_stays_though_a_dead_try_had_stated_other_bytes(cluster, mei, new_file, other):
    """A registration checks the upload now, as the verifier would when its time is over."""
    mei.add_replicas("GENEVA_DISK", [(dead := stated(path := new_file(b"PHYSICS"))) | {"state": "C"}])
    path.write_bytes(other)
    mei.upload([item(path, no_register=True)])
    with pytest.raises(RucioError, match=r"^(FileConsistencyMismatch|ReplicaNotFound)"):
        mei.add_replicas("GENEVA_DISK", [dead])
    [kept] = cluster.wait_until(lambda: unregistered(cluster, path))
    assert kept["bytes"] == len(other) and stored(cluster, "GENEVA_DISK", path) == [other]
    assert not is_doomed(cluster, path)
    mei.add_replicas("GENEVA_DISK", [stated(path)])
    cluster.wait_until(lambda: stored(cluster, "GENEVA_DISK", path) == [other] and not unregistered(cluster, path))


def test_its_writer_can_have_it_deleted_and_nobody_else(cluster, mei, raj, new_file):
    mei.upload([item(path := new_file(), no_register=True), item(other := new_file(), no_register=True)])
    [kept] = cluster.wait_until(lambda: unregistered(cluster, other) and unregistered(cluster, path))
    cluster.client.post("/v1/unregistered/delete", {"account": "raj", "paths": [kept["path"]]})
    delete = partial(cluster.cli, "unregistered", "delete", f"mei:{path.name}", "--account", "mei")
    assert "Would delete 1 " in delete().stdout and not is_doomed(cluster, path)
    assert "GENEVA_DSK" in delete("--store", "GENEVA_DSK", check=False).stderr
    delete("--yes")
    cluster.wait_until(lambda: not stored(cluster, "GENEVA_DISK", path))
    assert not unregistered(cluster, path) and stored(cluster, "GENEVA_DISK", other) and not is_doomed(cluster, other)


def test_bytes_beyond_the_quota_stay_and_stop_further_writes_until_they_are_deleted(cluster, new_file, tmp_path):
    grid = '[accounts.poor]\npassword = "poor-secret"\nscopes = ["poor"]\nquotas = { "*" = "1kB" }'
    cluster.client.post("/v1/apply", {"grid": grid})
    small = partial(item, did_scope="poor")
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "poor", password="poor-secret") as poor:
        with pytest.raises(RucioError, match="InsufficientAccountLimit"):
            poor.upload([item(path := new_file(), did_scope="poor", register_after_upload=True)])
        cluster.wait_until(lambda: unregistered(cluster, path, "poor"))
        assert stored(cluster, "GENEVA_DISK", path) == [path.read_bytes()] and not is_doomed(cluster, path)
        for afterwards in True, False:  # Under that name, since each cell counts its own.
            with pytest.raises(RucioError):
                poor.upload([small(new_file(b"x"), did_name=path.name, register_after_upload=afterwards)])
            assert stored(cluster, "GENEVA_DISK", path) == [path.read_bytes()]
        cluster.cli("unregistered", "delete", "--account", "poor", "--yes")
        poor.upload([small(new_file(b"x"), register_after_upload=True)])
    cluster.wait_until(lambda: not stored(cluster, "GENEVA_DISK", path))


def test_the_right_figures_find_the_first_of_many_writes_and_the_others_stay(cluster, mei, new_file):
    mei.upload([item(path := new_file(b"first"), no_register=True)])
    first, later = stated(path), [b"%*d" % (5 + number % 2, number) for number in range(11)]
    for data in later:
        path.write_bytes(data)
        mei.upload([item(path, no_register=True)])
    mei.add_replicas("GENEVA_DISK", [first])
    cluster.wait_until(lambda: sorted(stored(cluster, "GENEVA_DISK", path)) == sorted([b"first", *later]))
    cluster.wait_until(lambda: len(unregistered(cluster, path)) == len(later))


def test_thirteen_jobs_register_one_file_and_leave_one_copy(cluster, mei, new_file):
    """All have written before any registers. For jobs that begin later, see the next test."""
    path = new_file()
    command = "--legacy", "upload", "--register-after-upload", "--rse", "GENEVA_DISK", "--scope", "mei", path
    with ExitStack() as running:
        jobs = [running.enter_context(mei.start_held(*command)) for _ in range(13)]
        for job in jobs:
            assert job.stdout.readline() == "written\n", job.stderr.read()
        assert stored(cluster, "GENEVA_DISK", path) == [path.read_bytes()] * 13
        for job in jobs:
            job.stdin.close()
        outcomes = [(job.stderr.read(), job.wait()) for job in jobs]
    assert any(code == 0 for _, code in outcomes)
    outcomes.append(((latecomer := mei.run(*command)).stderr, latecomer.returncode))
    for said, code in outcomes:  # As with Rucio, a job fails if another's file or rule is there first.
        assert code == 0 or (code in (16, 79) and re.search("already (exists|registered)", said)), said
    cluster.wait_until(lambda: stored(cluster, "GENEVA_DISK", path) == [path.read_bytes()])


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="look-meets-anothers-write")
def test_a_jobs_look_for_its_file_does_not_meet_another_jobs_write(cluster, mei, new_file):
    data = (path := new_file()).read_bytes()
    mei.add_replicas("GENEVA_DISK", [stated(path) | {"state": "C"}])
    asked = [mei.lfns2pfns("GENEVA_DISK", [f"mei:{path.name}"], operation="write") for _ in range(2)]
    first, second = (urls[f"mei:{path.name}"] for urls in asked)
    look = mei.get_signed_url("GENEVA_DISK", "kestrel", "read", second)
    assert requests.put(mei.get_signed_url("GENEVA_DISK", "kestrel", "write", first), data, verify=cluster.ca_file)
    if (status := requests.get(look, verify=cluster.ca_file).status_code) != 404:
        pytest.fail(f"The second job's look got {status}.")


def test_it_can_be_registered_at_tape(cluster, mei, new_file):
    mei.upload([item(path := new_file(), rse="GENEVA_TAPE", no_register=True)])
    with pytest.raises(RucioError, match=r"^FileConsistencyMismatch"):
        mei.add_replicas("GENEVA_TAPE", [stated(path) | {"md5": "0" * 32}])
    mei.add_replicas("GENEVA_TAPE", [stated(path)])
    cluster.wait_until(lambda: replicas(mei, path)["rses"].keys() == {"GENEVA_TAPE"})
