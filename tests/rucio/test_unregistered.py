"""What the stock client writes before, or without, a registration."""

import time
import zlib
from datetime import timedelta

import pytest

from tests.rucio.test_daily_work import did, item, replicas, stored
from tests.support.rucio import RucioError


def stated(path):
    data = path.read_bytes()
    return did(path) | {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}


@pytest.mark.xfail(strict=True, raises=RucioError, reason="no-register-cannot-be-registered-once-name-exists")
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
    assert stored(cluster, "CHICAGO_DISK", path) == [path.read_bytes()]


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
def test_it_is_kept_for_a_day_after_a_refusal_and_can_still_be_registered(
    cluster, mei, new_file, close, reopen, refusal
):
    mei.upload([item(path := new_file(), rse="TOKYO_DISK", no_register=True)])
    cluster.cli("store", "set", "TOKYO_DISK", close)
    try:
        with pytest.raises(RucioError, match=refusal):
            mei.add_replicas("TOKYO_DISK", [stated(path)])
    finally:
        cluster.cli("store", "set", "TOKYO_DISK", reopen)
    [loose] = cluster.sql("SELECT due - catalogue_now() AS wait FROM loose_paths WHERE path ~ %s", [path.name])
    assert timedelta(hours=23) < loose["wait"] < timedelta(hours=26)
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
    ],
)
def test_it_can_be_registered_after_a_call_with_a_wrong_figure(cluster, mei, new_file, size, wrong):
    mei.upload([item(path := new_file(b"x" * size), rse="CHICAGO_DISK", no_register=True)])
    with pytest.raises(RucioError, match=r"^FileConsistencyMismatch"):
        mei.add_replicas("CHICAGO_DISK", [stated(path) | wrong])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"CHICAGO_DISK"}
    assert stored(cluster, "CHICAGO_DISK", path) == [path.read_bytes()]


def test_a_wrong_figure_deletes_none_of_many_tries(cluster, mei, new_file):
    path = new_file(b"x" * 1000)
    for _ in range(10):
        mei.upload([item(path, rse="CHICAGO_DISK", no_register=True)])
    with pytest.raises(RucioError, match=r"(?s)^FileConsistencyMismatch.*is not what is stated"):
        mei.add_replicas("CHICAGO_DISK", [stated(path) | {"bytes": 999}])
    mei.add_replicas("CHICAGO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"CHICAGO_DISK"}


@pytest.mark.known
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no-register-under-known-name-is-deleted")
def test_it_stays_though_a_dead_try_had_stated_other_bytes(cluster, mei, new_file):
    mei.add_replicas("GENEVA_DISK", [stated(path := new_file()) | {"state": "C"}])
    path.write_bytes(path.read_bytes()[::-1])
    mei.upload([item(path, no_register=True)])
    for _ in range(90):
        assert stored(cluster, "GENEVA_DISK", path)
        time.sleep(1)
