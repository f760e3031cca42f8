"""How long the catalogue takes no writes after each kind of fault, and whether it loses any.

python -m benchmarks.failover --rounds 5 [--failover-after 1h]
"""

import argparse
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict

from kestrel.launcher.ha.node import NODE_NAMES
from tests.support.cluster import Cluster
from tests.support.nodes import Nodes
from tests.support.probe import Probe


def faults(cluster, nodes, probe, rng):
    """Each takes the primary and its synchronous standby."""

    def until_writes_flow(fault):
        with fault:
            probe.wait_for_writes()

    def silence(name):
        with nodes.frozen(name):
            time.sleep(6)  # Or it is a stall, for which a standby is later given more time.
            probe.wait_for_writes()

    def stutter(name):
        with nodes.frozen(name):
            time.sleep(rng.uniform(2.5, 6))  # It wakes at any point of its own replacement.

    def wipe(name):
        with nodes.down(name):
            nodes.wipe_disk(name)

    def blackout():
        with nodes.down(*NODE_NAMES):
            pass

    return {
        "primary's PostgreSQL killed": lambda primary, _: cluster.kill(primary),
        "primary's machine dead": lambda primary, _: until_writes_flow(nodes.down(primary)),
        "primary's machine frozen": lambda primary, _: until_writes_flow(nodes.frozen(primary)),
        "primary's machine frozen for 2.5 to 6 s": lambda primary, _: stutter(primary),
        "primary restarted with an empty disk": lambda primary, _: wipe(primary),
        "synchronous standby's machine dead": lambda _, standby: until_writes_flow(nodes.down(standby)),
        "synchronous standby's machine frozen": lambda _, standby: silence(standby),
        "switch-over": lambda *_: cluster.cli("switch-over"),
        "all three killed and restarted": lambda *_: blackout(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="how often each fault happens")
    parser.add_argument("--failover-after", default="3s", help="1h leaves failover to Patroni's lease")
    parser.add_argument("--only", default="", help="only the faults whose names hold this text")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", help="keep the cluster's logs here")
    options = parser.parse_args()
    rng, gaps = random.Random(options.seed), defaultdict(list)
    settings = {"catalogue.failover_after": options.failover_after}
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(options.dir or folder, settings, grid="[stores.ONE]", ha=True) as cluster,
        Probe(cluster.database_url, writers=4, row_bytes=1500) as probe,
    ):
        nodes = Nodes(cluster)
        chosen = [(name, fault) for name, fault in faults(cluster, nodes, probe, rng).items() if options.only in name]
        for name, fault in rng.sample(chosen * options.rounds, len(chosen) * options.rounds):
            nodes.settle()
            time.sleep(rng.uniform(2, 4))
            primary, standby, _ = nodes.settle()
            started = time.monotonic()
            fault(primary, standby)
            nodes.settle()
            probe.wait_for_writes()
            gaps[name].append(probe.longest_gap(started))
            print(f"{time.strftime('%X')} {primary}, {standby}: {name}: {gaps[name][-1]:.2f} s", file=sys.stderr)
        lost, discarded = probe.lost(), cluster.log("supervisor").count("lacks writes")
    for name, seconds in sorted(gaps.items()):
        print(
            f"{name:42} {len(seconds):3} times  median {statistics.median(seconds):5.1f} s  worst {max(seconds):5.1f} s"
        )
    print(
        f"{len(probe.acknowledged):,} writes acknowledged, {len(lost)} lost; {len(probe.stale_reads)} stale reads;",
        end=" ",
    )
    print(f"{discarded} sound disks set aside")
    return bool(lost or probe.stale_reads)


if __name__ == "__main__":
    sys.exit(main())
