"""The stock client's daily commands, on a running cluster, with real bytes."""

import zlib
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path
from uuid import uuid4

import pytest
import requests

from kestrel.client.profile import read_rucio_config
from tests.support.rucio import Rucio, RucioError
from tests.support.stored import name_first


def item(path, dataset=None, rse="GENEVA_DISK", **options):
    into = {"dataset_scope": "mei", "dataset_name": dataset} if dataset else {}
    return {"path": str(path), "rse": rse, "did_scope": "mei", **into, **options}


def did(name):
    return {"scope": "mei", "name": getattr(name, "name", name)}


def stored(cluster, store, path):
    """A file that is deleted meanwhile is left out."""
    contents = []
    for found in cluster.store_files(store):
        with suppress(FileNotFoundError):
            contents += [found.read_bytes()] if name_first(found).startswith(path.name) else []
    return contents


def replicas(client, path, **options):
    return client.list_replicas([did(path)], **options)[0]


def settle(cluster, client, rule):
    cluster.wait_until(lambda: client.get_replication_rule(rule)["state"] == "OK")


def test_upload_rule_and_download_with_the_command(cluster, mei, raj, new_file, dataset, tmp_path):
    paths = [new_file(), new_file(b"")]
    mei.cli("--legacy", "upload", "--rse", "GENEVA_DISK", "--scope", "mei", *paths, f"mei:{dataset}")
    rule = raj.cli(
        "rule", "add", f"mei:{dataset}", "--copies", 2, "--rses", "continent=asia", "--lifetime", 3600
    ).strip()
    settle(cluster, raj, rule)
    for path in paths:
        assert stored(cluster, "TOKYO_DISK", path) == stored(cluster, "MUMBAI_DISK", path) == [path.read_bytes()]

    assert "Locks OK/REPLICATING/STUCK: 4/0/0" in " ".join(raj.cli("rule", "show", rule).split())
    for option in (["--did", f"mei:{dataset}"], ["--file", f"mei:{paths[0].name}"], ["--account", "raj"]):
        assert rule in raj.cli("rule", "list", *option)
    assert rule in raj.cli("rule", "list", "--did", f"mei:{paths[0].name}", "--traverse")
    assert "Status of the replication rule" in raj.cli("rule", "show", rule, "--examine")
    assert "(A) TOKYO_DISK" in raj.cli("replica", "list", "file", f"mei:{dataset}", "--all-states")
    assert "MUMBAI_DISK,2,2" in raj.cli("replica", "list", "dataset", f"mei:{dataset}", "--csv")
    assert "3.000 kB" in raj.cli("account", "limit", "list", "raj")
    assert paths[0].name in raj.cli("did", "content", "list", f"mei:{dataset}")
    assert "DATASET" in raj.cli("did", "show", f"mei:{dataset}")
    assert "Total files : 2" in raj.cli("--legacy", "list-files", f"mei:{dataset}")

    raj.cli("--legacy", "download", "--dir", tmp_path / "out", "--no-subdir", f"mei:{dataset}")
    assert {found.name: found.read_bytes() for found in (tmp_path / "out").iterdir()} == {
        path.name: path.read_bytes() for path in paths
    }

    assert "owner" in mei.cli("rule", "remove", rule, succeeds=False)
    raj.cli("rule", "remove", rule)
    cluster.wait_until(lambda: not stored(cluster, "TOKYO_DISK", paths[0]))
    assert stored(cluster, "GENEVA_DISK", paths[0]) == [paths[0].read_bytes()]


def test_collections(cluster, mei, new_file, dataset):
    shared, alone = new_file(), new_file()
    mei.upload([item(shared, dataset), item(alone)])
    second, top = f"{dataset}.2", f"{dataset}.all"
    mei.cli("did", "add", "--type", "dataset", f"mei:{second}")
    mei.cli("did", "content", "add", "--to-did", f"mei:{second}", f"mei:{shared.name}")
    mei.attach_dids_to_dids([did(second) | {"dids": [did(shared), did(alone)]}], ignore_duplicate=True)
    mei.add_containers([did(top)])
    mei.add_datasets_to_container("mei", top, [did(dataset), did(second)])
    with pytest.raises(RucioError, match=r"^FileAlreadyExists"):
        mei.attach_dids("mei", second, [did(shared)])

    assert sorted(file["name"] for file in mei.list_files("mei", top)) == sorted([shared.name, alone.name])
    assert len(mei.bulk_list_files([did(dataset), did(second)])) == 3
    assert len(mei.list_replicas([did(top), did(shared)])) == 2
    assert len(mei.list_replicas([did(top)], nrandom=1)) == 1
    assert [one["name"] for one in mei.list_parent_dids("mei", shared.name)] == [dataset, second]
    assert top in mei.cli("did", "list", "--parent", f"mei:{second}")
    assert mei.cli("replica", "list", "dataset", f"mei:{top}", "--csv").split() == [
        "GENEVA_DISK,1,1",
        "GENEVA_DISK,2,2",
    ]
    assert [one["did_type"] for one in mei.get_metadata_bulk([did(top), did(alone)])] == ["CONTAINER", "FILE"]
    assert {dataset, second} <= {one["name"] for one in mei.list_datasets_per_rse("GENEVA_DISK")}

    (rule,) = mei.add_replication_rule([did(top)], 1, "LYON_DISK", comment="<b>mine</b>")
    settle(cluster, mei, rule)
    assert [(lock["rse"], lock["state"]) for lock in mei.list_replica_locks(rule)] == [("LYON_DISK", "OK")] * 2
    assert [lock["rule_id"] for lock in mei.get_dataset_locks("mei", second)] == [rule]
    assert [one["id"] for one in mei.list_replication_rules({"account": "mei", "did_type": "C"})] == [rule]
    with pytest.raises(RucioError, match=r"^DuplicateRule"):
        mei.add_replication_rule([did(top)], 1, "LYON_DISK")

    mei.cli("did", "content", "remove", "--from-did", f"mei:{second}", f"mei:{alone.name}")
    mei.cli("did", "update", "--close", f"mei:{second}")
    shown = mei.get_did("mei", second)
    assert (shown["open"], shown["length"], shown["bytes"]) == (False, 1, 3000)
    with pytest.raises(RucioError, match="closed"):
        mei.attach_dids("mei", second, [did(alone)])


def test_a_file_can_be_registered_after_it_is_written(cluster, mei, new_file, dataset):
    path = new_file()
    for rse, into in (("GENEVA_DISK", dataset), ("LYON_DISK", None)):  # As in Rucio, a second attachment is refused.
        mei.upload([item(path, into, rse, register_after_upload=True)])
        assert set(stored(cluster, rse, path)) == {path.read_bytes()}
        cluster.wait_until(lambda rse=rse: len(stored(cluster, rse, path)) == 1)  # Its source goes.
    assert replicas(mei, path)["states"] == {"GENEVA_DISK": "AVAILABLE", "LYON_DISK": "AVAILABLE"}
    assert [file["name"] for file in mei.list_files("mei", dataset)] == [path.name]


@pytest.mark.parametrize("got_to", ["registration", "half the bytes", "write", "state change"])
def test_repeating_a_half_finished_upload_finishes_it(cluster, mei, new_file, dataset, got_to):
    path = new_file()
    content = path.read_bytes()
    file = did(path) | {"bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
    mei.add_replicas("GENEVA_DISK", [file | {"state": "C"}])
    if got_to != "registration":
        (url,) = mei.lfns2pfns("GENEVA_DISK", [f"mei:{path.name}"]).values()
        signed = mei.get_signed_url("GENEVA_DISK", "kestrel", "write", url)
        assert requests.put(signed, content[: 1500 if got_to == "half the bytes" else None], verify=cluster.ca_file).ok
    if got_to == "state change":
        mei.update_replicas_states("GENEVA_DISK", [file | {"state": "A"}])

    mei.upload([item(path, dataset)])
    assert [one["name"] for one in mei.list_content("mei", dataset)] == [path.name]
    (url,) = replicas(mei, path, signature_lifetime=60)["pfns"]
    assert requests.get(url, verify=cluster.ca_file).content == content
    # Whatever else was written is known to the catalogue, which deletes it once its URL has expired.
    query = "SELECT to_hex(incarnation) AS id FROM replicas JOIN dids ON id = file WHERE name = %s"
    known = tuple(row["id"] for row in cluster.sql(query, [path.name]))
    assert all(
        name_first(one).endswith(known)
        for one in cluster.store_files("GENEVA_DISK")
        if name_first(one).startswith(path.name)
    )


@pytest.mark.parametrize("claimed", [False, True])
def test_repeating_an_upload_of_a_file_that_another_dataset_has_attaches_it(cluster, mei, new_file, dataset, claimed):
    path = new_file()
    mei.upload([item(path, f"{dataset}-first", rse="CHICAGO_DISK")])
    (url,) = mei.lfns2pfns("GENEVA_DISK", [f"mei:{path.name}"], scheme="https").values()
    signed = mei.get_signed_url("GENEVA_DISK", "kestrel", "write", url)
    assert requests.put(signed, path.read_bytes(), verify=cluster.ca_file).ok
    if claimed:
        mei.update_replicas_states("GENEVA_DISK", [did(path) | {"state": "A"}])
    mei.upload([item(path, dataset) | {"register_after_upload": True}])
    assert [one["name"] for one in mei.list_content("mei", dataset)] == [path.name]


def test_an_edit_that_keeps_the_adler32_is_refused_when_it_is_registered_after_its_upload(mei, new_file):
    path = new_file(b"cut=121\n")
    mei.upload([item(path)])
    path.write_bytes(b"cut=202\n")
    with pytest.raises(RucioError, match="another MD5"):
        mei.upload([item(path, rse="CHICAGO_DISK") | {"register_after_upload": True}])
    assert replicas(mei, path)["rses"].keys() == {"GENEVA_DISK"}


@pytest.mark.parametrize("known", [False, True])
def test_an_upload_that_is_registered_afterwards_is_told_that_its_store_is_closed(cluster, mei, new_file, known):
    path = new_file()
    if known:
        mei.upload([item(path)])
    cluster.cli("store", "set", "CHICAGO_DISK", "--no-write")
    try:
        with pytest.raises(RucioError, match="CHICAGO_DISK is not open for writing"):
            mei.upload([item(path, rse="CHICAGO_DISK", register_after_upload=True)], ignore_availability=True)
        with pytest.raises(RucioError, match="^ReplicaNotFound" if known else "^DataIdentifierNotFound"):
            mei.lfns2pfns("CHICAGO_DISK", [f"mei:{path.name}"])
    finally:
        cluster.cli("store", "set", "CHICAGO_DISK", "--write")


def test_a_checksum_without_its_leading_zeros_is_the_same_checksum(cluster, mei, new_file):
    path = new_file(b"a")
    mei.add_replicas("GENEVA_DISK", [did(path) | {"bytes": 1, "adler32": "620062", "state": "C"}])
    mei.upload([item(path)])
    assert replicas(mei, path)["adler32"] == "00620062"
    assert stored(cluster, "GENEVA_DISK", path) == [b"a"]


def test_a_claim_is_not_believed(cluster, mei, new_file):
    path = new_file()
    with pytest.raises(RucioError, match=r"^ReplicaNotFound"):
        mei.add_replica("GENEVA_DISK", "mei", path.name, 3000, "0badf00d")
    with cluster.faulty("SAOPAULO_DISK", "corrupt"), pytest.raises(RucioError, match=r"^NoFilesUploaded"):
        mei.upload([item(path, rse="SAOPAULO_DISK")])
    with pytest.raises(RucioError, match=r"^DataIdentifierNotFound"):
        mei.get_did("mei", path.name)


def test_a_claim_at_a_silent_store_is_no_success_and_is_listed_only_once_checked(cluster, mei, new_file):
    file = did(new_file()) | {"bytes": 1, "adler32": "00620062"}
    mei.add_replicas("CHICAGO_DISK", [file | {"state": "C"}])
    (url,) = mei.lfns2pfns("CHICAGO_DISK", [f"mei:{file['name']}"]).values()
    signed = mei.get_signed_url("CHICAGO_DISK", "kestrel", "write", url)
    with cluster.paused("verifier"):  # It would otherwise be free to check the file before the store falls silent.
        assert requests.put(signed, b"a", verify=cluster.ca_file).ok
        cluster.fault("CHICAGO_DISK", "hang")
    with cluster.faulty("CHICAGO_DISK", "hang"):
        with pytest.raises(RucioError, match="Keep your own copy"):
            mei.update_replicas_states("CHICAGO_DISK", [file | {"state": "A"}])
        listed = replicas(mei, file["name"], all_states=True)
        assert (listed["states"], listed["rses"]) == ({"CHICAGO_DISK": "COPYING"}, {})
    listed = cluster.wait_until(lambda: replicas(mei, file["name"], signature_lifetime=60)["rses"])
    assert requests.get(*listed["CHICAGO_DISK"], verify=cluster.ca_file).content == b"a"


def test_with_no_second_site_an_upload_succeeds_only_once_its_store_has_settled(cluster, mei, new_file, dataset):
    cluster.client.put("/v1/settings", {"upload.guard_stores": ""})
    cluster.cli("store", "set", "MUMBAI_DISK", "--settling", "3s")
    try:
        mei.upload([item(path := new_file(), dataset, "MUMBAI_DISK")])
        assert replicas(mei, path.name, all_states=True)["states"] == {"MUMBAI_DISK": "AVAILABLE"}
        mei.upload([item(path := new_file(), dataset, "MUMBAI_DISK", register_after_upload=True)])
        assert replicas(mei, path.name, all_states=True)["states"] == {"MUMBAI_DISK": "AVAILABLE"}
    finally:
        cluster.cli("store", "set", "MUMBAI_DISK", "--settling", "0s")


def test_a_copy_that_is_settling_has_no_url_so_that_a_repeat_claims_it_again(cluster, mei, new_file, dataset):
    path = new_file()
    cluster.client.put("/v1/settings", {"upload.guard_stores": ""})
    cluster.cli("store", "set", "MUMBAI_DISK", "--settling", "1h")
    try:
        options = "--to", "MUMBAI_DISK", "--dataset", f"mei:{dataset}", "--timeout", "1s"
        cluster.cli("upload", path, *options, check=False)
        cluster.wait_until(lambda: "written" in cluster.cli("history", f"mei:{path.name}", "--json").stdout)
        found = replicas(mei, path.name, all_states=True)
        assert (found["states"], found["rses"]) == ({"MUMBAI_DISK": "COPYING"}, {})
    finally:
        cluster.cli("store", "set", "MUMBAI_DISK", "--settling", "0s")


@pytest.mark.parametrize("afterwards", [False, True])
def test_repeating_an_upload_to_tape_sends_the_rest(cluster, mei, new_file, dataset, afterwards):
    sent, rest = (item(new_file(), dataset, "GENEVA_TAPE", register_after_upload=afterwards) for _ in range(2))
    mei.upload([sent])
    cluster.wait_until(lambda: replicas(mei, Path(sent["path"]).name)["rses"])
    with pytest.raises(RucioError, match=r"^NotAllFilesUploaded"):  # As on disk, where it skips the first.
        mei.upload([sent, rest])
    assert len(mei.list_files("mei", dataset)) == 2


@pytest.fixture
def root(cluster, tmp_path):
    password = read_rucio_config(cluster.directory.client_config).password
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "root", password=password) as rucio:
        yield rucio


def test_reports_about_replicas(cluster, mei, raj, root, new_file):
    path = new_file()
    mei.upload([item(path)])
    (rule,) = mei.add_replication_rule([did(path)], 1, "LYON_DISK")
    settle(cluster, mei, rule)
    (url,) = replicas(mei, path)["rses"]["LYON_DISK"]

    assert raj.declare_suspicious_file_replicas([url], "slow") == {}
    assert path.name in raj.cli("replica", "state", "list", "suspicious", "--rses", "LYON_DISK")
    with pytest.raises(RucioError, match=r"^AccessDenied"):
        mei.add_bad_pfns([url], "mine", "TEMPORARY_UNAVAILABLE", (datetime.now() + timedelta(days=1)).isoformat())
    with pytest.raises(RucioError, match="30 days"):
        root.add_bad_pfns([url], "for good", "TEMPORARY_UNAVAILABLE", "9000-01-01T00:00:00")
    root.cli("replica", "state", "update", "unavailable", url, "--reason", "disk swap", "--duration", 600)
    assert list(replicas(mei, path)["rses"]) == ["GENEVA_DISK"]
    assert replicas(mei, path, all_states=True)["states"]["LYON_DISK"] == "TEMPORARY_UNAVAILABLE"
    root.add_bad_pfns([url], "back", "TEMPORARY_UNAVAILABLE", (datetime.now() - timedelta(days=1)).isoformat())
    assert "LYON_DISK" in replicas(mei, path)["rses"]

    with pytest.raises(RucioError, match=r"^AccessDenied"):
        raj.declare_bad_file_replicas([url], "spite")
    mei.cli("replica", "state", "update", "bad", url, "--reason", "rotten")
    cluster.wait_until(lambda: replicas(mei, path)["rses"].get("LYON_DISK", [url]) != [url])
    assert list(mei.declare_bad_file_replicas([url], "a repeat must not hit the new copy")) == ["unknown"]
    cluster.wait_until(lambda: stored(cluster, "LYON_DISK", path) == [path.read_bytes()])


def test_a_hundred_replicas_are_declared_bad_at_once_and_repaired(cluster, mei, new_file, dataset, tmp_path):
    paths = [new_file() for _ in range(100)]
    cluster.client.upload(paths, to="GENEVA_DISK", dataset=f"mei:{dataset}")
    (rule,) = mei.add_replication_rule([did(dataset)], 1, "LYON_DISK")
    settle(cluster, mei, rule)

    def urls():
        return {url for file in mei.list_replicas([did(dataset)]) for url in file["rses"].get("LYON_DISK", ())}

    before = urls()
    (tmp_path / "bad.txt").write_text("\n".join(before))
    admin = Rucio(tmp_path / "root", cluster.url, cluster.ca_file, "root", password=cluster.profile.password)
    admin.cli("replica", "state", "update", "bad", "--as-file", tmp_path / "bad.txt", "--reason", "a disk failed")
    assert not before & urls()
    settle(cluster, mei, rule)
    assert len(urls() - before) == 100


def test_only_a_spare_replica_can_be_removed(cluster, mei, new_file):
    path = new_file()
    mei.upload([item(path)])
    settle(cluster, mei, mei.list_did_rules("mei", path.name)[0]["id"])
    mei.upload([item(path, rse="LYON_DISK")])
    with pytest.raises(RucioError, match=r"^ReplicaIsLocked"):
        mei.delete_replicas("GENEVA_DISK", [did(path)])
    mei.cli("replica", "remove", f"mei:{path.name}", "--rse", "LYON_DISK")
    cluster.wait_until(lambda: not stored(cluster, "LYON_DISK", path))
    assert stored(cluster, "GENEVA_DISK", path) == [path.read_bytes()]


def test_a_rule_option_that_kestrel_lacks_is_refused_by_name(mei, dataset):
    mei.add_dataset("mei", dataset)
    with pytest.raises(RucioError, match=r"(?s)^UnsupportedOperation.*delay_injection"):
        mei.add_replication_rule([did(dataset)], 1, "LYON_DISK", delay_injection=5)
    assert mei.list_did_rules("mei", dataset) == []


def test_notify_and_meta_are_kept_and_come_back_when_the_rule_is_complete(cluster, mei, dataset):
    mei.add_dataset("mei", dataset)
    [rule] = mei.add_replication_rule([did(dataset)], 1, "LYON_DISK", notify="C", meta="task 7")
    shown = mei.get_replication_rule(rule)
    assert (shown["notification"], shown["meta"]) == ("CLOSE", '"task 7"')  # As Rucio 41 answers.
    mei.update_replication_rule(rule, {"meta": {"task": 8}})
    mei.update_replication_rule(rule, {"comment": "It leaves the meta."})
    mei.close("mei", dataset)
    [event] = cluster.wait_until(
        lambda: [one for one in cluster.json("events", "--kind", "rule.complete") if one["rule"] == rule]
    )
    assert event["meta"] == {"task": 8}


def test_the_catalogue_adds_up_afterwards(cluster):
    cluster.check()


def test_a_copy_that_is_wanted_and_not_begun_is_listed_as_missing(cluster, mei, new_file, dataset):
    path = new_file()
    mei.upload([item(path, dataset)])
    cluster.wait_until(lambda: replicas(mei, path)["rses"])
    with cluster.paused("mover"):
        mei.add_replication_rule([did(dataset)], 1, "LYON_DISK")
        cluster.wait_until(lambda: "LYON_DISK" in replicas(mei, path, all_states=True)["states"], 10)
        listed = replicas(mei, path, all_states=True)
        assert (listed["states"]["LYON_DISK"], list(listed["rses"])) == ("COPYING", ["GENEVA_DISK"])
        assert "LYON_DISK" not in replicas(mei, path)["states"]
        assert "(C) LYON_DISK" in mei.cli(
            "replica", "list", "file", f"mei:{dataset}", "--missing", "--rses", "LYON_DISK"
        )


def test_a_dataset_that_is_to_be_erased_shows_when(mei, dataset):
    mei.add_dataset("mei", dataset, lifetime=3600)
    expiry = mei.get_metadata("mei", dataset)["expired_at"]
    assert expiry and mei.get_did("mei", dataset)["expired_at"] == expiry


@pytest.mark.parametrize("late", [False, True])
def test_uploading_a_file_again_calls_off_its_erasure(cluster, mei, new_file, late):
    path = new_file()
    mei.upload([item(path)])
    cluster.wait_until(lambda: [rule.state for rule in cluster.client.rules(f"mei:{path.name}")] == ["OK"])
    cluster.cli("erase", f"mei:{path.name}", "--yes")
    mei.upload([item(path) | {"register_after_upload": late}])
    cluster.wait_until(lambda: not list(cluster.client.get("/v1/erasures", did=f"mei:{path.name}")))
    assert len(list(cluster.client.rules(f"mei:{path.name}"))) == 1


def test_events_are_listed_and_added_up_and_a_guid_finds_its_datasets(mei, new_file, dataset):
    paths, other, top, guid = [new_file() for _ in range(3)], f"{dataset}.b", f"{dataset}.all", uuid4()
    mei.upload([item(paths[0], dataset, guid=str(guid)), *(item(path, dataset) for path in paths[1:])])
    assert mei.get_metadata("mei", dataset)["events"] is None
    mei.set_metadata("mei", paths[0].name, "events", 10)
    mei.set_metadata("mei", paths[1].name, "events", "5")  # As the command sends it.
    mei.add_dataset("mei", other)
    mei.attach_dids("mei", other, [did(paths[0])])
    mei.add_container("mei", top)
    mei.attach_dids("mei", top, [did(dataset), did(other)])
    counts = dict(zip((path.name for path in paths), (10, 5, None), strict=True))
    for listed in (
        mei.list_files("mei", dataset),
        mei.list_files("mei", top),
        mei.bulk_list_files(list(map(did, paths))),
    ):
        assert {file["name"]: file["events"] for file in listed} == counts
    assert [file["events"] for file in mei.list_files("mei", paths[0].name)] == [10]
    assert [mei.get_metadata("mei", name)["events"] for name in (dataset, other, top)] == [15, 10, 15]
    assert mei.list_dids("mei", [{"name": f"{dataset}*", "events.gt": 12}], did_type="dataset") == [dataset]
    for spelling in (guid.hex, str(guid).upper()):
        assert mei.get_dataset_by_guid(spelling) == [did(dataset), did(other)]
    with pytest.raises(RucioError, match="No file has the GUID"):
        mei.get_dataset_by_guid(uuid4().hex)
