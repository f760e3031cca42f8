"""Three catalogue machines in network namespaces, cut off from each other in several ways. Needs root and iproute2.

unshare --net --mount python -m journal.failover.partitions
"""

import asyncio
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.planning.plan import Plan
from tests.support.probe import Probe

ADDRESSES = {name: f"192.0.2.{number}" for number, name in enumerate((*NODE_NAMES, "client"), start=1)}
CLUSTER = f"""
grid = "grid.toml"
[[machines]]
hosts = {list(NODE_NAMES)}
runs = ["catalogue"]
[[machines]]
hosts = ["client"]
runs = ["api", "daemons"]
"""
# Who can no longer send to whom: the primary, the synchronous standby, the other standby and the client.
CUTS = {
    "primary cut off from all": "PS SP PO OP PC CP",
    "primary cut off, but not from clients": "PS SP PO OP",
    "primary hears all, and is not heard": "PS PO PC",
    "primary and synchronous standby apart": "PS SP",
    "synchronous standby cut off from all": "SP PS SO OS SC CS",
    "other standby cut off from all": "OP PO OS SO OC CO",
}


def sh(command):
    subprocess.run(command, shell=True, check=True)


def inside(host):
    return "" if host == "client" else f"ip netns exec {host}"


def make_network(folder):
    (folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in ADDRESSES.items()))
    sh(f"mount --bind {folder}/hosts /etc/hosts; mount -t tmpfs none /run; ip link set lo up")
    sh(f"ip link add eth0 up type bridge && ip addr add {ADDRESSES['client']}/24 dev eth0")
    for number, host in enumerate(NODE_NAMES):
        sh(f"ip netns add {host} && ip link add to{number} up master eth0 type veth peer eth0 netns {host}")
        sh(f"ip -n {host} addr add {ADDRESSES[host]}/24 dev eth0")
        sh(f"ip -n {host} link set eth0 up && ip -n {host} link set lo up")


def main(folder):
    make_network(folder)
    (folder / "grid.toml").touch()
    (folder / "cluster.toml").write_text(CLUSTER)
    machines = deploy(folder / "cluster.toml", home := Directory(folder / "site"))
    kestrel = f"{sys.executable} -m kestrel"
    first, client = home.machine(NODE_NAMES[0]), home.machine("client")
    node = Plan.load(first).catalogue.node(first, NODE_NAMES[0])

    def settle():
        return asyncio.run(asyncio.wait_for(wait_until_redundant(node, NODE_NAMES), 120))

    try:
        sh(
            "".join(f"{inside(m.root.name)} {kestrel} up --detach --dir {m.root} >/dev/null & " for m in machines)
            + "wait"
        )
        with Probe(Plan.load(client).database_url(client), writers=4, row_bytes=1500) as probe:
            for name, cut in list(CUTS.items()) * 3:
                settle()
                time.sleep(3)
                view = settle()
                [other] = set(NODE_NAMES) - {view.leader, view.synchronous}
                who = {"P": view.leader, "S": view.synchronous, "O": other, "C": "client"}
                links = [(inside(who[source]), ADDRESSES[who[target]]) for source, target in cut.split()]
                started = time.monotonic()
                for prefix, address in links:  # Packets go to a card that does not exist, so the loss is silent.
                    sh(f"{prefix} ip neigh replace {address} lladdr 02:00:00:00:00:ff dev eth0 nud permanent")
                time.sleep(25)
                for prefix, address in links:
                    sh(f"{prefix} ip neigh del {address} dev eth0")
                settle()
                probe.wait_for_writes()
                print(
                    f"{time.strftime('%X')} {who['P']}, {who['S']}: {name}: {probe.longest_gap(started):.1f} s",
                    flush=True,
                )
        print(
            f"{len(probe.acknowledged):,} acknowledged, {len(probe.lost())} lost, {len(probe.stale_reads)} stale reads"
        )
    finally:
        for machine in machines:
            sh(f"{kestrel} down --dir {machine.root}")


if __name__ == "__main__":
    main(Path(tempfile.mkdtemp(prefix="kestrel-partitions-")))
