"""`rucio replica list file DATASET --missing --rses B` lists nothing, while the rule at B has none of the files."""

import time

from harness import CONTROL, ROOT, main


def scenario(cluster):
    client, stock = cluster.client(), cluster.profile("stock")
    cluster.folder("raw", 5, 1_000_000)
    cluster.ok("upload", "raw", "--to", "A", "--dataset", "demo:raw")
    if not CONTROL:  # The copies are queued. In the control they are all in flight.
        cluster.ok("store", "downtime", "B", "--for", "1h")
    client.add_rule("demo:raw", where="B")
    time.sleep(5)
    cluster.run("rule", "list", "demo:raw")
    shown = cluster.ok(
        "replica", "list", "file", "demo:raw", "--missing", "--rses", "B", program="rucio", env=stock, quiet=False
    )
    lacking = [file.did.partition(":")[2] for file in client.replicas("demo:raw") if "B" not in file.states]
    assert len(lacking) == 5
    return any(name not in shown.stdout for name in lacking)


main(scenario, '[stores.A]\n[stores.B]\nstandin = { rate = "100kB" }\n' + ROOT)
