"""A cluster with real work under way and one problem of each kind.

python -m tests.dashboard.busy FOLDER     keeps it busy for five minutes, and saves a picture of each page there
"""

import itertools
import random
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import click

from benchmarks.background import Dataset, load
from tests.dashboard.browser import chromium, new_page
from tests.support.cluster import Cluster

SITES = {
    "europe": ["GENEVA", "LYON", "BOLOGNA"],
    "north-america": ["CHICAGO", "VANCOUVER"],
    "asia": ["TOKYO", "MUMBAI"],
    "south-america": ["SAOPAULO"],
}
STORES = [f"{site}_DISK" for sites in SITES.values() for site in sites]
SICK = "SAOPAULO_DISK"
CAMPAIGNS = {  # Owner, source, destination and relative size.
    "raw.2027.run4411": ("prod", "GENEVA_DISK", "CHICAGO_DISK", 10),
    "reco.2026.periodB": ("prod", "LYON_DISK", "TOKYO_DISK", 6),
    "mc.ttbar.v3": ("higgs", "CHICAGO_DISK", "BOLOGNA_DISK", 4),
    "skim.4mu.v12": ("mei", "TOKYO_DISK", "VANCOUVER_DISK", 3),
    "calib.ecal.jan": ("amara", "GENEVA_DISK", "MUMBAI_DISK", 2),
    "mc.zjets.v7": ("higgs", "BOLOGNA_DISK", SICK, 2),
}
GRID = "".join(
    f'[stores.{site}_DISK]\nsite = "{site.lower()}"\ncontinent = "{continent}"\nmax_inbound = 8\n'
    'standin = { delay = "150ms" }\n'
    for continent, sites in SITES.items()
    for site in sites
) + "".join(
    f'[accounts.{name}]\nscopes = ["{name}"]\nquotas = {{ "*" = "1TB" }}\n'
    for name in ("root", "prod", "higgs", "mei", "amara")
)
SETTINGS = {"standin.synthetic": "true", "standin.sync": "false", "audit.grace": "1s", "audit.every": "never"}


def start_work(cluster, unit):
    """Starts a rule for each campaign, on `unit` times its size in files."""
    client = cluster.client
    for name, (owner, source, destination, size) in CAMPAIGNS.items():
        load(cluster.database_url, owner, [Dataset(name, size * unit, (source,), owner)], jobs=1)
        client.add_rule(f"{owner}:{name}", where=destination, account=owner)
    cluster.wait_until(lambda: not any(client.progress(rule.id).pending for rule in client.rules()))
    used = sum(quota["used"] for quota in client.get("/v1/quotas", account="mei"))
    cluster.cli("quota", "set", "mei", "*", f"{int(used / 0.96)}B")
    for store, capacity in zip(STORES, (175, 120, 110, 170, 80, 130, 70, 90), strict=True):
        cluster.cli("store", "set", store, "--capacity", f"{unit * capacity}kB")


def break_things(cluster, folder):
    """Takes a store down, loses a file's only copy, and leaves a stray file at a store."""
    client = cluster.client
    cluster.fault(SICK, "down")
    (folder / "fit-results.root").write_bytes(random.randbytes(50_000))
    client.upload([folder / "fit-results.root"], to="LYON_DISK", dataset="amara:thesis.fits")
    next(path for path in cluster.store_files("LYON_DISK") if "fit-results" in path.name).unlink()
    client.download("amara:thesis.fits", to=folder / "out")
    (cluster.store_root("VANCOUVER_DISK") / "core.31337").write_bytes(bytes(800_000))
    (folder / "dump").write_text(
        "".join(
            f"{path.relative_to(cluster.store_root('VANCOUVER_DISK'))}\n"
            for path in cluster.store_files("VANCOUVER_DISK")
        )
    )
    cluster.cli("audit", "submit", "VANCOUVER_DISK", folder / "dump", "--taken-at", datetime.now(UTC).isoformat())


def chatter(cluster, name, seconds):
    """Small rules between stores, drawn unevenly."""
    small = [
        Dataset(f"{name}.{n}", int(20 * random.paretovariate(2)), (random.choice(STORES[:-1]),), "prod")
        for n in range(600)
    ]
    load(cluster.database_url, "prod", small, jobs=1)
    until = time.monotonic() + seconds
    for dataset in itertools.takewhile(lambda _: time.monotonic() < until, small):
        others = [store for store in STORES if store not in dataset.stores]
        (store,) = random.choices(others, [1 / rank for rank in range(1, len(others) + 1)])
        cluster.client.add_rule(f"prod:{dataset.name}", where=store, account="prod")
        time.sleep(random.expovariate(1.5))


def pictures(cluster, folder):
    stuck = next(cluster.client.rules(state="STUCK"))
    views = {
        "overview": "?span=5min",
        **{name: name for name in ("rules", "transfers", "stores", "findings", "datasets", "quotas", "new-rule")},
        "stuck": "rules?state=stuck",
        "rule": f"rule?id={stuck.id}",
        "store": f"store?name={SICK}",
        "dataset": "dataset?did=prod:raw.2027.run4411",
    }
    with chromium() as browser:
        page = new_page(browser, cluster)
        page.goto(cluster.json("dashboard", "--link")["url"])
        for name, view in views.items():
            page.goto(f"/ui/#/{view}")
            page.wait_for_timeout(5000 if name == "overview" else 1000)
            page.screenshot(path=folder / f"{name}.png", full_page=True)


@click.command()
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
def main(out):
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "cluster", SETTINGS, grid=GRID) as cluster:
        start_work(cluster, unit=2500)
        chatter(cluster, "ntuple", 200)
        break_things(cluster, Path(name))
        chatter(cluster, "histos", 90)
        pictures(cluster, out)


if __name__ == "__main__":
    main()
