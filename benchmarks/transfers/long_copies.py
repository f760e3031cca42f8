"""Holds thousands of minute-long copies in flight, kills a mover, and counts the bytes that are sent again."""

import time

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage
from kestrel.decisions.traffic.pacing import FIRST_LIMIT
from tests.support.cluster import wait_until

SOURCES = [f"SOURCE{n}" for n in range(32)]
MEAN_SIZE = 8700  # Of background files. The links are so slow that one takes about a minute.
ROUNDS = 2
RAMP = 60  # Seconds in which the copies must get going.
OPEN = "SELECT count(*) FROM replicas WHERE state = 'copying'"


@click.command(help=__doc__)
@click.option("--in-flight", default=20_000)
@click.option("--movers", default=4)
@stage.folder_option
def long_copies(in_flight, movers, folder):
    each = len(SOURCES) * FIRST_LIMIT
    targets = [f"TARGET{n}" for n in range(-(-in_flight // each))]
    stores = dict.fromkeys(SOURCES, "max_outbound = 10000") | dict.fromkeys(
        targets,
        f'max_inbound = {each * 5 // 4}\nstandin = {{ rate = "{each * MEAN_SIZE // 60}B", dialect = "xrootd-5.9" }}',
    )
    settings = {"processes.mover": movers, "standin.stores_per_process": 4}
    with stage.running(stores, settings, folder) as cluster:
        for target in targets:
            datasets = [Dataset(f"{target}-{source}", ROUNDS * FIRST_LIMIT, (source,)) for source in SOURCES]
            background.load(cluster.database_url, stage.SCOPE, datasets, container=target, jobs=1)
        rules = [cluster.client.add_rule(f"{stage.SCOPE}:{target}", where=target).id for target in targets]
        give_up = time.time() + RAMP
        while (flying := cluster.sql(OPEN)[0]["count"]) < in_flight and time.time() < give_up:
            time.sleep(1)
        lease = "SELECT store FROM leases JOIN workers w ON w.id = mover WHERE pid = %s"
        victim = [cluster.processes("mover-1")[0]["pid"]]
        orphans = [row["store"] for row in cluster.sql(lease, victim)]
        holder = cluster.sql("SELECT id FROM workers WHERE pid = %s", victim)[0]["id"]
        lost = cluster.sql(f"{OPEN} AND store = ANY(%s)", [orphans])
        cluster.kill("mover-1")
        killed = time.time()
        wait_until(lambda: not cluster.sql("SELECT FROM leases WHERE mover = %s", [holder]))
        taken_over = time.time() - killed
        assert all(cluster.client.wait(rule, timeout=900).state == "OK" for rule in rules)
        copies = sum(map(len, stage.copies_at(cluster, targets).values()))
        assert copies == len(targets) * each * ROUNDS
        sent = [event for target in targets for event in cluster.store_log(target) if event.op == "copy"]
        needed = cluster.sql("SELECT sum(bytes) FROM dids")[0]["sum"]
        cluster.check()
    again = sum(event.bytes for event in sent) - needed
    print(f"{flying:,} copies were in flight, {lost[0]['count']:,} of them the killed mover's.")
    print(f"Its stores were taken over after {taken_over:.1f} s.")
    print(f"{len(sent) - copies:,} copies were made again: {again:,} bytes, {again / needed:.1%} of the {needed:,}.")
