"""Times subscriptions at several sizes, and what a bystander waits meanwhile.

In the shape `apart`, each subscription matches two new datasets of its own. In `together`, all match the same ten.
The bystander has a subscription of its own, and also states rules directly.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

import click

from tests.support.cluster import Cluster

GRID = """[stores.A]\n[stores.B]\n[accounts.mei]\nscopes = ["mei"]\nquotas = { "*" = "1PB" }
[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1PB" }"""
SHARED = 10


def subscribe(cluster, account, name, wanted, expression):
    options = {"filter": wanted, "replication_rules": [{"copies": 1, "rse_expression": expression}]}
    cluster.client.post(f"/subscriptions/{account}/{name}", {"options": options})


def create(cluster, scope, names):
    for start in range(0, len(names), 1000):
        cluster.client.post("/dids", [{"scope": scope, "name": n, "type": "DATASET"} for n in names[start:][:1000]])


def bystander(cluster, done):
    """The longest waits for a subscribed rule to exist, and for a stated rule to be OK."""
    subscribed = stated = 0.0
    for number in count():
        began = time.monotonic()
        create(cluster, "mei", [name := f"own{number}"])
        rule = cluster.client.add_rule(f"mei:{name}", where="B", account="mei").id
        cluster.wait_until(lambda rule=rule: cluster.client.rule(rule).state == "OK", timeout=900)
        stated = max(stated, time.monotonic() - began)
        path = f"/dids/mei/{name}/rules"
        cluster.wait_until(lambda path=path: len(list(cluster.client.stream("GET", path))) == 2, timeout=900)
        subscribed = max(subscribed, time.monotonic() - began)
        if done.is_set():
            return subscribed, stated


def measure(cluster, shape, size):
    def add(n):
        pattern = rf"run{n}\.(raw|aod)\..*" if shape == "apart" else rf"all\.|run{n}\."
        # The same expression twice would be one rule.
        expression = "A" if shape == "apart" else "A" + "".join("|A" if bit == "1" else "&A" for bit in f"{n:b}")
        subscribe(cluster, "root", f"s{n}", {"scope": ["demo"], "pattern": pattern}, expression)

    subscribe(cluster, "mei", "own", {"scope": ["mei"]}, "A")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(size)))
        names = [f"run{n}.{kind}.1" for n in range(size) for kind in ("raw", "aod")]
        names, wanted = (
            (names, len(names)) if shape == "apart" else ([f"all.{n}" for n in range(SHARED)], SHARED * size)
        )
        began, done = time.monotonic(), Event()
        create(cluster, "demo", names)
        waits = pool.submit(bystander, cluster, done)
        made = "SELECT count(*) FROM rules r JOIN accounts a ON a.id = r.account WHERE a.name = 'root'"
        try:
            cluster.wait_until(lambda: cluster.sql(made)[0]["count"] == wanted, timeout=900, every=0.1)
        finally:
            done.set()
        seconds = time.monotonic() - began
        subscribed, stated = waits.result()
    print(
        f"{shape}, {size:,} subscriptions: {wanted:,} rules in {seconds:.1f} s. The bystander waited at most "
        f"{subscribed:.1f} s for a subscribed rule, and {stated:.1f} s for a stated rule to be OK.",
        flush=True,
    )


@click.command(help=__doc__)
@click.option("--size", "sizes", multiple=True, type=int, default=(100, 1000))
@click.option(
    "--shape", "shapes", multiple=True, type=click.Choice(["apart", "together"]), default=("apart", "together")
)
def main(sizes, shapes):
    for shape in shapes:
        for size in sizes:
            with tempfile.TemporaryDirectory() as folder, Cluster(folder, grid=GRID) as cluster:
                measure(cluster, shape, size)


if __name__ == "__main__":
    main()
