"""How quickly a mass of spare files goes, and at what cost: Kestrel's own, imported ones, or dark ones.

python -m benchmarks.expiry --files 20000 --kind imported
"""

import hashlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import click
import psutil

from benchmarks import background
from benchmarks.deletions import totals
from benchmarks.mix.clusters import own_cluster
from benchmarks.mix.scenario import Shape
from kestrel.standin import synthetic

ROLES = ("reaper", "auditor", "verifier", "catalogue")
SCOPE, SPARE, KEPT, TAPE = "expiry", "S0001", "S0002", "TAPE"
DATASET = 100  # Files.
LONG = 1200  # Seconds.
_TAPE = f"""[stores.{TAPE}]
type = "tape"
site = "archive"
standin = {{ drives = 64, mount_delay = "0.01s", archive_delay = "0s" }}
"""


def plant(cluster, store, name):
    """At the path that Rucio would give it. Some names share their bytes, and with one date would pass for links."""
    digest = hashlib.md5(f"{SCOPE}:{name}".encode(), usedforsecurity=False).hexdigest()
    path = f"{SCOPE}/{digest[:2]}/{digest[2:4]}/{name}"
    (file := cluster.directory.store_root(store) / path).parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(synthetic.content(name))
    os.utime(file, (written := time.time() - int(digest[:7], 16), written))
    return path


def register(cluster, dataset):
    cluster.client.create_dataset(did := f"{SCOPE}:{dataset.name}")
    for store in dataset.stores:
        files = []
        for name in map(dataset.file, range(dataset.files)):
            size, adler32 = synthetic.facts(name)
            known = {"did": f"{SCOPE}:{name}", "bytes": size, "adler32": f"{adler32:08x}", "dataset": did}
            files.append(known | {"path": plant(cluster, store, name)})
        answers = cluster.client.post("/v1/registrations", {"store": store, "files": files, "imported": True})
        assert not any(one["error"] for one in answers), answers[0]
    cluster.client.add_rule(did, where="|".join(dataset.stores), copies=len(dataset.stores))


def spare_copies(cluster, datasets, kind):
    """They wait while deletion is paused."""
    if kind == "own":
        background.load(cluster.database_url, SCOPE, datasets, jobs=2)
    else:
        cluster.client.post("/v1/apply", {"grid": f'accounts.root.scopes = ["{SCOPE}"]'})
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda one: register(cluster, one), datasets))
    ending = [row["uuid"].hex for row in cluster.sql("SELECT uuid FROM rules")]
    for dataset in datasets:
        cluster.client.add_rule(f"{SCOPE}:{dataset.name}", where=dataset.stores[1])
    cluster.cli("store", "set", SPARE, "--no-delete")
    cluster.cli("deletion", "pause")
    for rule in ending:
        cluster.client.delete(f"/rules/{rule}")
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM pending"), LONG)
    cluster.cli("store", "set", SPARE, "--delete")
    return "SELECT FROM tasks WHERE job = 'reap' LIMIT 1"


def dark_files(cluster, datasets, _):
    """Two dumps show them, and an operator lets them go."""
    cluster.cli("deletion", "pause")
    paths = [plant(cluster, SPARE, name) for one in datasets for name in map(one.file, range(one.files))]
    for number in range(2):
        time.sleep(3)
        (dump := cluster.directory.root / f"dump{number}").write_text("\n".join(paths[:: 1 - 2 * number]) + "\n")
        taken = datetime.now(UTC) - timedelta(seconds=1)
        cluster.cli("audit", "submit", SPARE, dump, "--taken-at", taken.isoformat(), "--prefix", "", timeout=LONG)
    held = "SELECT count(*) FROM dark_files WHERE state = 'held'"
    cluster.wait_until(lambda: cluster.sql(held)[0]["count"] == len(paths), LONG, every=0.5)
    cluster.cli("audit", "approve", SPARE, "--yes")
    return "SELECT FROM dark_files WHERE state < 'deleted' LIMIT 1"


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=20_000)
@click.option("--kind", type=click.Choice(["own", "imported", "dark"]), default="imported")
@click.option("--tape", is_flag=True, help="The copies that stay are on tape.")
def main(files, kind, tape):
    stores = SPARE, TAPE if tape else KEPT
    datasets = [background.Dataset(f"data.{n:08d}.physics_Main.DAOD", DATASET, stores) for n in range(files // DATASET)]
    given = {"processes.reaper": 1, "audit.grace": "1s", "audit.every": "never", "standin.stores_per_process": 1}
    shape = Shape(k=10, files=0, big=1, stores=4)
    with own_cluster(shape, given, None, None, ha=False, python_stores=tape, more_grid=_TAPE * tape) as cluster:
        cluster.client.post("/v1/apply", {"grid": 'accounts.root.quotas = { "*" = "10TB" }'})
        cluster.wait_until(lambda: not cluster.sql("SELECT FROM stores WHERE marker IS NULL"))
        left = (dark_files if kind == "dark" else spare_copies)(cluster, datasets, kind)
        programs = [(role, psutil.Process(row["pid"])) for role in ROLES for row in cluster.processes(role)]
        before = totals(cluster, programs)
        cluster.cli("deletion", "resume")
        cluster.sql("UPDATE tasks SET due = catalogue_now() WHERE job = 'reap' AND holder IS NULL")
        began = time.monotonic()
        cluster.wait_until(lambda: not cluster.sql(left), LONG, every=0.1)
        seconds = time.monotonic() - began
        each = {key: total / files for key, total in (totals(cluster, programs) - before).items()}
        assert not cluster.sql(
            f"SELECT FROM replicas r JOIN stores s ON s.id = r.store WHERE s.name = '{SPARE}' LIMIT 1"
        )
        assert not any(path.is_file() for path in cluster.directory.store_root(SPARE).glob(f"{SCOPE}/*/*/*"))
        cluster.check()
    costs = ", ".join(f"{role} {each.get(role, 0) * 1e6:.0f}" for role in ROLES)
    print(f"{kind}{' with witnesses on tape' * tape}: {files / seconds:.0f} a second; us a file: {costs}")


if __name__ == "__main__":
    main()
