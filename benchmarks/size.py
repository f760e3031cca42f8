"""What a file at rest takes in the catalogue: python -m benchmarks.size --files 100000

Files are first uploaded, and then as many are imported, through the API of a real cluster. Each has a name of about 110
characters and two replicas, and each dataset has 100 files and a rule. Half are named as at ATLAS, with a counter, and
half as at CMS, with a GUID. An imported one has a GUID, an MD5, a date and 8 keys, and lies where Rucio would put it.

Tables are rewritten before they are measured, since the room that files pass through does not grow with their number.
History is shown, and not counted, since it is trimmed after `history.keep`.
"""

import hashlib
import random
import tempfile
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path
from uuid import UUID

import click

from tests.support.cluster import Cluster

STORES, A_DATASET = ("GENEVA_DISK", "LYON_DISK"), 100
SCOPES = "mc23_13p6TeV", "cms"
SETTINGS = {"audit.every": "never"}  # A dump is kept only for `audit.grace`.
GRID = f'[accounts.prod]\nscopes = {list(SCOPES)}\nquotas = {{ "*" = "1PB" }}\n'
HISTORY = {"event_batches", "tries", "try_files", "try_parts", "traffic_batches", "former_parents", "signed_uploads"}
SIZES = """SELECT relname, pg_total_relation_size(oid) AS bytes FROM pg_class
    WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace"""
A_REST = timedelta(days=10)  # By the catalogue's own clock.
BUSY = """SELECT FROM tasks UNION ALL SELECT FROM pending UNION ALL SELECT FROM loose_paths
    UNION ALL SELECT FROM store_changes UNION ALL SELECT FROM fills LIMIT 1"""
LOOSE = " UNION ALL ".join(f"SELECT count(*) FROM {table}" for table in ("file_states", "loose_clues", "directory"))


class Dataset:
    def __init__(self, number, seed):
        self.luck = luck = random.Random(f"{seed} {number}")
        self.task, self.run, self.scope = 37_000_000 + number, luck.randrange(100_000, 1_000_000), SCOPES[number % 2]
        self.guids = [UUID(int=luck.getrandbits(128)) for _ in range(A_DATASET)]
        sample = luck.randbytes(5).hex()
        if self.scope == "cms":
            stem = f"store/mc/Run3Summer22/TTto2L2Nu_{sample}/NANOAODSIM/130X_v6-v2/{2_520_000 + number % 9}"
            self.names = [f"{stem}/{guid}.root" for guid in self.guids]
        else:
            stem = f"{self.scope}.{self.run}.PhPy8EG_{sample}.deriv.DAOD_PHYS.e8514_r14622.{self.task}"
            self.names = [f"{stem}._{n:06d}.pool.root.1" for n in range(A_DATASET)]
        self.did = f"{self.scope}:{stem}"

    def path(self, name):
        digest = hashlib.md5(f"{self.scope}:{name}".encode()).hexdigest()
        return name if self.scope == "cms" else f"{self.scope}/{digest[:2]}/{digest[2:4]}/{name}"

    def data(self):
        return self.luck.randbytes(self.luck.randrange(10, 2000))

    def keys(self):
        own = {"events": 50_000, "panda_id": 10**9, "lumiblocknr": 2000}
        keys = {key: self.luck.randrange(most) for key, most in own.items()}
        keys["panda_id"] += 6 * 10**9
        shared = {"task_id": self.task, "run_number": self.run, "project": self.scope}
        return keys | shared | {"datatype": "DAOD_PHYS", "campaign": "MC23c"}


def register(client, store, files):
    """Returns whether all are registered. A stand-in on a busy disk may not answer in time."""
    answers = client.post("/v1/registrations", {"store": store, "files": files, "imported": True})
    errors = [one["error"] for one in answers if one["error"]]
    assert all(error["ExceptionClass"] == "ServiceUnavailable" for error in errors), errors
    return not errors


def take_over(cluster, dataset):
    """With the calls of `kestrel import rucio`."""
    client, files, described = cluster.client, [], []
    client.create_dataset(dataset.did)
    for number, (name, guid) in enumerate(zip(dataset.names, dataset.guids, strict=True)):
        did, path, data = f"{dataset.scope}:{name}", dataset.path(name), dataset.data()
        for store in STORES:
            (file := cluster.directory.store_root(store) / path).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(data)
        sums = {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "md5": hashlib.md5(data).hexdigest()}
        files.append({"did": did, "path": path, "guid": str(guid), "dataset": dataset.did} | sums)
        made = f"2024-01-01T{number % 24:02d}:{dataset.luck.randrange(60):02d}:{dataset.luck.randrange(60):02d}Z"
        described.append({"did": did, "metadata": dataset.keys(), "created_at": made})
    for store in STORES:
        cluster.wait_until(partial(register, client, store, files), timeout=600, every=1, what="registering")
    assert not client.post("/v1/import/descriptions", {"dids": described})
    return client.add_rule(dataset.did, where="|".join(STORES), copies=2)


def upload(cluster, dataset):
    with tempfile.TemporaryDirectory(dir=cluster.dir) as folder:
        for name in dataset.names:
            (file := Path(folder, name)).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(dataset.data())
        cluster.client.upload(list(Path(folder).iterdir()), to=STORES[0], dataset=dataset.did, rule=False)
    return cluster.client.add_rule(dataset.did, where="|".join(STORES), copies=2)


def pack(cluster):
    """Daemons go through the loose files as they start, which spares the wait for their next pass."""
    while cluster.sql("SELECT FROM file_states LIMIT 1"):  # What the scrubber has checked meanwhile must rest again.
        cluster.advance(timedelta(hours=1))
        for role in {one["role"] for one in cluster.processes()} & {"expirer", "steward"}:
            cluster.kill(role)
        seen = None
        while seen != (seen := cluster.sql(LOOSE)):
            time.sleep(15)


def at_rest(cluster, packs):
    """Bytes by table, in all cells."""
    cluster.advance(A_REST)
    cluster.wait_until(lambda: not cluster.sql(BUSY), timeout=3600, every=1)
    if packs:
        pack(cluster)
    sizes = Counter()
    for cell in cluster.cell_numbers:
        for row in cluster.sql(SIZES, cell=cell):
            if row["bytes"] > 100_000:
                cluster.sql(f"VACUUM FULL {row['relname']}", cell=cell)
        sizes.update({row["relname"]: row["bytes"] for row in cluster.sql(SIZES, cell=cell)})
    return sizes


def bytes_a_file(cluster, add, datasets, packs):
    before, files = at_rest(cluster, packs), len(datasets) * A_DATASET
    with ThreadPoolExecutor(4) as pool:
        rules = list(pool.map(partial(add, cluster), datasets))
    for rule in rules:
        progress = cluster.client.wait(rule.id, timeout=3600)
        assert (progress.state, progress.ok) == ("OK", 2 * A_DATASET), progress
    gains = at_rest(cluster, packs)
    gains.subtract(before)
    for table, size in gains.most_common():
        if size >= files:
            print(f"  {table:20} {size / files:6.0f}{'  (history)' * (table in HISTORY)}")
    return sum(size for table, size in gains.items() if table not in HISTORY) / files


@click.command(help=__doc__)
@click.option("--files", default=100_000, type=click.IntRange(A_DATASET), help="Of each kind.")
@click.option("--cells", default=1, type=click.IntRange(1))
@click.option("--seed", default=0)
@click.option("--loose", is_flag=True, help="With `files.pack_after=never`.")
def main(files, cells, seed, loose):
    settings = SETTINGS | ({"files.pack_after": "never"} if loose else {})
    count = files // A_DATASET
    datasets = [Dataset(number, seed) for number in range(2 * count)]
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder, "cluster"), settings, cells=cells) as cluster:
        cluster.client.call("POST", "/v1/apply", {"grid": GRID})
        print("Uploaded, in bytes a file:")
        uploaded = bytes_a_file(cluster, upload, datasets[:count], not loose)
        print("Imported:")
        imported = bytes_a_file(cluster, take_over, datasets[count:], not loose)
        cluster.check()
    print(f"{imported:.0f} bytes imported, {uploaded:.0f} bytes uploaded")


if __name__ == "__main__":
    main()
