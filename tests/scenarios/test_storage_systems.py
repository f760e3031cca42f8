"""The main job on a running cluster whose stores imitate dCache, EOS with CTA, and StoRM."""

import os

import pytest

from tests.support.cluster import wait_until
from tests.support.rucio import Rucio
from tests.support.stored import glob_at

pytestmark = pytest.mark.slow

DISKS = ["DCACHE", "EOS", "STORM"]
CLUSTER = {
    "grid": """
        stores.HOME = {}
        stores.DCACHE.standin.dialect = "dcache"
        stores.EOS.standin.dialect = "eos"
        stores.STORM.standin.dialect = "storm"
        stores.CTA = { type = "tape", standin.dialect = "eos" }
        stores.DCACHE_TAPE = { type = "tape", standin.dialect = "dcache" }
        accounts.root = { scopes = ["demo", "odd"], quotas = { "*" = "1TB" } }
        accounts.ada = { password = "ada-secret", scopes = ["ada"], quotas = { "*" = "1TB" } }
    """
}


def contents(folder, pattern="*"):
    try:
        return sorted(path.read_bytes() for path in glob_at(folder, pattern) if path.is_file())
    except FileNotFoundError:
        return None


def make_files(folder, prefix, sizes):
    folder.mkdir()
    for size in sizes:
        (folder / f"{prefix}-{size}").write_bytes(os.urandom(size))
    return folder


@pytest.mark.parametrize("store", [*DISKS, "CTA"])
def test_each_passes_its_test(cluster, store):
    cluster.cli("store", "test", store, "--with", "HOME")


@pytest.mark.parametrize(
    ("first", "second", "tape"), [("DCACHE", "EOS", "CTA"), ("EOS", "STORM", "DCACHE_TAPE"), ("STORM", "DCACHE", "CTA")]
)
def test_files_are_uploaded_copied_repaired_archived_deleted_recalled_and_read(cluster, tmp_path, first, second, tape):
    name = first.lower()
    dataset, folder = f"demo:{name}", make_files(tmp_path / "up", name, (0, 1000, 3_000_000))
    pattern = f"demo/**/{name}-*"

    def held(store):
        return contents(cluster.store_root(store), pattern)

    def place(store):
        cluster.cli("rule", "add", dataset, "--where", store, "--wait")
        wait_until(lambda: held(store) == contents(folder), 120)

    cluster.cli("upload", folder, "--to", first, "--dataset", dataset)
    place(second)

    glob_at(cluster.store_root(second), f"{pattern[:-1]}1000.*")[0].unlink()
    cluster.cli("audit", "collect", second)  # The dump shows the loss.
    wait_until(lambda: held(second) == contents(folder), 120)

    rules = list(cluster.client.rules(dataset))
    place(tape)
    for rule in rules:
        cluster.client.remove_rule(rule.id)
    wait_until(lambda: held(first) == held(second) == [], 120)

    place(first)
    cluster.cli("download", dataset, "--to", tmp_path / "down")
    assert contents(tmp_path / "down", "**/*") == contents(folder)
    cluster.check()


def test_more_files_than_dcache_takes_in_a_second_are_uploaded_copied_and_downloaded(cluster, tmp_path):
    folder = make_files(tmp_path / "up", "many", range(1, 601))
    cluster.cli("upload", folder, "--to", "DCACHE", "--dataset", "demo:many", timeout=280)
    cluster.cli("download", "demo:many", "--to", tmp_path / "down", timeout=280)
    cluster.cli("rule", "add", "demo:many", "--where", "STORM", "--wait", timeout=280)
    assert contents(tmp_path / "down", "**/*") == contents(folder)
    # A copy whose source says 429 leaves an empty file, which the reaper removes.
    wait_until(lambda: contents(cluster.store_root("STORM"), "demo/**/many-*") == contents(folder), 180, every=0.5)


def test_an_upload_goes_straight_to_cta(cluster, tmp_path):
    folder = make_files(tmp_path / "up", "direct", (0, 1000))
    cluster.cli("upload", folder, "--to", "CTA", "--dataset", "demo:direct")
    wait_until(lambda: [rule.state for rule in cluster.client.rules("demo:direct")] == ["OK"])
    assert contents(cluster.store_root("CTA"), "demo/**/direct-*") == contents(folder)


def test_nobody_gets_a_url_that_could_delete_an_empty_file_at_eos(cluster):
    files = [{"did": "demo:nothing", "bytes": 0, "adler32": "00000001"}]
    [ticket] = cluster.client.post("/v1/uploads", {"store": "EOS", "files": files})
    assert (ticket["url"], ticket["pending"], ticket["error"]) == (None, True, None)


def test_an_upload_that_cannot_be_prepared_leaves_nothing_open(cluster):
    files = [{"did": "odd:unprepared", "bytes": 1, "adler32": "00320032"}]
    with cluster.faulty("EOS", "unmounted"):
        [ticket] = cluster.client.post("/v1/uploads", {"store": "EOS", "files": files})
    assert ticket["url"] is None and "EOS takes no upload now" in ticket["error"]["ExceptionMessage"]
    assert not cluster.sql(
        "SELECT FROM replicas r JOIN dids ON id = file WHERE scope = 'odd' AND r.state = 'uploading'"
    )


@pytest.mark.parametrize("store", DISKS)
def test_the_stock_client_reads_from_each_and_is_told_where_it_cannot_write(cluster, tmp_path, store):
    folder = make_files(tmp_path / "up", store, [1000])
    [file] = folder.iterdir()
    with Rucio(tmp_path / "home", cluster.url, cluster.ca_file, "ada", password="ada-secret") as rucio:
        said = rucio.cli("upload", file, "--rse", store, "--scope", "ada", succeeds=store != "EOS")
        if store == "EOS":
            assert "kestrel upload" in said
            cluster.cli("upload", file, "--to", store, "--dataset", "ada:by-kestrel")
        rucio.cli("download", f"ada:{file.name}", "--dir", tmp_path / "down")
    assert contents(tmp_path / "down", "**/*") == contents(folder)


def test_a_store_that_fails_its_test_gets_no_new_rules_until_it_passes(cluster, tmp_path):
    cluster.cli("upload", make_files(tmp_path / "up", "tested", [10]), "--to", "HOME", "--dataset", "demo:tested")
    cluster.cli("store", "set", "STORM", "--kind", "xrootd")
    assert cluster.cli("store", "test", "HOME", "--with", "STORM", check=False).returncode == 1
    assert cluster.json("store", "show", "HOME")["state"] == "ok"  # The fault was its peer's.
    assert cluster.cli("store", "test", "STORM", check=False).returncode == 1
    cluster.cli("store", "set", "STORM", "--kind", "storm")
    refused = cluster.cli("rule", "add", "demo:tested", "--where", "STORM", check=False)
    assert refused.returncode and "STORM has failed `kestrel store test`" in refused.stderr
    assert "store_failed_test" in [one["kind"] for one in cluster.json("status", check=False)["problems"]]
    cluster.cli("store", "test", "STORM")
    cluster.cli("rule", "add", "demo:tested", "--where", "STORM", "--wait")


def test_a_token_base_must_lie_above_the_url(cluster):
    refused = cluster.cli("store", "set", "HOME", "--token-base", "/dat", check=False)
    assert refused.returncode and "token base" in refused.stderr
    assert cluster.json("store", "set", "HOME", "--token-base", "/data")["token_base"] == "/data/"
    assert cluster.json("store", "set", "HOME", "--token-base", "")["token_base"] is None


def test_a_new_key_waits_until_dcache_can_know_it_and_a_leak_names_the_stores_to_restart(start_cluster):
    cluster = start_cluster(grid='stores.DCACHE.standin.dialect = "dcache"\nstores.HOME = {}')
    refused = cluster.cli("rotate", "keys", "--after", "1h", check=False)
    assert refused.returncode and "DCACHE" in refused.stderr
    assert len(cluster.sql("SELECT FROM signing_keys")) == 1
    assert cluster.json("rotate", "keys", "--leaked")["stale_stores"] == ["DCACHE"]
