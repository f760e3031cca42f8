"""Gets a cluster ready for a run. Only the background goes into the catalogue directly.

What depends on Kestrel's version belongs here, since `other.py` takes this file from the checkout that it times.
"""

import platform
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import psycopg

from benchmarks import background
from benchmarks.at_rest import claims, dealing, files
from benchmarks.mix.records import Run
from benchmarks.mix.scenario import PAUPER, SCOPE, account_names, archive, draw, scope_of
from kestrel.launcher.planning.plan import Plan
from tests.support.cluster import wait_until

ARCHIVED = """SELECT count(*) FROM dids
    WHERE kind <> 'file' AND scope = %s AND name >= %s AND name < %s AND id >> 48 = (SELECT id FROM this_cell)"""


def unusual_settings(cluster):
    plan = Plan.load(cluster.directory)
    shared = {one["key"]: one["value"] for one in cluster.client.get("/v1/settings") if one["value"] != one["default"]}
    shared.pop("tokens.issuer", None)
    hot = {f"{name}.processes": one.table.processes for name, one in plan.standins.items() if one.table.processes > 1}
    caps = cluster.sql("SELECT max(max_inbound) AS max_inbound, max(max_outbound) AS max_outbound FROM stores")[0]
    return plan.given_options | hot | caps | shared | {"python": platform.python_version()}


def _stores(cluster, shape):
    stores = sorted(store["name"] for store in cluster.client.get("/v1/stores") if store["type"].lower() == "disk")
    if len(stores) < shape.stores:
        raise ValueError(f"The cluster has {len(stores)} disk stores, and --stores asks for {shape.stores}.")
    return stores[: shape.stores]


def add_accounts(cluster, shape):
    quotas = dict.fromkeys(account_names(shape), "1PB") | {PAUPER: "1000B"}
    grid = "".join(
        f'[accounts.{name}]\nscopes = ["{scope_of(name)}"]\nquotas = {{ "*" = "{quota}" }}\n'
        for name, quota in quotas.items()
    )
    cluster.client.call("POST", "/v1/apply", {"grid": grid}, timeout=600)
    return list(quotas)


def fill(cluster, shape, cell, jobs=None):
    """Loads one cell's share of the files that no run changes. `prepare` then finds them there."""
    url, whole = cluster.database_url, archive(shape, _stores(cluster, shape))
    cells, jobs = background.open_cells(url, SCOPE), jobs or background.usual_jobs()
    if shape.packed:
        claims.load(url, SCOPE, whole, cell, cells, jobs)
        return files.load(url, SCOPE, whole, cell, cells, jobs)
    datasets = whole.share(cells.index(cell), len(cells)) if cell in cells else ()
    return background.load(url, SCOPE, datasets, jobs=jobs, home=cell, again=True)


def with_homes(cluster, scenario, each):
    """Datasets from all over the archive, about so many for each cell. Gives pairs of a cell and a dataset."""
    cells, whole = background.open_cells(cluster.database_url, SCOPE), scenario.archive
    for number in random.sample(range(len(whole)), min(len(whole), each * len(cells))):
        dataset = whole.dataset(number)
        yield dealing.home(SCOPE, dataset.name, cells) if scenario.shape.packed else cells[number % len(cells)], dataset


def prepare(cluster, shape):
    scenario, accounts = draw(shape, _stores(cluster, shape)), add_accounts(cluster, shape)
    _load_background(cluster, scenario)
    with suppress(psycopg.errors.InsufficientPrivilege):  # A deployed machine has no superuser's password.
        for cell in cluster.cell_numbers:
            cluster.sql("CHECKPOINT", cell=cell)  # Or the bulk load would be written out during the measured time.
    # A loss is believed only at a store that has its marker.
    wait_until(lambda: not cluster.sql("SELECT 1 FROM stores WHERE marker IS NULL AND can_write"), 120, every=1)
    tokens = cluster.client.post("/v1/tokens", {"accounts": accounts})["tokens"]
    return Run(scenario, list(cluster.profile.urls), Path(cluster.ca_file).read_text(), tokens)


def _load_background(cluster, scenario):
    ends = [scenario.archive.naming % number for number in (0, len(scenario.archive))]
    if sum(row["count"] for row in cluster.sql(ARCHIVED, [SCOPE, *ends])) == len(scenario.archive):
        new = background.load(cluster.database_url, SCOPE, scenario.fresh)
    elif scenario.shape.packed:
        for cell in cluster.cell_numbers:
            fill(cluster, scenario.shape, cell)
        new = background.load(cluster.database_url, SCOPE, scenario.fresh)
    else:
        new = background.load(cluster.database_url, SCOPE, scenario.background, again=True)
    with ThreadPoolExecutor(len(cluster.cell_numbers)) as threads:
        list(threads.map(partial(background.vacuum, "directory"), map(cluster.url_of, cluster.cell_numbers)))
    loaded = {each.dataset.name: each for each in new}
    for loss in scenario.losses:
        loss.path = loaded[loss.dataset.name].path(0, loss.dataset.stores[0])
