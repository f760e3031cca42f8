"""Each new primary in turn is cut from the other nodes for 12 s, with its Patroni paused. Needs root and iproute2.

unshare --net --mount python -m journal.failover.each_in_turn FOLDER [SECONDS FROM A PROMOTION TO ITS CUT]...
"""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from journal.failover.partitions import ADDRESSES, CLUSTER, inside, make_network, sh
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.planning.plan import Plan
from tests.support.cluster import Cluster
from tests.support.probe import Probe


def main(folder, delays):
    folder.mkdir()
    make_network(folder)
    (folder / "grid.toml").touch()
    (folder / "cluster.toml").write_text(CLUSTER)
    machines = deploy(folder / "cluster.toml", home := Directory(folder / "site"))
    kestrel = f"{sys.executable} -m kestrel"
    first, client = home.machine(NODE_NAMES[0]), home.machine("client")
    node = Plan.load(first).catalogue.node(first, NODE_NAMES[0])
    nodes = {name: Cluster(home.machine(name).root) for name in NODE_NAMES}

    def settle():
        return asyncio.run(asyncio.wait_for(wait_until_redundant(node, NODE_NAMES), 180))

    def promotions():
        return {name: each.log(f"{name}-patroni").count("selected new timeline") for name, each in nodes.items()}

    def cut(name):
        others = [ADDRESSES[other] for other in NODE_NAMES if other != name]
        links = [(name, address) for address in others] + [(o, ADDRESSES[name]) for o in NODE_NAMES if o != name]
        print(time.strftime("%X"), "cut", name, flush=True)
        with nodes[name].paused(f"{name}-patroni"):
            for host, address in links:
                sh(f"{inside(host)} ip rule add pref 10 to {address} fwmark 0/{1 + NODE_NAMES.index(name)} lookup 9")
            time.sleep(12)
            for host, address in links:
                sh(f"{inside(host)} ip rule del pref 10 to {address} fwmark 0/{1 + NODE_NAMES.index(name)} lookup 9")
        print(time.strftime("%X"), "healed", name, flush=True)

    for name in NODE_NAMES:  # Table 9 leads to a card that does not exist, so the loss is silent.
        sh(f"ip -n {name} neigh add 192.0.2.99 lladdr 02:00:00:00:00:ff dev eth0 nud permanent")
        sh(f"ip -n {name} route add default via 192.0.2.99 table 9")
    try:
        starts = (f"{inside(m.root.name)} {kestrel} up --detach --dir {m.root} >/dev/null & " for m in machines)
        sh("".join(starts) + "wait")
        with Probe(Plan.load(client).database_url(client), writers=4) as probe, ThreadPoolExecutor() as threads:
            for delay in delays:
                settle()
                time.sleep(3)
                before, started = promotions(), time.monotonic()
                cuts = [threads.submit(cut, settle().leader)]
                while len(cuts) < 3 and not all(each.done() for each in cuts):
                    time.sleep(0.05)
                    if promoted := [name for name, count in promotions().items() if count > before[name]]:
                        before = promotions()
                        time.sleep(delay)
                        cuts.append(threads.submit(cut, promoted[0]))
                for each in cuts:
                    each.result()
                healed = time.monotonic()
                settle()
                probe.wait_for_writes()
                times = [started, *(moment for moment, _ in probe.acknowledged if moment > started)]
                gaps = [f"{a - started:.1f} to {b - started:.1f}" for a, b in pairwise(times) if b - a > 1]
                print(f"Delay {delay}: the last cut ended at {healed - started:.1f} s. No writes: {gaps}", flush=True)
        print(f"{len(probe.acknowledged):,} acknowledged, {len(probe.lost())} lost, {len(probe.stale_reads)} stale")
    finally:
        for machine in machines:
            sh(f"{kestrel} down --dir {machine.root}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), [float(delay) for delay in sys.argv[2:]])
