"""Every answer names all that will erase the data."""

import os
from uuid import uuid4

import pytest


def upload(cluster, tmp_path, name):
    (path := tmp_path / f"{name}.dat").write_bytes(os.urandom(100))
    cluster.client.upload(path, to="LYON_DISK", dataset=f"demo:{name}", rule=False)
    return f"demo:{name}", f"demo:{path.name}"


@pytest.mark.parametrize("order", ["erase", "lifetime", "delete-after", "file"])
def test_a_rule_is_told_of_the_orders_on_above_and_beneath_its_did(cluster, tmp_path, order):
    dataset, file = upload(cluster, tmp_path, f"named-{order}")
    member = {"scope": "demo", "name": f"named-{order}"}
    cluster.client.post(f"/dids/demo/over-{order}", {"type": "CONTAINER", "dids": [member]})
    orders = {
        "erase": ("erase", dataset),
        "lifetime": ("dataset", "lifetime", dataset, "30d"),
        "delete-after": ("rule", "add", dataset, "one copy on disk, delete after 30 days"),
        "file": ("erase", file),
    }
    cluster.cli(*orders[order], "--yes")
    for did in dataset, file, f"demo:over-{order}":
        for wish in {"sentence": "one copy at TOKYO_DISK for 60 days"}, {"where": "TOKYO_DISK"}:
            placed = cluster.client.add_rule(did, dry_run=True, **wish)
            said = " ".join(placed.understood + placed.notes)
            assert "ERASED" in said and (file if order == "file" else dataset) in said and "stays" not in said
            assert ("ends this rule" in said) == (order == "lifetime" and did == dataset)
    assert "ERASED" in cluster.cli("rule", "add", file, "--where", "LYON_DISK").stdout


@pytest.mark.parametrize("erased", ["dataset", "file"])
def test_a_real_rule_is_told_of_orders_beneath_also_among_many_and_when_repeated_or_changed(cluster, tmp_path, erased):
    dataset, file = upload(cluster, tmp_path, f"real-{erased}")
    boxes = [f"real-{erased}-{n}" for n in range(6)]
    for box in boxes:
        member = {"scope": "demo", "name": f"real-{erased}"}
        cluster.client.post(f"/dids/demo/{box}", {"type": "CONTAINER", "dids": [member] * (box != boxes[0])})
    cluster.cli("erase", did := dataset if erased == "dataset" else file, "--yes")
    warning = f"{did} is to be ERASED"
    wishes = [{"did": f"demo:{box}", "where": "LYON_DISK", "id": uuid4().hex} for box in boxes]
    for _ in range(2):
        answers = cluster.client.post("/v1/rules", {"rules": wishes})
        assert [warning in " ".join(one["notes"]) for one in answers] == [False] + [True] * 5
    assert warning in " ".join(cluster.client.put(f"/v1/rules/{answers[1]['id']}", {"where": "TOKYO_DISK"})["notes"])
    for _ in range(2):
        assert warning in cluster.cli("rule", "add", dataset, "--where", "LYON_DISK", "--wait").stdout


def test_undoing_held_erasures_names_the_dataset_that_takes_them_anyway(cluster, tmp_path):
    dataset, file = upload(cluster, tmp_path, "held-twice")
    cluster.cli("erase", dataset, "--yes")
    assert cluster.json("held", "erase", file, "--yes")["files"] == 1
    undone = cluster.cli("held", "erase", file, "--undo", check=False)
    assert undone.returncode == 1 and f"kestrel erase {dataset} --undo" in undone.stdout


def test_held_erase_counts_what_it_does_and_says_what_it_leaves(cluster, tmp_path):
    dataset, file = upload(cluster, tmp_path, "held-wanted")
    with cluster.held("evaluator"):
        rule = cluster.client.add_rule(dataset, where="LYON_DISK").id
        assert cluster.json("held", "erase", file)["files"] == 0
        assert rule in cluster.cli("held", "erase", file, "--yes").stdout


@pytest.mark.parametrize("erased", ["dataset", "file", "nothing"])
def test_removing_a_rule_names_the_erasures_that_waited_for_it(cluster, tmp_path, erased):
    dataset, file = upload(cluster, tmp_path, f"removed-{erased}")
    if did := {"dataset": dataset, "file": file}.get(erased):
        cluster.cli("erase", did, "--yes")
    (path := tmp_path / f"after-{erased}").write_bytes(b"more")
    assert ("ERASED" in cluster.cli("upload", path, "--to", "LYON_DISK", "--dataset", dataset).stderr) == (
        did == dataset
    )
    rule = cluster.client.add_rule(dataset, sentence="one copy on disk, delete after 30 days").id
    for more in ["--dry-run"], []:
        said = cluster.cli("rule", "remove", rule, *more).stdout
        assert (f"{did} is to be ERASED" in said, "stays" in said) == (bool(did), not did)
