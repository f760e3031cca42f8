"""Where the stock client hides a refusal, or one part of a call differs from the rest."""

from functools import partial

import pytest

from tests.rucio.test_daily_work import did, item, settle, stored
from tests.support.api import Http
from tests.support.rucio import RucioError


def test_a_recursive_upload_fills_its_containers(cluster, mei, tmp_path):
    paths = [tmp_path / "campaign" / part for part in ("early/run1/hits1", "early/run2/hits2", "run3/hits3")]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.write_text(path.name)
    mei.cli("--legacy", "upload", "--rse", "GENEVA_DISK", "--scope", "mei", "--recursive", tmp_path / "campaign")
    assert sorted(file["name"] for file in mei.list_files("mei", "campaign")) == ["hits1", "hits2", "hits3"]
    settle(cluster, mei, *mei.add_replication_rule([did("campaign")], 1, "GENEVA_TAPE"))
    for path in paths:
        assert stored(cluster, "GENEVA_TAPE", path) == [path.read_bytes()]


def test_a_call_over_the_rate_is_one_that_the_client_repeats(cluster, mei):
    """It repeats no 429, and a recursive upload would go on without the container or the link."""
    theirs = cluster.client_as("mei", "mei-secret").token()
    cluster.cli("settings", "set", "api.rate=1")
    try:
        ask = partial(Http(cluster.url, cluster.ca_file, theirs), "GET", "/scopes", headers={"X-Rucio-Script": "test"})
        assert cluster.wait_until(lambda: (status := ask().status_code) != 200 and status, every=0) == 503
    finally:
        cluster.cli("settings", "set", "api.rate=5000")
    cluster.wait_until(lambda: all(ask().ok for _ in range(20)))  # One would pass at the old rate too.


def test_unknown_names_do_not_spoil_the_others(mei, new_file, tmp_path):
    mei.upload([item(path := new_file())])
    unknown = [did("absent"), {"scope": "nowhere", "name": "absent"}]
    assert [one["name"] for one in mei.get_metadata_bulk([*unknown, did(path)])] == [path.name]
    with pytest.raises(RucioError, match=r"^DataIdentifierNotFound"):
        mei.get_metadata_bulk(unknown)
    wanted = [{"did": name, "base_dir": str(tmp_path / "out")} for name in ("nowhere:absent", f"mei:{path.name}")]
    with pytest.raises(RucioError, match=r"^NotAllFilesDownloaded"):
        mei.download_dids(wanted)
    assert (tmp_path / "out/mei" / path.name).read_bytes() == path.read_bytes()


def test_each_dataset_and_lock_has_its_own_state(cluster, mei, new_file, dataset):
    there, waiting, top = f"{dataset}.there", f"{dataset}.waiting", f"{dataset}.all"
    paths = [new_file(), new_file()]
    mei.upload([item(paths[0], there, "TOKYO_DISK"), item(paths[1], waiting, "MUMBAI_DISK")])
    mei.add_containers([did(top)])
    mei.add_datasets_to_container("mei", top, [did(there), did(waiting)])

    def states(rule):
        own = ([lock for lock in mei.get_dataset_locks("mei", name) if lock["rule_id"] == rule] for name in names)
        return [lock["state"] for locks in own for lock in locks]

    names = (there, waiting)
    with cluster.faulty("MUMBAI_DISK", "down"):
        (rule,) = mei.add_replication_rule([did(top)], 1, "TOKYO_DISK")
        cluster.wait_until(lambda: states(rule)[1] == "STUCK", every=0.3)
        assert states(rule)[0] == "OK"
        assert {lock["name"]: lock["state"] for lock in mei.list_replica_locks(rule)}[paths[0].name] == "OK"
    settle(cluster, mei, rule)
    assert states(rule) == ["OK", "OK"]
