"""Each file of an upload or download ends as done, failed or unanswered, and a lost answer changes no figure."""

import json
import os
import threading
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

from kestrel.cli import cli
from kestrel.client import Client
from kestrel.client.connections import Server
from kestrel.client.naming import name_files
from kestrel.client.stores import Stores
from kestrel.model.errors import DataIdentifierNotFound, ServiceUnavailable
from kestrel.model.names import Did
from tests.support.stored import rglob_at

GRID = """
[stores.HOME]
[stores.RESTING]
[stores.DOOMED]
[stores.SPARE]
[stores.UNUSED]
[stores.UNSYNCED]
settling = "1h"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID, "settings": {"upload.guard_stores": ""}}  # So that uploads to UNSYNCED must settle.


def before_put(monkeypatch, path, deed):
    put = Stores.put

    def interfering(self, url, sent, summed, moved, part):
        put(self, url, sent, summed, deed(moved) if sent == path else moved, part)

    monkeypatch.setattr(Stores, "put", interfering)


def lose_one_answer(monkeypatch, wanted):
    send, lost = Server.send, []

    def losing(self, method, path, body, *rest, **more):
        reply = send(self, method, path, body, *rest, **more)
        if not lost and wanted(method, path, body or b""):
            lost.append(reply.read())
            raise ConnectionResetError
        return reply

    monkeypatch.setattr(Server, "send", losing)
    return lost


@pytest.mark.parametrize("midway", [False, True])
def test_a_file_that_grows_while_it_is_uploaded_fails_and_keeps_its_name(cluster, run, monkeypatch, midway):
    path, did = run.folder / f"{run.tag}-a", Did("demo", f"{run.tag}-a")

    def grow(_=0):
        with path.open("ab") as file:
            file.write(b"more")

    before_put(monkeypatch, path, lambda moved: grow if midway else grow() or moved)
    done = cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    assert (list(done.failed), len(done.sent)) == ([did], 11) and "changed" in done.failed[did]
    monkeypatch.undo()
    assert cluster.client.upload(run.folder, to="HOME", dataset=run.did).sent == [did]
    assert cluster.client.download(did, to=run.out).paths[did].read_bytes() == path.read_bytes()


def test_one_local_error_fails_one_file(cluster, run, monkeypatch):
    path = run.folder / f"{run.tag}-0"
    before_put(monkeypatch, path, lambda moved: path.unlink() or moved)
    sent = cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    assert (list(sent.failed), len(sent.sent)) == ([Did("demo", path.name)], 11)
    (run.out / f"{run.tag}-1").mkdir(parents=True)
    got = cluster.client.download(*sent.sent, to=run.out, overwrite=True)
    assert (list(got.failed), len(got.fetched)) == ([Did("demo", f"{run.tag}-1")], 10)


def test_a_download_is_synced_before_it_gets_its_name(cluster, run, monkeypatch):
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    synced, fsync = {}, os.fsync

    def noting(descriptor):
        status = os.fstat(descriptor)
        synced[status.st_ino] = (Path(f"/proc/self/fd/{descriptor}").readlink().suffix, status.st_size)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", noting)
    for path in cluster.client.download(run.did, to=run.out).paths.values():
        assert synced[path.stat().st_ino] == (".part", path.stat().st_size)


def test_a_download_with_the_right_adler32_and_another_md5_is_not_saved(cluster, tmp_path):
    (path := tmp_path / "edited").write_bytes(b"cut=121\n")
    cluster.client.upload(path, to="HOME", dataset="demo:edits")
    for stored in rglob_at(cluster.store_root("HOME"), "edited.*"):
        stored.write_bytes(b"cut=202\n")
    [reason] = cluster.client.download("demo:edited", to=tmp_path / "out").failed.values()
    assert "not the MD5 that is registered" in reason
    assert not list((tmp_path / "out").iterdir())


def test_overwriting_does_not_spoil_a_link_to_another_of_the_files(cluster, run):
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    link, target = f"{run.tag}-0", f"{run.tag}-1"
    run.out.mkdir()
    (run.out / target).write_bytes(run.contents[link])
    (run.out / link).symlink_to(target)
    assert not cluster.client.download(run.did, to=run.out, overwrite=True, workers=1).failed
    assert [(run.out / name).read_bytes() for name in (link, target)] == [run.contents[link], run.contents[target]]


def test_a_link_whose_target_is_away_is_replaced_only_on_request(cluster, run):
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    run.out.mkdir()
    (link := run.out / f"{run.tag}-0").symlink_to("unmounted/file")
    [reason] = cluster.client.download(run.did, to=run.out).failed.values()
    assert "--overwrite" in reason and link.is_symlink()
    assert not cluster.client.download(run.did, to=run.out, overwrite=True).failed and not link.is_symlink()


def test_a_refused_upload_removes_no_rule_that_was_changed_meanwhile(cluster, run, monkeypatch):
    (client := cluster.client).upload(path := run.folder / f"{run.tag}-0", to="HOME", dataset=run.did)
    path.write_bytes(b"another content")
    prepare = client.prepare_dataset

    def prepare_and_change(dataset, *given):
        owed = prepare(dataset, *given)
        [rule] = client.rules(dataset)
        client.put(f"/v1/rules/{rule.id}", {"lifetime": "300d"})
        return owed

    monkeypatch.setattr(client, "prepare_dataset", prepare_and_change)
    assert client.upload(path, to="HOME", dataset=(new := f"{run.did}-new")).names_taken
    assert [*client.rules(new)]


@pytest.mark.xfail(raises=AssertionError, reason="refused-upload-leaves-its-rule")
def test_an_upload_of_which_every_file_is_refused_leaves_no_rule(cluster, run):
    cluster.client.upload(path := run.folder / f"{run.tag}-0", to="HOME", dataset=run.did)
    path.write_bytes(b"another content")
    assert cluster.client.upload(path, to="HOME", dataset=(new := f"{run.did}-new")).names_taken
    assert not [*cluster.client.rules(new)]
    assert cluster.client.upload(path, to="HOME", dataset=run.did).names_taken and [*cluster.client.rules(run.did)]


def test_an_upload_waits_for_its_store_to_settle_unless_it_is_told_how_long(cluster, run):
    hasty = cluster.client.upload(run.folder, to="UNSYNCED", dataset=run.did, patience=0)
    assert (len(hasty.pending), hasty.sent) == (12, [])
    cluster.cli("store", "set", "UNSYNCED", "--settling", "3s")
    done = cluster.client.upload(run.folder, to="UNSYNCED", dataset=run.did)
    assert len(done.sent + done.skipped) == 12


def test_a_downtime_asks_for_a_repeat(cluster, run, tmp_path):
    cluster.client.upload(run.folder, to="RESTING", dataset=run.did)
    cluster.cli("store", "downtime", "RESTING", "--for", "10min")
    (late := tmp_path / f"{run.tag}-late").write_bytes(b"late")
    for words in (["download", run.did, "--to", run.out], ["upload", late, "--to", "RESTING", "--dataset", run.did]):
        result = cluster.cli(*words, check=False)
        assert (result.returncode, "downtime" in result.stderr, "failed:" in result.stderr) == (75, True, True)


def test_a_name_that_is_not_utf8_is_listed_in_json(cluster, run):
    for name in (b"r\xe9union-" + run.tag.encode(), b".cach\xe9"):
        (run.folder / os.fsdecode(name)).write_bytes(b"x")
    done = cluster.json("upload", run.folder, "--to", "HOME", "--dataset", run.did, "--rename")
    assert done["renamed"] == {f"demo:r_union-{run.tag}": f"{run.folder}/r\\xe9union-{run.tag}"}
    assert done["left_out"] == [f"{run.folder}/.cach\\xe9"]


def test_a_pattern_may_have_the_path_as_it_was_typed(tmp_path, monkeypatch):
    (out := tmp_path / "run[1]" / "out").mkdir(parents=True)
    monkeypatch.chdir(out.parent)
    for name in ("job.log", "data"):
        (out / name).write_bytes(b"x")
    assert list(name_files([Path("out")], "demo", exclude=["out/*.log"]).files) == [Did("demo", "data")]


def test_a_link_to_itself_can_be_excluded(tmp_path):
    (tmp_path / "data").write_bytes(b"x")
    (tmp_path / "itself").symlink_to("itself")
    assert list(name_files([tmp_path], "demo", exclude=["itself"]).files) == [Did("demo", "data")]


@pytest.mark.parametrize("interrupted", [False, True])
def test_a_long_detachment_goes_on_after_a_lost_answer_or_an_interruption(cluster, run, monkeypatch, interrupted):
    names = cluster.client.upload(run.folder, to="HOME", dataset=run.did).sent
    monkeypatch.setattr("kestrel.client.client.NAMES_A_CALL", 5)
    if interrupted:
        cluster.client.detach(run.did, names[:5])
    else:
        lose_one_answer(monkeypatch, lambda method, *_: method == "DELETE")
    assert cluster.client.detach(run.did, names) == (7 if interrupted else 12)
    assert not list(cluster.client.files(run.did))


def test_a_rule_has_its_figures_after_a_lost_answer(cluster, run, monkeypatch):
    size = cluster.client.upload(run.folder, to="HOME", dataset=run.did).size
    lost = lose_one_answer(monkeypatch, lambda _, path, __: path == "/v1/rules")
    placed = cluster.client.add_rule(run.did, where="SPARE")
    assert lost and (placed.stores, placed.files, placed.bytes) == (["SPARE"], 12, size)


def test_a_declaration_of_losses_has_its_figures_after_a_lost_answer(cluster, run, monkeypatch):
    cluster.client.upload(run.folder, to="DOOMED", dataset=run.did)
    monkeypatch.setattr(Client, "configured", lambda: Client(cluster.profile))
    lost = lose_one_answer(monkeypatch, lambda _, path, body: "declare-lost" in path and b'"dry_run":false' in body)
    result = CliRunner().invoke(cli, ["audit", "declare-lost", "DOOMED", "--all", "--yes"])
    assert lost and "12 replicas" in result.output and "12 sole copies" in result.output


@pytest.mark.parametrize("planned", [1, 2])
def test_cancelling_a_downtime_exits_75_only_if_a_repeat_cannot_cancel_another(cluster, monkeypatch, planned):
    for year in range(2998, 2998 + planned):
        cluster.cli("store", "downtime", "SPARE", "--from", f"{year}-01-01T00:00Z", "--for", "2h")
    monkeypatch.setattr(Client, "configured", lambda: Client(cluster.profile))
    delete = Client.delete

    def unanswered(self, *args, **query):
        delete(self, *args, **query)
        raise ServiceUnavailable("The server did not answer.")

    monkeypatch.setattr(Client, "delete", unanswered)
    result = CliRunner().invoke(cli, ["store", "downtime", "SPARE", "--cancel"])
    if planned == 1:
        assert result.exit_code == 75
    else:
        assert result.exit_code == 1
        cluster.cli("store", "downtime", "SPARE", "--cancel", "--from", result.output.split("--from ")[1].split()[0])
        assert cluster.json("store", "downtime", "SPARE")["start"].startswith("2999")


@pytest.mark.parametrize("count", [1, 12])
def test_an_upload_outlasts_a_store_that_is_down_for_some_seconds(cluster, run, count):
    files = [path for path in run.folder.rglob("*") if path.is_file()][:count]
    cluster.fault("SPARE", "down")
    cluster.sql(
        "UPDATE stores SET sick_reading_since = catalogue_now(), sick_writing_since "
        "= catalogue_now() WHERE name = 'SPARE'"
    )
    back = threading.Timer(3, cluster.fault, ["SPARE", "ok"])
    back.start()
    done = cluster.client.upload(files, to="SPARE", dataset=run.did)
    back.join()
    assert (len(done.sent), done.failed) == (count, {})


def test_a_refused_detachment_is_refused_after_a_lost_answer_too(cluster, run, monkeypatch):
    names = cluster.client.upload(run.folder, to="HOME", dataset=run.did).sent
    cluster.client.detach(run.did, names[:1])
    lost = lose_one_answer(monkeypatch, lambda method, *_: method == "DELETE")
    with pytest.raises(DataIdentifierNotFound):
        cluster.client.detach(run.did, names[:1])
    assert lost


def test_a_download_of_a_file_that_is_still_settling_asks_for_a_repeat(cluster, run):
    cluster.cli("store", "set", "UNSYNCED", "--settling", "1h")
    cluster.client.upload(run.folder, to="UNSYNCED", dataset=run.did, patience=0)
    result = cluster.cli("download", run.did, "--to", run.out, check=False)
    assert (result.returncode, "UNSYNCED has yet to confirm" in result.stderr) == (75, True)


def test_a_file_that_ends_after_it_was_listed_stops_no_other(cluster, run, monkeypatch):
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    sound = list(cluster.client.files(run.did))
    gone = msgspec.structs.replace(sound[0], did=f"demo:{run.tag}-gone", bytes=2**30)  # So it is a batch of its own.
    monkeypatch.setattr(Client, "files", lambda *_, **__: iter([gone, *sound]))
    result = cluster.client.download(run.did, to=run.out)
    assert [str(did) for did in result.failed] == [gone.did] and len(result.fetched) == len(sound)


def test_a_subscription_is_added_once_after_a_lost_answer(cluster, monkeypatch):
    monkeypatch.setattr(Client, "configured", lambda: Client(cluster.profile))
    lost = lose_one_answer(monkeypatch, lambda method, path, _: method == "POST" and "subscriptions" in path)
    result = CliRunner().invoke(cli, ["subscription", "add", "once", "one copy at SPARE", "--match", "scope=none$"])
    assert lost and result.exit_code == 0


def with_a_lost_answer(cluster, monkeypatch, route, *command):
    monkeypatch.setattr(Client, "configured", lambda: Client(cluster.profile))
    with monkeypatch.context() as patch:
        lost = lose_one_answer(patch, lambda method, path, _: method != "GET" and route in path)
        result = CliRunner().invoke(cli, [*command, "--json"])
    assert lost and result.exit_code == 0, result.output
    return json.loads(result.stdout)


def test_held_files_are_counted_after_a_lost_answer(cluster, run, monkeypatch):
    cluster.cli("upload", run.folder, "--to", "HOME", "--dataset", run.did, "--no-rule")
    pattern = f"demo:{run.tag}*"
    cluster.wait_until(lambda: len(cluster.client.get("/v1/held/files", account="root", pattern=pattern)) == 12)
    for flag in ("--yes", "--undo"):
        assert with_a_lost_answer(cluster, monkeypatch, "/held/", "held", "erase", pattern, flag)["files"] == 12


def test_a_bad_replica_is_declared_once_after_a_lost_answer(cluster, run, monkeypatch):
    cluster.client.upload(run.folder, to="HOME", dataset=run.did)
    command = "replica", "bad", f"demo:{run.tag}-a", "--at", "HOME", "--reason", "It is cut short."
    assert with_a_lost_answer(cluster, monkeypatch, "/replicas/bad", *command)["accepted"] == 1


def test_a_store_is_said_to_be_removed_after_a_lost_answer(cluster, monkeypatch):
    assert with_a_lost_answer(cluster, monkeypatch, "/rses/", "store", "remove", "UNUSED")["removed"]


def test_a_retirement_has_its_figures_after_a_lost_answer(cluster, run, monkeypatch):
    grid = '[accounts.ada]\npassword = "first"\nscopes = ["ada"]\nquotas = { "*" = "1GB" }'
    cluster.client.post("/v1/apply", {"grid": grid})
    with cluster.client_as("ada", "first") as ada:
        ada.upload(run.folder, to="HOME", dataset="ada:set")
    command = "account", "retire", "ada", "--heir", "root"
    expected = cluster.json(*command, "--dry-run")
    assert expected["files"] == 12 and with_a_lost_answer(cluster, monkeypatch, "/retire", *command) == expected


def test_a_login_that_ends_during_the_settling_asks_for_a_repeat(cluster, run, monkeypatch):
    send, finishes = Server.send, []

    def expiring(self, method, path, body, headers, *rest, **more):
        if path == "/v1/uploads/finish":
            headers = headers | ({"X-Rucio-Auth-Token": "expired"} if finishes else {})
            finishes.append(body)
        return send(self, method, path, body, headers, *rest, **more)

    monkeypatch.setattr(Server, "send", expiring)
    with pytest.raises(ServiceUnavailable, match="login ended before"):
        cluster.client.upload(run.folder / f"{run.tag}-0", to="UNSYNCED", dataset=run.did, patience=600)
