"""Rules finish, caches evict and folders go dataset by dataset, on real processes."""

import os
from collections import Counter

from tests.support.cluster import wait_until
from tests.support.stored import name_first

CLUSTER = {
    "grid": """
        [stores.HOME]
        [stores.NARROW]
        max_inbound = 5
        [stores.CACHE]
        cache = true
        capacity = "100kB"
        [stores.TAPE]
        type = "tape"
        [accounts.root]
        scopes = ["demo"]
        quotas = { "*" = "1TB" }
    """,
    "settings": {"standin.sync": "false", "erasure.window": "1s", "upload.keep": "0s"},
}


def grow_side_by_side(cluster, folder, tag, datasets=10, files=10):
    names = [[f"{tag}{file:02}-{dataset}" for file in range(files)] for dataset in range(datasets)]
    for name in (name for own in names for name in own):
        (folder / name).write_bytes(os.urandom(1000))
    assert not cluster.client.upload(sorted(folder.glob(f"{tag}*")), to="HOME", dataset=f"demo:{tag}").failed
    for number, own in enumerate(names):
        cluster.client.post(f"/dids/demo/{tag}.{number}", {"type": "DATASET"})
        cluster.client.post(f"/dids/demo/{tag}.{number}/dids", {"dids": [{"scope": "demo", "name": n} for n in own]})
    return [f"demo:{tag}.{number}" for number in range(datasets)]


def dataset_in(path):
    return name_first(path).partition(".")[0].partition("-")[2]


def meet(cluster, *rules):
    for rule in rules:
        assert cluster.client.wait(rule.id, timeout=120).state == "OK"


def test_some_of_an_accounts_equal_rules_finish_early(cluster, tmp_path):
    datasets = grow_side_by_side(cluster, tmp_path, "equal", files=20)
    with cluster.held("mover"):
        rules = [cluster.client.add_rule(dataset, where="NARROW") for dataset in datasets]
        wait_until(lambda: not any(cluster.client.progress(rule.id).pending for rule in rules))
    meet(cluster, *rules)
    copied = (
        "SELECT d.name FROM replicas r JOIN dids d ON d.id = file JOIN stores s ON s.id = store "
        "WHERE s.name = 'NARROW' ORDER BY verified_at"
    )
    by_cell = [cluster.sql(copied, cell=cell) for cell in cluster.cell_numbers]  # Their movers start when they will.
    late = {dataset_in(row["name"]) for rows in by_cell for row in rows[len(rows) * 3 // 4 :]}
    assert len(late) <= 7


def test_a_cache_evicts_one_dataset_after_another(cluster, tmp_path):
    grow_side_by_side(cluster, tmp_path, "old")
    meet(cluster, rule := cluster.client.add_rule("demo:old", where="CACHE"))
    cluster.client.remove_rule(rule.id)
    wait_until(lambda: len(cluster.sql("SELECT FROM replica_notes WHERE cached_at > 'epoch'")) == 100)
    for dataset in grow_side_by_side(cluster, tmp_path, "new", 3, 8):
        meet(cluster, cluster.client.add_rule(dataset, where="CACHE"))
    left = Counter(dataset_in(path) for path in cluster.store_files("CACHE") if name_first(path).startswith("old"))
    assert sum(files < 10 for files in left.values()) <= cluster.cells and left.total() >= 100 - 24 * cluster.cells


def test_erased_datasets_folders_go_but_for_one_with_a_strangers_file(cluster, tmp_path):
    for name in "gone", "shared", "kept":
        for n in range(4):
            (tmp_path / f"{name}{n}").write_bytes(os.urandom(100))
        assert not cluster.client.upload(sorted(tmp_path.glob(f"{name}*")), to="TAPE", dataset=f"demo:{name}").failed
    wait_until(lambda: not cluster.sql("SELECT FROM replicas WHERE state = 'archiving'"))
    root = cluster.store_root("TAPE") / "demo"
    (stranger := next(root.glob("shared.*")) / "notes.txt").write_text("the site's own")
    for name in "gone", "shared":
        cluster.cli("erase", f"demo:{name}", "--yes")
    wait_until(lambda: not [*root.glob("gone.*"), *root.glob("shared.*/*.shared*")])
    wait_until(lambda: not cluster.sql("SELECT FROM thinned_folders"))
    assert stranger.exists() and len(list(root.glob("kept.*/*"))) == 4
    cluster.check()
