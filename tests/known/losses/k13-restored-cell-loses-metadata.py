"""A dataset's home cell is lost and restored. Another cell gives back its newer rule, but not its newer metadata.

With --control the metadata is set before the backup.
"""

import itertools
import random
import shutil

from lab import CONTROL, cluster_in, run, told, upload, within


def name_in(cell, stem):
    """One that `cells.births=random` gives to that cell."""
    return next(f"{stem}{n}" for n in itertools.count() if random.Random(f"demo:{stem}{n}").choice(range(3)) == cell)


def main(folder):
    dataset = f"demo:{name_in(1, 'set')}"
    with cluster_in(folder, settings={"deletion.token_life": "3s"}, cells=3) as cluster:
        cluster.client.create_dataset(dataset)
        assert upload(cluster, name_in(2, "file"), b"physics", dataset=dataset)
        cluster.cli("metadata", "set", dataset, "quality=good")
        steps = [("backup", folder / "backup"), ("metadata", "set", dataset, "quality=bad", "campaign=mc27")]
        for step in reversed(steps) if CONTROL else steps:
            cluster.cli(*step)
        rule = cluster.client.add_rule(dataset, where="B")
        cluster.stop()
        (cluster.dir / "cells/1/catalogue.id").unlink()
        shutil.rmtree(cluster.dir / "cells/1/catalogue")
        cluster.start()
        told(cluster, "restore", folder / "backup", "--cell", "1", "--yes", check=True, timeout=200)
        assert within(60, lambda: not told(cluster, "recover").returncode, 3)
        assert rule.id in [one.id for one in cluster.client.rules(dataset)], "the newer rule did not come back"
        print(
            "the newer rule is back. The list of losses:", *(one.read_text() for one in cluster.dir.rglob("lost-*.csv"))
        )
        shown = told(cluster, "metadata", "show", dataset, check=True).stdout
        told_of = any(
            f"possible metadata change,{dataset}," in one.read_text() for one in cluster.dir.rglob("lost-*.csv")
        )
        return ("mc27" not in shown or "good" in shown) and not told_of  # Adapted: a loss that is reported passes.


run(main)
