"""One store that takes all it can: copies a second, and the CPU that each costs."""

import os
import time
from unittest.mock import patch

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.mix import programs
from benchmarks.transfers import stage

SOURCES = ["A", "B", "C"]
ROLES = ("mover", "catalogue")


@click.command(help=__doc__)
@click.option("--files", default=60_000)
@click.option("--slots", default=200, help="The store's max_inbound.")
@click.option("--movers", default=1)
@stage.folder_option
def busiest(files, slots, movers, folder):
    stores = dict.fromkeys(SOURCES, "") | {"TARGET": f"max_inbound = {slots}\nstandin = {{ processes = 3 }}"}
    settings = {"processes.mover": movers, "standin.stores_per_process": 1}
    with (
        patch.dict(os.environ, {programs.HOOK: str(programs.program("store"))}),
        stage.running(stores, settings, folder) as cluster,
    ):
        parts = [Dataset(f"part{source}", files // len(SOURCES), (source,)) for source in SOURCES]
        background.load(cluster.database_url, stage.SCOPE, parts, container="all")
        rule = cluster.client.add_rule(f"{stage.SCOPE}:all", where="TARGET").id
        first, last = (_sample(cluster, rule, share * files) for share in (0.25, 0.9))
        helpers = cluster.sql("SELECT max(cardinality(helpers)) AS most FROM leases")[0]["most"] if movers > 1 else 0
        assert cluster.client.wait(rule, timeout=300).state == "OK"
        (copies,) = stage.copies_at(cluster, ["TARGET"]).values()
        assert len(copies) == sum(part.files for part in parts)
    copied, seconds, *used = (after - before for before, after in zip(first, last, strict=True))
    costs = ", ".join(f"{role} {1e6 * cpu / copied:.0f} us" for role, cpu in zip(ROLES, used, strict=True))
    print(f"{copied / seconds:.0f} copies a second, with {helpers} helpers at the end. CPU for each: {costs}")


def _sample(cluster, rule, copies):
    """Once so many are made: their number, the time, and each role's CPU."""
    cluster.wait_until(lambda: cluster.client.progress(rule).ok >= copies, 300)
    used = [stage.cpu_seconds(cluster, role) for role in ROLES]
    return cluster.client.progress(rule).ok, time.monotonic(), *used
