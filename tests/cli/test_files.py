"""Uploading and downloading through the command, judged from the bytes."""

import json
import os
import signal
import subprocess
import sys
import zlib
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock
from uuid import UUID

import pytest

from kestrel.client.stores import StoreFailure, Stores
from kestrel.client.upload import Upload
from kestrel.model.errors import DataIdentifierNotFound, ServiceUnavailable
from kestrel.model.names import Did
from tests.support.stored import name_first

GRID = """
[stores.HOME]
site = "home"
[stores.AWAY]
site = "away"
[stores.FLAKY]
[stores.LONE]
[stores.HUNG]
site = "hung"
[stores.SLOW]
standin = { rate = "1MB" }
[stores.TAPE]
type = "tape"
[stores.LAZY_TAPE]
type = "tape"
standin = { archive_delay = "1h" }
[accounts.root]
scopes = ["demo", "other"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID}


def read(folder):
    return {path.relative_to(folder).as_posix(): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def upload(cluster, run, store="HOME", **options):
    return cluster.json("upload", run.folder, "--to", store, "--dataset", run.did, **options)


def stored(cluster, store, name):
    return [path for path in cluster.store_files(store) if name_first(path).startswith(f"{name}.")]


def test_a_folder_comes_back_as_it_went(cluster, run):
    assert upload(cluster, run)["uploaded"] == 12
    (rule,) = cluster.json("rule", "list", run.did)
    assert (rule["where"], rule["copies"]) == ("HOME", 1)
    assert cluster.json("download", run.did, "--to", run.out)["downloaded"] == 12
    assert read(run.out) == run.contents


def test_an_edit_that_keeps_the_size_and_the_adler32_is_not_taken_for_the_same_file(cluster, tmp_path):
    first, edited = b"cut=121\n", b"cut=202\n"
    assert zlib.adler32(first) == zlib.adler32(edited)
    (path := tmp_path / "cuts").write_bytes(first)
    cluster.cli("upload", path, "--to", "HOME", "--dataset", "demo:selection")
    path.write_bytes(edited)
    for store in ("HOME", "AWAY"):
        again = cluster.cli("upload", path, "--to", store, "--dataset", "demo:selection", "--no-rule", check=False)
        assert again.returncode == 1 and "another MD5" in again.stderr
    assert "A different file" in cluster.cli("download", "demo:cuts", "--to", tmp_path, check=False).stderr
    cluster.cli("download", "demo:cuts", "--to", tmp_path, "--overwrite")
    assert path.read_bytes() == first


def test_repeating_moves_only_what_is_missing(cluster, run):
    upload(cluster, run)
    cluster.cli("download", run.did, "--to", run.out)
    (run.folder / f"{run.tag}-late").write_bytes(b"late")
    again = upload(cluster, run)
    assert (again["uploaded"], again["skipped"]) == (1, 12)
    assert len([event for event in cluster.store_log("HOME") if event.op == "put" and run.tag in event.path]) == 13
    assert len(cluster.json("rule", "list", run.did)) == 1
    fetched = cluster.json("download", run.did, "--to", run.out)
    assert (fetched["downloaded"], fetched["skipped"]) == (1, 12)


def test_a_changed_file_is_refused_and_the_first_is_kept(cluster, run):
    upload(cluster, run)
    (run.folder / f"{run.tag}-0").write_bytes(b"changed")
    result = cluster.cli("upload", run.folder, "--to", "HOME", "--dataset", run.did, check=False)
    assert result.returncode == 1
    assert f"demo:{run.tag}-0" in result.stderr
    assert "--prefix" in result.stderr
    cluster.cli("download", run.did, "--to", run.out)
    assert read(run.out) == run.contents


def test_a_refused_upload_leaves_nothing_behind(cluster, run):
    typo = cluster.cli("upload", run.folder, "--to", "HOEM", "--dataset", run.did, check=False)
    assert (typo.returncode, "Did you mean HOME?" in typo.stderr) == (1, True)
    (run.folder / "run 7.dat").touch()
    assert "'run 7.dat' is not a valid name" in upload(cluster, run, check=False)["message"]
    assert cluster.json("dataset", "show", run.did, check=False)["error"] == "DataIdentifierNotFound"


def test_an_upload_to_a_failing_store_fails_and_can_be_repeated(cluster, run):
    for fault in ("down", "corrupt"):
        with cluster.faulty("FLAKY", fault):
            result = cluster.cli("upload", run.folder, "--to", "FLAKY", "--dataset", run.did, check=False)
        assert result.returncode in (1, 75)
        assert "FLAKY" in result.stderr
        assert "authz" not in result.stderr
    upload(cluster, run, "FLAKY")
    cluster.cli("download", run.did, "--to", run.out)
    assert read(run.out) == run.contents


def test_a_download_warns_of_an_unknown_site_and_not_of_another_spelling(cluster, run):
    upload(cluster, run)
    for site, unknown in ("aWay", False), ("afar", True):
        done = cluster.cli("download", run.did, "--to", run.out, "--site", site)
        assert ("No store is at the site" in done.stderr) == unknown


def test_a_missing_and_a_damaged_replica_are_passed_over_reported_and_repaired(cluster, run):
    upload(cluster, run)
    cluster.cli("rule", "add", run.did, "--where", "AWAY", "--wait")
    missing, damaged = f"{run.tag}-1", f"{run.tag}-2"
    stored(cluster, "AWAY", missing)[0].unlink()
    stored(cluster, "AWAY", damaged)[0].write_bytes(bytes(500))
    result = cluster.json("download", run.did, "--to", run.out, "--site", "away")
    assert read(run.out) == run.contents
    assert result["reported"] == [{"did": f"demo:{name}", "store": "AWAY"} for name in (missing, damaged)]
    for name in (missing, damaged):
        cluster.wait_until(lambda name=name: run.contents[name] in read(cluster.store_root("AWAY")).values())


def test_a_file_with_no_good_copy_leaves_nothing_in_the_folder(cluster, run):
    upload(cluster, run)
    stored(cluster, "HOME", name := f"{run.tag}-3")[0].write_bytes(bytes(500))
    result = cluster.cli("download", run.did, "--to", run.out, "--json", check=False)
    assert result.returncode == 1
    assert "HOME sent the wrong bytes" in json.loads(result.stdout)["failed"][f"demo:{name}"]
    assert read(run.out) == {key: value for key, value in run.contents.items() if key != name}


def test_a_local_file_that_differs_is_replaced_only_on_request(cluster, run):
    upload(cluster, run)
    run.out.mkdir()
    (mine := run.out / f"{run.tag}-0").write_bytes(b"my own work")
    assert "--overwrite" in cluster.cli("download", run.did, "--to", run.out, check=False).stderr
    assert mine.read_bytes() == b"my own work"
    cluster.cli("download", run.did, "--to", run.out, "--overwrite")
    assert read(run.out) == run.contents


def test_no_name_leads_out_of_the_folder(cluster, run, tmp_path):
    file = run.folder / f"{run.tag}-0"
    for scope, prefix in (("demo", "x/../../"), ("demo", ""), ("other", "")):
        cluster.cli("upload", file, "--to", "HOME", "--dataset", f"{scope}:{run.tag}", "--prefix", prefix)
    cluster.cli("download", run.did, f"other:{run.tag}", "--to", run.out)
    assert set(read(run.out)) == {f"demo~x~..~..~{file.name}", f"demo~{file.name}", f"other~{file.name}"}
    assert {path.name for path in tmp_path.iterdir()} == {"in", "out"}


def test_a_file_on_tape_is_offered_the_rule_that_recalls_it(cluster, run):
    file = run.folder / f"{run.tag}-0"
    cluster.cli("upload", file, "--to", "TAPE", "--dataset", run.did)
    result = cluster.cli("download", run.did, "--to", run.out, check=False)
    assert result.returncode == 1
    cluster.cli(*result.stderr.partition("To recall from tape: kestrel ")[2].split())
    cluster.cli("download", run.did, "--to", run.out)
    assert read(run.out) == {file.name: run.contents[file.name]}


def test_repeating_an_upload_does_not_call_a_file_safe_that_is_not_yet_on_tape(cluster, run):
    command = ("upload", run.folder / f"{run.tag}-0", "--to", "LAZY_TAPE", "--dataset", run.did, "--timeout", "1s")
    assert [cluster.cli(*command, check=False).returncode for _ in range(2)] == [75, 75]


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_download_leaves_no_partial_file(cluster, run, stop):
    name = f"{run.tag}-a"
    cluster.cli("upload", run.folder / name, "--to", "SLOW", "--dataset", run.did)
    command = [sys.executable, "-m", "kestrel", "download", run.did, "--to", run.out]
    heed = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)  # A shell's background jobs inherit ignoring it.
    with subprocess.Popen(command, env=cluster.environment, preexec_fn=heed) as process:
        cluster.wait_until(lambda: list(run.out.glob(".*.part")), every=0.01)
        process.send_signal(stop)
    assert process.returncode == 130
    assert read(run.out) == {}


def test_one_connection_carries_file_after_file(cluster, run):
    """A body that ended just as the store's buffer filled once left the connection deaf."""
    for number in range(40):
        (run.folder / f"{run.tag}-m{number}").write_bytes(bytes(1_000_000 + 30_011 * number))
    cluster.cli("upload", run.folder, "--to", "HOME", "--dataset", run.did, "--parallel", 1)
    assert {event.outcome for event in cluster.store_log("HOME") if run.tag in event.path} == {"ok"}
    assert not any("COPYING" in file.states.values() for file in cluster.client.replicas(run.did, all_states=True))


def test_an_existing_dataset_gets_its_rule_only_if_it_takes_the_files(cluster, run):
    cluster.cli("dataset", "create", run.did)
    upload(cluster, run)
    cluster.cli("dataset", "close", run.did)
    closed = cluster.cli("upload", run.folder, "--to", "AWAY", "--dataset", run.did, "--prefix", "new/", check=False)
    assert (closed.returncode, "closed" in closed.stderr) == (1, True)
    assert [rule["where"] for rule in cluster.json("rule", "list", run.did)] == ["HOME"]


def test_a_download_leaves_a_hung_store_for_another(cluster, run):
    upload(cluster, run)
    cluster.cli("rule", "add", run.did, "--where", "HUNG", "--wait")
    with cluster.faulty("HUNG", "hang"):
        assert cluster.json("download", run.did, "--to", run.out, "--site", "hung")["reported"] == []
    assert read(run.out) == run.contents


def test_a_folder_with_odd_names_goes_up_renamed_and_without_what_is_excluded(cluster, run):
    (run.folder / f"{run.tag} é.txt").write_bytes(b"odd")
    (run.folder / "notes~").touch()
    command = ("upload", run.folder, "--to", "HOME", "--dataset", run.did, "--rename", "--exclude", "*~")
    notes = cluster.cli(*command).stderr
    assert f"is demo:{run.tag}_e.txt" in notes and "Excluded 1 name" in notes
    again = cluster.json(*command)
    assert (again["skipped"], list(again["renamed"])) == (13, [f"demo:{run.tag}_e.txt"])
    cluster.cli("download", run.did, "--to", run.out)
    assert read(run.out) == run.contents | {f"{run.tag}_e.txt": b"odd"}


def test_a_list_of_names_can_be_cut_down_and_downloaded(cluster, run):
    upload(cluster, run)
    listed = cluster.cli("dataset", "files", run.did, "--names").stdout.splitlines()
    assert sorted(listed) == sorted(f"demo:{name}" for name in run.contents)
    cluster.cli("download", "--from-file", "-", "--to", run.out, input="\n".join(listed[:3]))
    assert read(run.out) == {name: content for name, content in run.contents.items() if f"demo:{name}" in listed[:3]}


def test_one_file_and_a_store_that_is_away_mean_try_again(cluster, run):
    send = ("upload", run.folder / f"{run.tag}-0", "--to", "LONE", "--dataset", run.did)
    fetch = ("download", run.did, "--to", run.out)
    for command in (send, fetch):
        with cluster.faulty("LONE", "down"):
            result = cluster.cli(*command, check=False)
        assert (result.returncode, "LONE is not answering" in result.stderr) == (75, True)
        cluster.wait_until(lambda command=command: cluster.cli(*command, check=False).returncode == 0)
    assert read(run.out) == {f"{run.tag}-0": run.contents[f"{run.tag}-0"]}


def test_a_failure_that_repeating_cannot_mend_outweighs_a_store_that_is_away(cluster, run):
    files = [run.folder / f"{run.tag}-{number}" for number in range(2)]
    cluster.cli("upload", files[0], "--to", "HOME", "--dataset", run.did)
    files[0].write_bytes(b"changed")
    with cluster.faulty("LONE", "down"):
        result = cluster.cli("upload", *files, "--to", "LONE", "--dataset", run.did, "--no-rule", check=False)
    assert (result.returncode, "LONE is not answering" in result.stderr) == (1, True)


def test_a_local_file_that_appears_during_the_download_is_kept(cluster, run):
    name = f"{run.tag}-0"
    cluster.cli("upload", run.folder / name, "--to", "HOME", "--dataset", run.did)

    def download(content):
        """The file is written while the bytes are on their way."""
        (run.out / name).unlink(missing_ok=True)
        writer = SimpleNamespace(
            expect=lambda *_: None, advance=lambda _, size: size and (run.out / name).write_bytes(content)
        )
        return cluster.client.download(run.did, to=run.out, watcher=writer)

    done = download(b"my own work")
    assert read(run.out) == {name: b"my own work"}
    assert (done.fetched, "--overwrite" in done.failed[Did("demo", name)]) == ([], True)
    assert not download(run.contents[name]).failed  # As when two jobs fetch one file.


@pytest.mark.parametrize("overwrite", [False, True])
def test_two_names_for_one_local_file_are_not_both_called_downloaded(cluster, run, overwrite):
    """Here through a link. A file system that ignores case does the same to A and a."""
    for prefix, content in (("a", b"first"), ("b", b"second")):
        (run.folder / "x").write_bytes(content)
        cluster.client.upload([run.folder / "x"], to="HOME", dataset=run.did, prefix=f"{run.tag}{prefix}/")
    (run.out / f"{run.tag}a").mkdir(parents=True)
    (run.out / f"{run.tag}b").symlink_to(f"{run.tag}a")
    done = cluster.client.download(run.did, to=run.out, workers=1, overwrite=overwrite)
    assert (len(done.fetched), len(done.failed)) == (1, 1)
    again = cluster.client.download(run.did, to=run.out, workers=1, overwrite=overwrite)
    assert (again.skipped, len(again.failed)) == (done.fetched, 1)


@pytest.mark.parametrize(("status", "passing"), [(503, True), (403, False)])
def test_a_store_that_is_too_busy_is_worth_another_try(cluster, run, monkeypatch, status, passing):
    upload(cluster, run)
    monkeypatch.setattr(Stores, "_perform", Mock(side_effect=StoreFailure(f"it answered {status}", status)))
    sent = cluster.client.upload([run.folder / f"{run.tag}-0"], to="HOME", dataset=f"{run.did}.busy", prefix="busy/")
    for done in (sent, cluster.client.download(run.did, to=run.out)):
        assert done.failed and done.unanswered == (set(done.failed) if passing else set())


def test_an_undo_brings_back_a_rule_that_lacks_quota(cluster, run):
    upload(cluster, run)
    (rule,) = cluster.json("rule", "list", run.did)
    cluster.cli("erase", run.did, "--yes")
    try:
        cluster.cli("quota", "set", "root", "HOME", "1B")
        assert f"Rule {rule['id']} is back." in cluster.cli("erase", run.did, "--undo").stdout
    finally:
        cluster.cli("quota", "remove", "root", "HOME")
    cluster.wait_until(lambda: cluster.client.rule(rule["id"]).state == "OK")


def test_an_undo_brings_a_rule_back_whose_weight_is_no_longer_a_number(cluster, run):
    upload(cluster, run)
    cluster.cli("store", "set", "AWAY", "--attribute", "pull=1")
    rule = cluster.json("rule", "add", run.did, "--where", "AWAY", "--weight", "pull", "--wait")["id"]
    cluster.cli("erase", run.did, "--yes")
    cluster.cli("store", "set", "AWAY", "--attribute", "pull=strong")
    assert f"Rule {rule} is back." in cluster.cli("erase", run.did, "--undo").stdout
    cluster.cli("rule", "remove", rule)


def test_an_undo_that_cannot_bring_a_rule_back_fails(cluster, run):
    upload(cluster, run)
    [rule] = cluster.json("erase", run.did, "--yes")["ended_rules"]
    cluster.cli("dataset", "create", other := f"{run.did}.other")
    taker = cluster.client.add_rule(other, where="HOME").id
    # As if the ended rule's id had been used again.
    reused = f"UPDATE erasures SET ended = replace(ended::text, '{UUID(rule)}', '{UUID(taker)}')::jsonb"
    cluster.sql(f"{reused} WHERE set_config('kestrel.following', 'on', true) = 'on'")  # In its parts too.
    result = cluster.cli("erase", run.did, "--undo", check=False)
    assert (result.returncode, "Could not state again" in result.stderr) == (1, True)
    assert "will not be erased" in result.stdout


def test_a_long_detachment_that_is_refused_says_how_far_it_got(cluster, run, monkeypatch):
    upload(cluster, run)
    monkeypatch.setattr("kestrel.client.client.NAMES_A_CALL", 2)
    names = [f"demo:{run.tag}-{number}" for number in range(3)]
    cluster.client.detach(run.did, names[2:])
    with pytest.raises(DataIdentifierNotFound, match="Nothing was detached"):
        cluster.client.detach(run.did, names[::-1])
    with pytest.raises(DataIdentifierNotFound, match=r"is not in demo:\w+\. Only the first 2 were detached\.$"):
        cluster.client.detach(run.did, names)
    assert len(list(cluster.client.files(run.did))) == 9


def test_an_upload_that_is_turned_away_midway_does_not_say_that_nothing_was_changed(cluster, run, monkeypatch):
    post, starts = cluster.client.post, []

    def overloaded_after_one_start(path, body):
        if path == "/v1/uploads":
            if starts:
                raise ServiceUnavailable("This server is overloaded. Nothing was changed; try again shortly.")
            starts.append(body)
        return post(path, body)

    monkeypatch.setattr("kestrel.client.crew.BATCH_FILES", 2)
    monkeypatch.setattr(cluster.client, "post", overloaded_after_one_start)
    with pytest.raises(ServiceUnavailable, match=r"overloaded\. Some files may have been uploaded; try again"):
        cluster.client.upload([run.folder], to="HOME", dataset=run.did, workers=1)
    assert len(list(cluster.client.files(run.did))) == 2


def after_each(monkeypatch, owner, method, act):
    real = getattr(owner, method)
    monkeypatch.setattr(owner, method, lambda *arguments: (real(*arguments), act())[0])


def test_a_file_that_grows_while_its_last_bytes_travel_fails_and_leaves_its_name_free(cluster, run, monkeypatch):
    (path := run.folder / f"{run.tag}-growing").write_bytes(b"first")
    after_each(monkeypatch, Stores, "put", lambda: path.write_bytes(b"first and last"))
    done = cluster.client.upload(path, to="HOME", dataset=run.did)
    assert not done.sent and "changed while" in str(done.failed)
    monkeypatch.undo()
    assert cluster.client.upload(path, to="HOME", dataset=run.did).sent
    assert [file.bytes for file in cluster.client.files(run.did)] == [14]


def test_a_file_that_grows_while_it_is_checked_is_not_called_uploaded(cluster, run, monkeypatch):
    (path := run.folder / f"{run.tag}-growing").write_bytes(b"first")
    after_each(monkeypatch, Upload, "_finish", lambda: path.write_bytes(b"first and last"))
    done = cluster.client.upload(path, to="HOME", dataset=run.did)
    assert not done.sent and "earlier version" in str(done.failed)


def test_an_upload_leaves_a_rule_although_the_one_that_it_found_ends_meanwhile(cluster, run, monkeypatch):
    cluster.client.create_dataset(run.did)
    rule = cluster.client.add_rule(run.did, where="HOME").id
    after_each(monkeypatch, Upload, "run", partial(cluster.client.remove_rule, rule))
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    assert [one.where for one in cluster.client.rules(run.did)] == ["HOME"]


def test_a_download_removes_the_partial_files_that_were_abandoned(cluster, run):
    upload(cluster, run)
    run.out.mkdir()
    for part in (parts := [run.out / f".kestrel-{digit * 16}.part" for digit in "01"]):
        part.touch()
    os.utime(parts[0], (0, 0))
    cluster.client.download(run.did, to=run.out)
    assert list(run.out.glob(".*")) == parts[1:]


def test_overwriting_replaces_a_wrong_file_that_is_a_hard_link_to_a_right_one(cluster, run):
    upload(cluster, run)
    cluster.client.download(run.did, to=run.out)
    (wrong := run.out / f"{run.tag}-a").unlink()
    wrong.hardlink_to(run.out / f"{run.tag}-0")
    assert not cluster.client.download(run.did, to=run.out, overwrite=True, workers=1).failed
    assert read(run.out) == run.contents


def test_the_longest_name_comes_back_although_it_clashes(cluster, run):
    (path := run.folder / run.tag.ljust(250, "n")).write_bytes(b"physics")
    for did in (dids := [run.did, f"other:{run.tag}"]):
        cluster.client.upload(path, to="HOME", dataset=did)
    assert not cluster.client.download(*dids, to=run.out).failed
    assert list(read(run.out).values()) == [b"physics"] * 2


def test_urls_of_files_whose_store_is_in_downtime_are_worth_asking_for_again(cluster, run):
    upload(cluster, run, "AWAY")
    cluster.client.put("/v1/stores/AWAY/downtime", {})
    try:
        result = cluster.cli("replica", "urls", run.did, check=False)
    finally:
        cluster.client.delete("/v1/stores/AWAY/downtime")
    assert (result.returncode, "downtime" in result.stderr) == (75, True)
