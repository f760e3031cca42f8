"""The audit as an operator meets it."""

import gzip
import json
from datetime import UTC, datetime, timedelta

import pytest

from kestrel.client import Client
from kestrel.model.errors import ServiceUnavailable
from tests.support.stored import name_first

CLUSTER = {"settings": {"audit.grace": "1s", "audit.every": "never"}}


def upload(cluster, folder, name, store, copy_at=None):
    (folder / name).mkdir()
    for number in range(3):
        (folder / name / f"{name}{number}").write_text(f"{name} {number}")
    cluster.client.upload([folder / name], to=store, dataset=f"demo:{name}")
    if copy_at:
        cluster.cli("rule", "add", f"demo:{name}", "--copies", 1, "--where", copy_at, "--wait")


def submit(cluster, folder, store, *options, **more):
    taken_at = datetime.now(UTC).isoformat()
    (folder / "dump").write_text("".join(f"{path}\n" for path in cluster.store_files(store)))
    return cluster.json("audit", "submit", store, folder / "dump", "--taken-at", taken_at, *options, **more)


def audit_of(cluster, store):
    return cluster.client.get("/v1/audit", store=store)[0]


def test_two_dumps_repair_the_lost_and_remove_the_dark_though_the_auditor_is_killed(cluster, tmp_path):
    upload(cluster, tmp_path, "run", "LYON_DISK", "TOKYO_DISK")
    min(cluster.store_files("LYON_DISK"), key=name_first).unlink()
    (stray := cluster.store_root("LYON_DISK") / "stray").write_text("junk")
    assert submit(cluster, tmp_path, "LYON_DISK", "--wait")["missing"] == 1
    cluster.wait_until(lambda: audit_of(cluster, "LYON_DISK")["losses"] == {"repaired": 1})
    submit(cluster, tmp_path, "LYON_DISK")  # It shows the new copy, so it cannot be the first list again.
    cluster.kill("auditor")
    cluster.wait_until(lambda: audit_of(cluster, "LYON_DISK")["dark"] == {"deleted": 1})
    assert not stray.exists() and len(cluster.store_files("LYON_DISK")) == 3
    shown = cluster.cli("audit", "show", "LYON_DISK").stdout
    assert "demo:run0" in shown and "lacks it" in shown and "stray" in shown
    assert [dump["state"] for dump in cluster.json("audit", "dumps", "LYON_DISK")] == ["judged"] * 2
    cluster.check()


def test_dumps_are_collected_from_the_store(cluster, tmp_path):
    upload(cluster, tmp_path, "sole", "MUMBAI_DISK")
    min(cluster.store_files("MUMBAI_DISK"), key=name_first).unlink()
    cluster.cli("settings", "set", "audit.every=1s")
    cluster.wait_until(lambda: audit_of(cluster, "MUMBAI_DISK")["losses"] == {"lost": 1})
    cluster.cli("settings", "set", "audit.every=never")
    assert [loss["did"] for loss in cluster.json("audit", "lost", "--store", "MUMBAI_DISK")] == ["demo:sole0"]
    unasked = cluster.cli("audit", "write-off", "demo:sole0", input="", check=False)
    assert unasked.returncode == 2 and "--yes" in unasked.stderr
    refused = cluster.cli("audit", "write-off", "demo:sole0", "demo:sole1", "--yes", check=False)
    assert refused.returncode == 1 and "demo:sole1 is not lost" in refused.stderr
    assert sorted(str(file.did) for file in cluster.client.files("demo:sole")) == ["demo:sole1", "demo:sole2"]


def test_the_newest_dated_dump_is_the_one_collected(cluster):
    (folder := cluster.store_root("CHICAGO_DISK") / "dumps").mkdir()
    (folder / "dump_20200101").write_text("/nothing/of/ours\n")
    (folder / "dump_20200108.gz").write_bytes(gzip.compress(b"/data/dumps/dump_20200101\n"))
    cluster.cli("audit", "collect", "CHICAGO_DISK")
    cluster.wait_until(
        lambda: (
            ("dumps/dump_20200108.gz", "judged")
            in [(dump["name"], dump["state"]) for dump in cluster.client.get("/v1/audit/CHICAGO_DISK/dumps")]
        )
    )


def test_a_dry_run_lists_the_sole_copies_of_a_dead_store(cluster, tmp_path):
    upload(cluster, tmp_path, "alone", "SAOPAULO_DISK")
    upload(cluster, tmp_path, "twice", "SAOPAULO_DISK", "GENEVA_DISK")
    paths = [path for path in cluster.store_files("SAOPAULO_DISK") if name_first(path).startswith(("alone0", "twice0"))]
    (tmp_path / "list").write_text(f"{paths[0]}\r\n\r\n{paths[1]}\r\ndemo:alone1\r\ndemo:never\r\n")
    declare = ("audit", "declare-lost", "SAOPAULO_DISK")
    assert "names no file" in cluster.cli(*declare, "--from-file", "-", input="\n", check=False).stderr
    with cluster.faulty("SAOPAULO_DISK", "down"):
        listed = cluster.cli(*declare, "--from-file", tmp_path / "list", "--dry-run", "--json", check=False)
        some = json.loads(listed.stdout)
        assert (listed.returncode, some["replicas"], some["unknown"]) == (1, 3, ["demo:never"])
        assert {(one["did"], one["owner"]) for one in some["sole_copies"]} == {(f"demo:alone{n}", "root") for n in "01"}
        assert "3 sole copies (root 3)" in cluster.cli(*declare, "--all", "--dry-run").stdout
        assert audit_of(cluster, "SAOPAULO_DISK")["losses"] == {}
        assert cluster.json(*declare, "--all", "--reason", "a fire")["replicas"] == 6
        assert audit_of(cluster, "SAOPAULO_DISK")["losses"] == {"lost": 3, "repairing": 3}
    cluster.wait_until(lambda: audit_of(cluster, "SAOPAULO_DISK")["losses"] == {"repaired": 6})
    cluster.check()


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("/pnfs/other/file\n", ["--taken-at", "2020-01-01T00:00:00Z"], "pnfs/other/file"),
        ("", [], "--taken-at"),
        ("", ["--taken-at", "2020-01-01 12:00"], "zone"),
        ("", ["--taken-at", (datetime.now(UTC) + timedelta(days=1)).isoformat()], "future"),
    ],
    ids=["foreign", "undated", "zoneless", "future"],
)
def test_a_dump_of_no_use_is_refused_with_its_cause(cluster, tmp_path, text, options, cause):
    (tmp_path / "list.txt").write_text(text)
    refused = cluster.cli("audit", "submit", "TOKYO_DISK", tmp_path / "list.txt", *options, check=False)
    assert refused.returncode != 0 and cause in refused.stderr


@pytest.mark.parametrize(
    ("store", "kind", "fault"), [("MUMBAI_DISK", "standin", "unmounted"), ("SAOPAULO_DISK", "other", "server-away")]
)
def test_a_manifest_fails_rather_than_leave_out_what_a_store_cannot_find_now(cluster, tmp_path, store, kind, fault):
    (cluster.store_root(store) / "unlisted").write_text("somebody's only copy")
    cluster.cli("store", "set", store, "--kind", kind, "--no-write")
    submit(cluster, tmp_path, store, "--wait")
    cluster.wait_until(lambda: "unlisted" in cluster.cli("audit", "manifest", store).stdout)
    hasty = Client(cluster.profile, patience=1)  # The command would ask again for a minute.
    with cluster.faulty(store, fault), pytest.raises(ServiceUnavailable, match=store):
        list(hasty.stream("GET", f"/v1/audit/{store}/manifest"))
