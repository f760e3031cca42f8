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


def test_it_goes_at_once_if_its_registration_is_refused_for_room(cluster, mei, new_file):
    path = new_file()
    cluster.cli("store", "set", "MUMBAI_DISK", "--capacity", "1kB")
    try:
        with pytest.raises(RucioError, match="free, and"):
            mei.upload([item(path, rse="MUMBAI_DISK", register_after_upload=True)])
    finally:
        cluster.cli("store", "set", "MUMBAI_DISK", "--capacity", "1TB")
    assert any(one.op == "put" and path.name in one.path for one in cluster.store_log("MUMBAI_DISK"))
    cluster.wait_until(lambda: not any(one.name.startswith(path.name) for one in cluster.store_files("MUMBAI_DISK")))


def test_it_is_kept_for_a_day_after_another_refusal_and_can_still_be_registered(cluster, mei, new_file):
    mei.upload([item(path := new_file(), rse="TOKYO_DISK", no_register=True)])
    cluster.cli("store", "set", "TOKYO_DISK", "--no-write")
    try:
        with pytest.raises(RucioError, match="not open for writing"):
            mei.add_replicas("TOKYO_DISK", [stated(path)])
    finally:
        cluster.cli("store", "set", "TOKYO_DISK", "--write")
    [loose] = cluster.sql("SELECT due - catalogue_now() AS wait FROM loose_paths WHERE path ~ %s", [path.name])
    assert timedelta(hours=23) < loose["wait"] < timedelta(hours=26)
    mei.add_replicas("TOKYO_DISK", [stated(path)])
    assert replicas(mei, path)["rses"].keys() == {"TOKYO_DISK"}


@pytest.mark.known
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no-register-under-known-name-is-deleted")
def test_it_stays_though_a_dead_try_had_stated_other_bytes(cluster, mei, new_file):
    mei.add_replicas("GENEVA_DISK", [stated(path := new_file()) | {"state": "C"}])
    path.write_bytes(path.read_bytes()[::-1])
    mei.upload([item(path, no_register=True)])
    for _ in range(90):
        assert stored(cluster, "GENEVA_DISK", path)
        time.sleep(1)
