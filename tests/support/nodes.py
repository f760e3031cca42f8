"""Faults of the machines of a replicated catalogue, on one machine."""

import asyncio
import shutil
from base64 import b64encode
from contextlib import suppress

from kestrel.launcher.ha.consensus import SCOPE, Consensus, Unanswered
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import find_postmaster
from tests.support.cluster import wait_until

# For tests that aim at a node by its role. On a busy machine the standbys could else change roles just before.
STEADY_ROLES = {"catalogue.replace_standby_after": "5s"}


class Nodes:
    def __init__(self, cluster, cell=0):
        self._cluster, self._directory = cluster, cluster.directory.at(cell)
        group = Plan.load(cluster.directory).groups(cluster.directory)[cell]
        self._node = group.catalogue.node(self._directory, NODE_NAMES[0])

    def settle(self, timeout=120):
        """Waits until all three are in step, and returns the primary, the synchronous standby and the other."""
        view = asyncio.run(asyncio.wait_for(wait_until_redundant(self._node, NODE_NAMES), timeout))
        [spare] = set(NODE_NAMES) - {view.leader, view.synchronous}
        return view.leader, view.synchronous, spare

    def admin_url(self, name):
        [address] = [each for each in self._node.group if each.name == name]
        return self._node.admin_url(address)

    def grow_etcd(self):
        """Stores a megabyte. The members may die of it before they answer."""

        async def put():
            async with self._node.session() as session:
                await Consensus(session, self._node.group).call("kv/put", {"key": "AAAA", "value": "A" * 1_400_000})

        with suppress(Unanswered):
            asyncio.run(put())

    def lead_etcd(self, name):
        """Asks that this node's member lead etcd."""

        async def transfer():
            async with self._node.session() as session:
                await Consensus(session, self._node.group).hand_lead_to(name)

        with suppress(Unanswered):
            asyncio.run(transfer())

    def etcd_leader(self):
        async def ask(group):
            leader = (await group.call("maintenance/status", {})).get("leader")
            return next((each["name"] for each in await group.membership() if str(each["id"]) == leader), None)

        return self._in_etcd(ask)

    def view(self):
        return self._in_etcd(lambda group: group.view())

    def show_roles_to(self, name):
        self.forget(f"disks/{name}")
        self.note("disks/question", b"?")
        wait_until(lambda: f"disks/{name}" in self.view().values, what="its watchdog has seen the roles")

    def forget_marks(self):
        """As if no position had been recorded since the disks' copies were made."""
        self._in_etcd(lambda group: group.note("status", b"{}"))

    def note(self, key, value):
        self._in_etcd(lambda group: group.note(key, value))

    def forget(self, key):
        encoded = b64encode(f"/service/{SCOPE}/{key}".encode()).decode()
        self._in_etcd(lambda group: group.call("kv/deleterange", {"key": encoded}))

    def _in_etcd(self, step):
        async def take():
            async with self._node.session() as session:
                return await step(Consensus(session, self._node.group))

        def answered():
            with suppress(Unanswered):
                return asyncio.run(take())

        return wait_until(answered)

    def child(self, name, title):
        """The first process of that node's server with these words in its title."""
        server = find_postmaster(self._directory.postgres_data(name))
        return next(each for each in server.children() if title in " ".join(each.cmdline()))

    def down(self, *names):
        return self._cluster.held(*(part for name in names for part in self._parts(name)))

    def frozen(self, *names):
        return self._cluster.paused(*(part for name in names for part in self._parts(name)))

    def _parts(self, name):
        return self._cluster.node(self._directory.program(name))

    def copy_disk(self, name):
        """As a snapshot of the machine would."""
        shutil.rmtree(self._copy(name), ignore_errors=True)
        with self.frozen(name):
            old = shutil.ignore_patterns("postgres.old")
            shutil.copytree(self._directory.home / name, self._copy(name), ignore=old)

    def wipe_disk(self, name):
        shutil.rmtree(self._directory.home / name)

    def put_back_old_disk(self, name):
        self.wipe_disk(name)
        self._copy(name).rename(self._cluster.dir / name)

    def _copy(self, name):
        return self._directory.home / f"{name}.snapshot"
