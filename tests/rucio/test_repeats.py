"""Repeating an upload of the stock client finishes what the first run left undone."""

import zlib
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pytest
import requests

from tests.rucio.test_daily_work import did, item, replicas
from tests.support.rucio import RucioError
from tests.support.stored import name_first
from tests.transfers.test_upload_copies import rot


def begin_upload(cluster, mei, path, *, finished):
    """As a run that ended before it had stated its rule."""
    content = path.read_bytes()
    file = did(path) | {"bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
    mei.add_replicas("GENEVA_DISK", [file | {"state": "C"}])
    if finished:
        (url,) = mei.lfns2pfns("GENEVA_DISK", [f"mei:{path.name}"]).values()
        assert requests.put(mei.get_signed_url("GENEVA_DISK", "kestrel", "write", url), content, verify=cluster.ca_file)
        mei.update_replicas_states("GENEVA_DISK", [file | {"state": "A"}])


@pytest.mark.parametrize("afterwards", [False, True])
@pytest.mark.parametrize("finished", [False, True])
def test_a_repeat_states_the_rule_of_a_file_with_no_dataset(cluster, mei, new_file, finished, afterwards):
    begin_upload(cluster, mei, path := new_file(), finished=finished)
    assert mei.get_metadata("mei", path.name)["bytes"] == 3000
    mei.upload([item(path, lifetime=7200, register_after_upload=afterwards)])
    [rule] = mei.list_did_rules("mei", path.name)
    left = rule["expires_at"].replace(tzinfo=UTC) - datetime.now(UTC)
    assert rule["rse_expression"] == "GENEVA_DISK" and timedelta(hours=1) < left <= timedelta(hours=2)
    assert replicas(mei, path)["states"] == {"GENEVA_DISK": "AVAILABLE"}


def test_a_repeat_with_other_bytes_is_refused_and_states_no_rule(cluster, mei, new_file):
    begin_upload(cluster, mei, path := new_file(), finished=True)
    path.write_bytes(b"other")
    with pytest.raises(RucioError, match=r"^FileConsistencyMismatch"):
        mei.upload([item(path)])
    assert not mei.list_did_rules("mei", path.name)


@pytest.mark.parametrize("afterwards", [False, True])
def test_a_repeat_at_tape_sends_the_rest_however_late(cluster, mei, new_file, dataset, afterwards):
    mei.upload([item(sent := new_file(), dataset, "GENEVA_TAPE")])
    (url,) = cluster.wait_until(lambda: replicas(mei, sent)["rses"])["GENEVA_TAPE"]
    cluster.sql("DELETE FROM signed_uploads RETURNING 1")
    assert mei.lfns2pfns("GENEVA_TAPE", [f"mei:{sent.name}"]) == {f"mei:{sent.name}": url}
    with pytest.raises(RucioError, match=r"^NotAllFilesUploaded"):  # As on disk, where it skips the first.
        mei.upload([item(one, dataset, "GENEVA_TAPE", register_after_upload=afterwards) for one in (sent, new_file())])
    assert len(mei.list_files("mei", dataset)) == 2


def test_an_upload_that_leaves_a_tapes_buffer_before_its_settling_is_recalled_and_succeeds(cluster, mei, new_file):
    cluster.cli("store", "set", "GENEVA_TAPE", "--settling", "2s")
    try:
        mei.upload([item(path := new_file(), rse="GENEVA_TAPE")])
        assert cluster.wait_until(lambda: replicas(mei, path)["states"]) == {"GENEVA_TAPE": "AVAILABLE"}
    finally:
        cluster.cli("store", "set", "GENEVA_TAPE", "--settling", "0s")


@contextmanager
def settling(cluster, store="GENEVA_DISK", time="1h"):
    """With no second site in reach."""
    cluster.client.put("/v1/settings", {"upload.guard_stores": ""})
    cluster.cli("store", "set", store, "--settling", time)
    try:
        yield
    finally:
        cluster.cli("store", "set", store, "--settling", "0s")
        cluster.client.put("/v1/settings", {"upload.guard_stores": "*"})


def await_copy(cluster, path):
    query = "SELECT FROM replicas r JOIN dids ON id = file WHERE name = %s AND r.state = 'archiving'"
    cluster.wait_until(lambda: cluster.sql(query, [path.name]))


def test_a_repeat_does_not_skip_a_file_that_has_yet_to_settle(cluster, mei, new_file, dataset):
    begin_upload(cluster, mei, path := new_file(), finished=False)
    (rule,) = mei.add_replication_rule([did(path)], 1, "GENEVA_DISK")
    with settling(cluster):
        options = "--to", "GENEVA_DISK", "--dataset", f"mei:{dataset}", "--timeout", "1s"
        cluster.cli("upload", path, *options, check=False)
        await_copy(cluster, path)
        cluster.wait_until(lambda: mei.list_replica_locks(rule))
        (url,) = mei.lfns2pfns("GENEVA_DISK", [f"mei:{path.name}"], scheme="https").values()
        signed = mei.get_signed_url("GENEVA_DISK", "kestrel", "read", url)
        assert requests.get(signed, verify=cluster.ca_file).status_code == 404


UPLOAD = "--legacy", "upload", "--rse", "GENEVA_DISK", "--scope", "mei"


@pytest.mark.parametrize("power_cut", [False, True])
def test_the_command_attaches_its_file_and_ends_only_when_that_is_safe(cluster, mei, new_file, dataset, power_cut):
    path = new_file()
    with ThreadPoolExecutor() as pool:
        with settling(cluster):
            upload = pool.submit(mei.cli, *UPLOAD, path, f"mei:{dataset}", succeeds=not power_cut)
            await_copy(cluster, path)
            for found in cluster.store_files("GENEVA_DISK") if power_cut else ():
                if name_first(found).startswith(path.name):
                    rot(found)
            assert not wait([upload], timeout=2).done
            assert not mei.list_parent_dids("mei", path.name)  # So it is the claim that waits.
        upload.result()
    assert bool(replicas(mei, path)["rses"]) != power_cut
    assert mei.list_parent_dids("mei", path.name)


def test_a_repeat_succeeds_although_the_run_whose_wait_failed_has_attached_the_file(cluster, mei, new_file, dataset):
    path = new_file()
    with ThreadPoolExecutor() as pool:
        with settling(cluster):
            options = "--to", "GENEVA_DISK", "--dataset", f"mei:{dataset}", "--timeout", "1s"
            begin_upload(cluster, mei, path, finished=False)
            mei.add_dataset("mei", dataset)
            cluster.cli("upload", path, *options, check=False)
            await_copy(cluster, path)
            repeat = pool.submit(mei.upload, [item(path, dataset)])
            query = "SELECT FROM signed_uploads JOIN dids ON id = file WHERE name = %s"
            cluster.wait_until(lambda: cluster.sql(query, [path.name]))
            assert not wait([repeat], timeout=2).done
        repeat.result()


@pytest.mark.parametrize("rule_ends", [False, True])
def test_the_command_waits_for_a_file_with_no_dataset(cluster, mei, new_file, rule_ends):
    path = new_file()
    with ThreadPoolExecutor() as pool:
        with settling(cluster):
            with cluster.paused("store"):
                upload = pool.submit(mei.cli, *UPLOAD, path)
                query = "SELECT uuid FROM rules r JOIN dids d ON d.id = r.did WHERE name = %s"
                [rule] = cluster.wait_until(lambda: cluster.sql(query, [path.name]))
                if rule_ends:
                    cluster.client.remove_rule(rule["uuid"].hex)
            await_copy(cluster, path)
            assert not wait([upload], timeout=2).done
        upload.result()


def test_the_python_class_has_attached_its_file_long_before_its_store_has_settled(cluster, mei, new_file, dataset):
    """So an API that stops during the settling leaves no file outside its dataset."""
    with settling(cluster):
        cluster.client.put("/v1/settings", {"upload.guard_stores": "*"})
        mei.upload([item(path := new_file(), dataset)])
        assert mei.list_parent_dids("mei", path.name) and len(replicas(mei, path)["rses"]) == 2


def test_an_upload_is_attached_although_the_only_api_process_dies(cluster, mei, new_file, dataset):
    with ThreadPoolExecutor() as pool, settling(cluster):
        upload = pool.submit(mei.upload, [item(path := new_file(), dataset)])
        await_copy(cluster, path)
        cluster.kill("api")
        wait([upload], timeout=2)
    assert mei.list_parent_dids("mei", path.name)
