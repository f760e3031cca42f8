"""Backup and restore of a catalogue of several cells, on real processes."""

import asyncio
import os
import shutil
import subprocess
from datetime import timedelta
from itertools import count

import pytest

from kestrel.catalogue.restoring import reprieves
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import restore, restore_source
from kestrel.model.errors import DataIdentifierNotFound
from tests.launcher.test_after_restore import GRID, SETTINGS, names_in, on_disk, resume
from tests.launcher.test_restoring_again import listed
from tests.support.backups import backup_problems, now
from tests.support.crossings import frozen_crossing

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]


def upload(cluster, folder, dataset, stem, cells=(0, 1, 2)):
    """Until each of these cells has one of its files. Returns their names."""
    names = []
    while set(cells) - set(cells_of(cluster, names).values()):
        for _ in range(4):
            (folder / (name := f"{stem}{len(names)}")).write_bytes(os.urandom(1000))
            names.append(name)
        cluster.client.upload([folder / name for name in names[-4:]], to="A", dataset=dataset)
    return names


def cells_of(cluster, names):
    rows = cluster.sql("SELECT name, id >> 48 AS cell FROM dids WHERE kind = 'file' AND name = ANY(%s)", [names])
    return {row["name"]: row["cell"] for row in rows}


def dids(names):
    return sorted(f"demo:{name}" for name in names)


def wait_until_backed_up(cluster):
    saved = "SELECT FROM backups WHERE reached > %s AND error IS NULL", [now(cluster)]
    cluster.wait_until(lambda: len(cluster.sql(*saved)) == len(cluster.cell_numbers), 120, every=0.3)


def works_on(cluster, folder, dataset):
    before, added = names_in(cluster, dataset), upload(cluster, folder, dataset, "later")
    cluster.cli("rule", "add", dataset, "--copies", "2", "--where", "A|B", "--wait")
    assert names_in(cluster, dataset) == sorted(before + dids(added))
    cluster.client.download(dataset, to=folder / "back")
    cluster.check()


def test_all_cells_go_back_to_a_dump_and_what_was_newer_or_spared_is_kept(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=3)
    old, doomed = upload(cluster, tmp_path, "demo:set", "old"), upload(cluster, tmp_path, "demo:doomed", "doomed")
    for name in "set", "doomed":
        cluster.client.post(f"/v1/erasures/demo/{name}")
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("erase", "demo:set", "--undo")
    new = upload(cluster, tmp_path, "demo:set", "new")
    other = upload(cluster, tmp_path, "demo:other", "other")
    saved = list({cell: name for name, cell in cells_of(cluster, doomed).items()}.values())
    cluster.cli("dataset", "attach", "demo:other", *dids(saved))

    restored = cluster.json("restore", tmp_path / "backup", "--yes")
    assert (restored["lost"]["file"], restored["lost"]["dataset"]) == (len(new + other), 1)
    assert names_in(cluster, "demo:set") == dids(old)
    spared = [note.split()[0] for note in restored["notes"] if "now keeps" in note]
    assert sorted(name for dataset in spared for name in names_in(cluster, dataset)) == dids(saved)
    cluster.check()

    cluster.cli("recover")
    assert (names_in(cluster, "demo:set"), names_in(cluster, "demo:other")) == (dids(old + new), dids(other + saved))
    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    works_on(cluster, tmp_path, "demo:set")
    assert all(on_disk(cluster, name) for name in old + new + saved)


@pytest.mark.parametrize("cell", [0, 2])
def test_one_cell_is_lost_and_comes_back_from_its_continuous_backup(start_cluster, tmp_path, cell):
    cluster = start_cluster(SETTINGS | {"backup.to": tmp_path / "live"}, grid=GRID, cells=3)
    old = upload(cluster, tmp_path, "demo:set", "old")
    wait_until_backed_up(cluster)
    with cluster.held("backup"):
        shutil.copytree(tmp_path / "live", tmp_path / "backup")
    cluster.client.post("/accounts/newcomer", {})
    new = cells_of(cluster, upload(cluster, tmp_path, "demo:new", "new"))
    rule = cluster.json("rule", "add", "demo:set", "one copy at B", "--wait")["id"]
    lose(cluster, cell)
    assert "--cell" in cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--yes", check=False).stderr

    cluster.cli("restore", tmp_path / "backup", "--cell", cell, "--yes", timeout=280)
    assert names_in(cluster, "demo:set") == dids(old)
    assert names_in(cluster, "demo:new") == dids(name for name in new if new[name] != cell)
    assert cluster.client.get("/accounts/newcomer")
    assert ("possible members,newcomer" in max(cluster.dir.glob("lost-*.csv")).read_text()) == (cell == 0)
    assert {row["value"] for row in cluster.sql("SELECT * FROM settings WHERE key = 'deletion.paused'", cell=1)} == {
        "true"
    }
    cluster.cli("rule", "wait", rule)
    works_on(cluster, tmp_path, "demo:new")


def test_a_new_cluster_goes_to_a_moment_of_another_and_leaves_that_alone(start_cluster, tmp_path):
    first = start_cluster(SETTINGS | {"backup.to": tmp_path / "backup"}, grid=GRID, cells=3)
    old = upload(first, tmp_path, "demo:set", "old")
    moment = now(first).isoformat()
    new = upload(first, tmp_path, "demo:set", "new")
    wait_until_backed_up(first)
    assert not backup_problems(first)
    refused = start_cluster(SETTINGS, grid=GRID).cli("restore", tmp_path / "backup", "--yes", check=False)
    assert "--cells 3" in refused.stderr

    second = start_cluster(SETTINGS, grid=GRID, cells=3)
    second.cli("restore", tmp_path / "backup", "--to", moment, "--yes", timeout=400)
    assert (names_in(second, "demo:set"), names_in(first, "demo:set")) == (dids(old), dids(old + new))
    assert not first.sql("SELECT FROM settings WHERE key = 'deletion.paused'", cell=2)
    second.check()
    works_on(first, tmp_path, "demo:set")


def test_a_backup_of_one_cell_empties_those_that_were_added_and_their_files_are_recovered(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS | {"cells.births": "random", "backup.to": tmp_path / "live"}, grid=GRID, cells=1)
    old = upload(cluster, tmp_path, "demo:set", "old", [0])
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("cell", "add", "--wait", timeout=280)
    new = upload(cluster, tmp_path, "demo:new", "new", [0, 1])
    wait_until_backed_up(cluster)
    assert "Restore all" in cluster.cli("restore", tmp_path / "backup", "--cell", 0, "--yes", check=False).stderr

    assert cluster.json("restore", tmp_path / "backup", "--yes")["lost"]["file"] == len(new)
    assert names_in(cluster, "demo:set") == dids(old)
    with pytest.raises(DataIdentifierNotFound):
        names_in(cluster, "demo:new")
    cluster.cli("recover")
    assert names_in(cluster, "demo:new") == dids(new)
    cluster.check()


def test_a_restore_that_dies_between_two_swaps_serves_nothing_half_and_can_be_repeated(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=3)
    old, take_over = upload(cluster, tmp_path, "demo:set", "old"), restore._take_over
    cluster.cli("backup", tmp_path / "backup")
    new = upload(cluster, tmp_path, "demo:set", "new")

    async def but_for_cell_1(past, live, url, plan, directory, cells):
        if directory.cell == 1:
            raise RuntimeError("It has died.")
        return await take_over(past, live, url, plan, directory, cells)

    monkeypatch.setattr(restore, "_take_over", but_for_cell_1)
    with pytest.raises(RuntimeError):
        asyncio.run(restore_source.restore(Plan.load(cluster.directory), cluster.directory, tmp_path / "backup"))
    cluster.stop()
    cluster.start()
    assert "Cell 2" in cluster.cli("status", check=False).stdout
    assert "yet to be run for cell 0, 1" in cluster.cli("recover", check=False).stderr

    cluster.cli("restore", tmp_path / "backup", "--yes")
    assert names_in(cluster, "demo:set") == dids(old)
    cluster.cli("recover")
    assert names_in(cluster, "demo:set") == dids(old + new)
    cluster.check()


def test_what_a_lost_cell_left_prepared_does_not_hold_up_the_restore_of_the_others(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=3)
    cluster.cli("backup", tmp_path / "backup")

    async def die():
        async with frozen_crossing(cluster.url_of(1), "all prepared"):
            pass

    with cluster.held("steward"):
        asyncio.run(die())
        cluster.stop()
    home = cluster.directory.at(1)
    shutil.rmtree(home.postgres_data("catalogue"))
    home.catalogue_id.unlink()
    cluster.start()
    assert cluster.sql("SELECT FROM pg_prepared_xacts", cell=2)
    cluster.cli("restore", tmp_path / "backup", "--yes", timeout=200)
    cluster.check()


def dataset_in(cluster, cell, stem):
    for name in map(f"{stem}{{}}".format, count()):
        cluster.client.post(f"/dids/demo/{name}", {"type": "DATASET"})
        if cluster.sql("SELECT FROM dids WHERE name = %s", [name], cell=cell):
            return f"demo:{name}"


def erase(cluster, dataset):
    cluster.client.post(f"/v1/erasures/{dataset.replace(':', '/')}")


def finish_erasures(cluster):
    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    cluster.wait_until(lambda: cluster.advance(timedelta(4)) or not cluster.sql("SELECT FROM erasures"), 120, every=1)


def lose(cluster, *cells):
    cluster.stop()
    for home in map(cluster.directory.at, cells):
        shutil.rmtree(home.postgres_data("catalogue"))
        home.catalogue_id.unlink()
    cluster.start()


def registered(cluster):
    return {row["name"] for row in cluster.sql("SELECT name FROM names WHERE kind = 'file'")}


def test_a_cell_that_went_back_empties_its_part_of_what_was_erased_since(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    datasets, saved = [dataset_in(cluster, cell, f"in{cell}.") for cell in (0, 1)], []
    for number, dataset in enumerate(datasets):
        upload(cluster, tmp_path, dataset, f"doomed{number}.", [0, 1])
        saved.append(upload(cluster, tmp_path, dataset, f"saved{number}.", [0, 1]))
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("dataset", "attach", dataset_in(cluster, 0, "other"), *dids(saved[0]))
    cluster.cli("dataset", "detach", datasets[1], *dids(saved[1]))
    for dataset in datasets:
        erase(cluster, dataset)
    finish_erasures(cluster)

    cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--yes")
    finish_erasures(cluster)
    assert registered(cluster) == {*saved[0], *saved[1]}
    assert not cluster.sql("SELECT FROM collections JOIN dids USING (id) WHERE state = 'erased'")
    cluster.check()


def test_trust_in_a_backup_does_not_give_its_files_to_a_later_erasure(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    moved = upload(cluster, tmp_path, old := dataset_in(cluster, 0, "old"), "moved", [0, 1])
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("dataset", "attach", dataset_in(cluster, 0, "new"), *dids(moved))
    erase(cluster, old)
    lose(cluster, 1)
    cluster.cli("restore", tmp_path / "backup", "--cell", 1, "--trust-backup", "--yes")
    finish_erasures(cluster)
    assert registered(cluster) == set(moved)


def test_a_lost_home_calls_off_an_erasure_that_it_got_from_a_part_and_gives_its_rules_back(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=3)
    upload(cluster, tmp_path, dataset := dataset_in(cluster, 2, "set"), "file")
    cluster.cli("backup", tmp_path / "backup")
    rule = cluster.json("rule", "add", dataset, "--copies", "1", "--where", "A|B", "--wait")["id"]
    erase(cluster, dataset)
    lose(cluster, 1, 2)
    restored = cluster.json("restore", tmp_path / "backup", "--cell", 1, "--cell", 2, "--yes")
    notes = restored["notes"]
    assert [row[1] for row in listed(restored) if row[0] == "possible metadata change"] == [dataset]
    cluster.cli("rule", "wait", rule)
    assert not cluster.json("erase", "--list") and not [note for note in notes if "now keeps" in note]
    cluster.check()


def test_an_erasure_that_is_asked_for_once_the_cell_is_open_again_stands(start_cluster, tmp_path, monkeypatch):
    cluster, repeat = start_cluster(SETTINGS, grid=GRID, cells=2), reprieves.repeat
    before, *after = (dataset_in(cluster, cell, f"set{number}.") for number, cell in enumerate([1, 1, 0]))
    kept, *_ = [upload(cluster, tmp_path, one, f"{one[5:]}.file", [1]) for one in (before, *after)]
    erase(cluster, before)
    cluster.cli("backup", tmp_path / "backup")
    lose(cluster, 1)

    async def after_erasures(*arguments):
        for dataset in after:
            await asyncio.to_thread(erase, cluster, dataset)
        return await repeat(*arguments)

    monkeypatch.setattr(reprieves, "repeat", after_erasures)
    asyncio.run(restore_source.restore(Plan.load(cluster.directory), cluster.directory, tmp_path / "backup", cells=[1]))
    assert {row["did"] for row in cluster.json("erase", "--list")} == set(after)
    finish_erasures(cluster)
    assert registered(cluster) == set(kept)


def test_one_cell_cannot_go_to_a_time_that_the_others_have_undone(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    cluster.cli("backup", tmp_path / "first")
    cluster.cli("restore", tmp_path / "first", "--yes")
    for number in range(40):
        cluster.client.post(f"/accounts/undone{number}", {})
    cluster.cli("backup", tmp_path / "undone")
    cluster.cli("restore", tmp_path / "first", "--yes")
    for cell in 1, 0:
        assert "undone in" in cluster.cli("restore", tmp_path / "undone", "--cell", cell, "--yes", check=False).stderr
    cluster.cli("restore", tmp_path / "first", "--cell", 1, "--yes")
    cluster.client.post("/accounts/later", {})
    cluster.check()


def test_a_cell_0_that_is_put_back_to_before_a_later_cell_is_closed_until_it_is_restored(start_cluster, tmp_path):
    (cluster := start_cluster(SETTINGS, grid=GRID, cells=2)).stop()
    subprocess.run(["cp", "-a", disk := cluster.dir / "catalogue", snapshot := tmp_path / "snapshot"], check=True)
    cluster.start()
    cluster.cli("cell", "add", "--wait", timeout=280)
    cluster.cli("backup", tmp_path / "backup")
    cluster.stop()
    shutil.rmtree(disk)
    snapshot.rename(disk)
    cluster.start()
    assert cluster.sql("SELECT restored_with FROM this_cell", cell=0) == [{"restored_with": []}]
    cluster.cli("restore", tmp_path / "backup", "--cell", 0, "--yes", timeout=280)
    cluster.check()


def test_a_restore_takes_no_word_on_access_from_a_cell_0_that_was_closed_as_put_back(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    cluster.cli("backup", tmp_path / "backup")  # The snapshot has all that is in it.
    cluster.stop()
    subprocess.run(["cp", "-a", disk := cluster.dir / "catalogue", snapshot := tmp_path / "snapshot"], check=True)
    cluster.start()
    cluster.cli("cell", "add", "--wait", timeout=280)
    cluster.stop()
    shutil.rmtree(disk)
    snapshot.rename(disk)
    cluster.start()
    done = cluster.cli("restore", tmp_path / "backup", "--cell", 0, "--yes", timeout=280)
    assert "only root can sign in" in " ".join((done.stdout + done.stderr).split())


def test_a_cell_0_that_is_put_back_behind_another_cells_names_is_closed_and_needs_no_older_backup(
    start_cluster, tmp_path
):
    (cluster := start_cluster(SETTINGS, grid=GRID, cells=2)).stop()
    subprocess.run(["cp", "-a", disk := cluster.dir / "catalogue", snapshot := tmp_path / "snapshot"], check=True)
    cluster.start()
    files = upload(cluster, tmp_path, dataset := dataset_in(cluster, 1, "set"), "file", [0, 1])
    kept = [name for name, cell in cells_of(cluster, files).items() if cell]
    cluster.stop()
    shutil.rmtree(disk)
    snapshot.rename(disk)
    cluster.start()
    assert cluster.sql("SELECT restored_with FROM this_cell", cell=0) == [{"restored_with": []}]
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup", "--cell", 0, "--yes", timeout=280)
    assert names_in(cluster, dataset) == dids(kept)
    cluster.stop()
    cluster.start()
    assert "kestrel audit collect" in "".join(cluster.json("recover")["notes"])
    cluster.cli("audit", "collect", "A")
    cluster.wait_until(lambda: cluster.cli("recover") and registered(cluster) == set(files), 120, every=1)
    cluster.check()


def test_cell_0_is_restored_alone_to_before_the_removal_of_a_store(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS, grid=GRID, cells=2)
    names = upload(cluster, tmp_path, dataset := dataset_in(cluster, 0, "set"), "file", [0, 1])
    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("store", "drain", "A", "--to", "B", "--move-rules")

    def is_removed():
        cluster.advance(timedelta(days=1))  # Past the uploads' tokens.
        return cluster.cli("store", "remove", "A", check=False).returncode == 0

    def is_recovered():
        cluster.cli("recover", check=False)
        return len(cluster.sql("SELECT FROM replicas r JOIN stores s ON s.id = r.store AND s.name = 'B'")) == len(names)

    cluster.wait_until(is_removed, 60, every=1)
    lose(cluster, 0)
    assert "It is back as A" in str(cluster.json("restore", tmp_path / "backup", "--cell", 0, "--yes")["notes"])
    cluster.cli("audit", "collect", "B")
    cluster.wait_until(is_recovered, 60, every=1)
    cluster.client.download(dataset, to=tmp_path / "back")
    cluster.wait_until(lambda: resume(cluster).returncode == 0, every=1)
    cluster.cli("store", "drain", "A", "--to", "B", "--move-rules")
    cluster.wait_until(is_removed, 60, every=1)
    cluster.check()
