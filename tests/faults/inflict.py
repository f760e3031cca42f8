"""Carries out the faults of one machine, and records those that happened."""

import asyncio
import os
import signal
import time
from contextlib import contextmanager, suppress
from functools import partial

import psutil

from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.roster import Roster, find_postmaster
from tests.faults import network, power, sickness
from tests.faults.cases import SCRIPTS
from tests.faults.cases.stage import Stage
from tests.faults.layout import RUNS, all_hosts, cells_of, daemons_of, machines_of, nodes_of
from tests.faults.record import Fault, Rejoined
from tests.faults.schedule import (
    APART,
    BARE,
    BUSY,
    CELL_CUT_OFF,
    CELL_KILLED,
    CELL_LOST,
    CHILDREN,
    CUTS,
    DAEMONS,
    DISKS,
    LOST_SITE,
    OVERLOAD,
    POWER,
    SHUTDOWN,
    SICK_CUTS,
    SICK_DISKS,
    SKEWS,
    SPLIT,
    STALE,
    STORE_MODES,
)
from tests.support.cluster import wait_until
from tests.support.nodes import Nodes

REJOIN_SECONDS = 180
_OF_A_NODE = ["catalogue", "patroni", "etcd", "watchdog"]
_OF_THE_API = ["api", "registrar", "finder"]


@contextmanager
def _signalled_child(kind, child):
    with suppress(psutil.Error):
        child.suspend() if kind == "pause" else child.terminate()
    try:
        yield
    finally:
        with suppress(psutil.Error):
            child.resume()


def meet(folder, own, names):
    """Returns once each of them has come here. Only the machines of a local run share a folder."""
    (folder / f"{own}.ready").touch()
    wait_until(lambda: all((folder / f"{name}.ready").exists() for name in names))


def _overlap(one, other):
    return one.at < other.at + other.seconds + 1 and other.at < one.at + one.seconds + 1


class Inflicter:
    def __init__(self, machine, layout, recorder, set_clock):
        """`set_clock` takes the seconds by which this machine's clock is to be wrong."""
        self._machine, self._layout, self._recorder, self._set_clock = machine, layout, recorder, set_clock
        self._host = Plan.load(machine.directory).host
        self._cell = next((cell for cell in cells_of(layout) if self._host in machines_of(layout, cell)), 0)
        self._node = dict(zip(nodes_of(layout, self._cell), NODE_NAMES, strict=True)).get(self._host)
        self._has_old_disk = False

    def run(self, faults, start, *, timed):
        self._heal()
        zero = time.monotonic() + start - time.time()  # The wall clock is among the things that go wrong.
        names = (self._host, *["primary", "standby", "catalogue"] * bool(self._node))
        mine = [fault for fault in faults if fault.host in names and fault.cell == self._cell]
        if self._host in machines_of(self._layout, self._cell):
            shared = [fault for fault in faults if (fault.host, fault.cell) == ("cell", self._cell)]
            mine = sorted(shared + [f for f in mine if not any(_overlap(f, s) for s in shared)], key=lambda f: f.at)
        for number, fault in enumerate(mine):
            if not self._has_old_disk and "old disk" in (each.kind for each in mine[number:]) and self._redundant():
                Nodes(self._machine, self._cell).copy_disk(self._node)
                self._has_old_disk = True
            if (wait := zero + fault.at - time.monotonic()) < -1:
                continue
            time.sleep(max(wait, 0))
            rows = self._machine.processes()
            if fault.host == "primary" and not any(row.get("primary") for row in rows):
                if fault.kind == STALE:
                    with network.cut(self._layout["lookups"], incoming=True, outgoing=True):
                        time.sleep(fault.seconds)
                continue
            if fault.host == "standby" and self._node != getattr(self._redundant(), "synchronous", None):
                continue
            if prepared := self._prepare(fault, rows, zero):
                action, detail = prepared
                began = time.monotonic()
                seconds = max(zero + fault.at + fault.seconds - began, 0.5)
                if fault.host != "cell" or self._node == NODE_NAMES[0] or fault.kind == CELL_LOST:
                    at = start + began - zero
                    self._recorder.write(Fault(fault.kind, fault.part, self._host, at, seconds, detail, self._cell))
                with action:
                    time.sleep(max(began + seconds - time.monotonic(), 0))
                if timed and self._node and self._redundant(REJOIN_SECONDS):
                    self._recorder.write(Rejoined(start + began - zero, time.monotonic() - began - seconds))
        assert not self._node or self._redundant(REJOIN_SECONDS), (
            "The catalogue's three nodes did not get back in step."
        )

    def _heal(self):
        """A power loss may have cut an earlier run short in mid-fault."""
        for store in self._machine.stores:
            self._machine.fault(store, "ok")

    def _prepare(self, fault, rows, zero):
        """A context in which the fault is in force, and its detail for the record."""

        def pick(items):
            return items[int(fault.dice * len(items))]

        if fault.kind == "skew":
            return self._skewed(pick(SKEWS)), pick(SKEWS)
        if fault.part == "cell":
            return self._of_the_cell(fault.kind, rows, pick([c for c in cells_of(self._layout) if c != self._cell]))
        layout = self._layout | {"catalogue": nodes_of(self._layout, self._cell)}
        layout["services"] = [host for cell in cells_of(layout) for host in daemons_of(self._layout, cell)]
        catalogue, services, lookups, stores = ([h for h in layout[group] if h != self._host] for group in RUNS)
        everyone = [host for host in all_hosts(self._layout) if host != self._host]
        if fault.kind in SCRIPTS:
            return self._staged(fault, zero, everyone), self._node
        if fault.kind == STALE:
            return self._unsupervised(catalogue), catalogue
        if fault.kind in (*CUTS, SPLIT):
            services += lookups
            sides = [everyone, catalogue, services, *([catalogue[:1]] if self._node else [stores])]
            peers = catalogue if fault.kind == SPLIT else pick(sides)
            return network.cut(peers, incoming=fault.kind != "mute", outgoing=fault.kind != "deaf"), peers
        if fault.kind in SICK_CUTS:
            peers = [host for group in SICK_CUTS[fault.kind] for host in layout[group]]
            return network.cut(peers, incoming=True, outgoing=True), peers
        if fault.kind in SICK_DISKS:
            disk = sickness.hung_disk if fault.kind == "hung disk" else sickness.crawling_disk
            return sickness.has_own_disk(self._machine.dir) and (disk(self._machine.dir), self._node)
        if fault.kind == OVERLOAD:
            return self._overloaded(), self._node
        if fault.part == "migration":
            return sickness.frozen_migration(self._machine.database_url), None
        if fault.kind in POWER:
            destroyed = fault.kind == "destroyed"
            possible = Roster.load(self._machine.directory).find_supervisor() and (not destroyed or self._redundant())
            return possible and (self._without_power(everyone, destroyed), self._node)
        if fault.kind == LOST_SITE:
            view = self._redundant(10)
            assert view, "The catalogue's three nodes were not in step when a site was to be lost."
            time.sleep(3)
            meet(self._machine.dir.parents[1], self._node, NODE_NAMES)  # Or one that looks late finds two gone.
            if self._node == pick(named := [view.leader, view.synchronous]):
                return self._taking_over(one_disk=pick([False, True] * 2)), self._node
            return self._without_power(everyone, self._node not in named), self._node
        if fault.kind in DISKS:
            possible = (fault.kind == "empty disk" or self._has_old_disk) and self._redundant()
            return possible and (self._other_disk(fault.kind), self._node)
        if fault.kind == SHUTDOWN:
            everything = pick([False, True])
            running = Roster.load(self._machine.directory).find_supervisor()
            return running and (power.shut_down(self._machine.directory, everything=everything), everything)
        if fault.part == "child of postgres":
            if not (children := self._children()):
                return None
            title = pick(sorted(children))
            return _signalled_child(fault.kind, children[title]), title
        if fault.kind in (*STORE_MODES, BARE, BUSY):
            store = pick(self._machine.stores)
            return self._machine.faulty(store, "down" if fault.kind == "refuse" else fault.kind), store
        whole = {"catalogue machine": _OF_A_NODE, "service machine": [*_OF_THE_API, *DAEMONS, "steward"]}
        roles = whole.get(fault.part) or {"postgres": ["catalogue"], "api": _OF_THE_API}.get(fault.part, [fault.part])
        if not (rows := [row for row in rows if row["role"] in roles]):
            return None
        rows = rows if fault.part in whole else [pick(rows)]
        names = [row["name"] for row in rows]
        if fault.kind in ("down", "pause"):
            return (self._machine.held if fault.kind == "down" else self._machine.paused)(*names), names
        return self._signalled(fault.kind, rows[0]), names

    def _of_the_cell(self, kind, rows, other):
        """This machine's share in it. The API is no part of any cell."""
        own = machines_of(self._layout, self._cell) if self._cell else nodes_of(self._layout, 0)
        if kind == CELL_CUT_OFF:
            peers = [host for host in all_hosts(self._layout) if host not in own]
            return self._host in own and (network.cut(peers, incoming=True, outgoing=True), None)
        if kind == CELL_LOST:
            others = [host for host in all_hosts(self._layout) if host != self._host]
            return self._node and (self._without_power(others, destroyed=True), None)
        if kind == APART:
            between = self._layout["services"][-1]
            peers = [host for host in machines_of(self._layout, other) if host != between]
            return self._host != between and (network.cut(peers, incoming=True, outgoing=True), other)
        names = [row["name"] for row in rows if row["role"] in (*_OF_A_NODE, *DAEMONS, "steward")]
        return (self._machine.held if kind == CELL_KILLED else self._machine.paused)(*names), None

    def _children(self):
        """One process of this node's PostgreSQL for each kind that it has."""
        found = {}
        with suppress(psutil.Error):
            server = find_postmaster(self._machine.directory.postgres_data(self._node))
            for child in server.children() if server else []:
                with suppress(psutil.Error):
                    words = " ".join(child.cmdline()).rpartition(": ")[2]
                    found |= {title: child for title in CHILDREN if words.startswith(title)}
        return found

    @contextmanager
    def _signalled(self, kind, row):
        if kind == "kill":
            self._machine.kill(row["name"])
        else:
            with suppress(ProcessLookupError):
                fast = row["role"] == "catalogue" and kind == "restart"
                os.kill(row["pid"], signal.SIGINT if fast else signal.SIGTERM)
        yield

    @contextmanager
    def _staged(self, fault, zero, peers):
        def mark(step):
            self._recorder.write(Fault(step, fault.part, self._host, time.time(), 0, self._node))

        without_power = partial(self._without_power, peers)
        SCRIPTS[fault.kind](Stage(self._machine, self._node, zero + fault.at, self._redundant, without_power, mark))
        yield

    @contextmanager
    def _unsupervised(self, standbys):
        with self._machine.paused("patroni"), network.cut(standbys, incoming=True, outgoing=True):
            yield

    @contextmanager
    def _without_power(self, peers, destroyed):
        """The network goes first, since a dead machine closes no connection."""
        self._has_old_disk = False
        with network.cut(peers, incoming=True, outgoing=True), power.off(self._machine.directory, destroyed=destroyed):
            yield

    @contextmanager
    def _taking_over(self, *, one_disk):
        wait_until((self._machine.dir / f"{self._node}.last-contact").exists)
        options = ["--yes", "--stopped-first", *["--one-disk"] * one_disk]
        assert self._machine.json("take-over", *options, timeout=60)["complete"]
        yield
        wait_until(lambda: not self._machine.cli("deletion", "resume", check=False).returncode, REJOIN_SECONDS, every=3)

    @contextmanager
    def _overloaded(self):
        started = "SELECT pg_postmaster_start_time()"
        before = self._machine.sql(started)
        with sickness.overload(self._machine.dir):
            yield
        assert self._machine.sql(started) == before, "Overload alone caused a failover."

    @contextmanager
    def _skewed(self, seconds):
        self._set_clock(seconds)
        try:
            yield
        finally:
            self._set_clock(0)

    def _redundant(self, patience=2):
        """The promises allow for the loss of one catalogue disk at a time."""
        group = Plan.load(self._machine.directory).groups(self._machine.directory)[self._cell]
        node = group.catalogue.node(group.directory, self._node)
        with suppress(TimeoutError):
            return asyncio.run(asyncio.wait_for(wait_until_redundant(node, NODE_NAMES), patience))

    @contextmanager
    def _other_disk(self, kind):
        nodes = Nodes(self._machine, self._cell)
        with nodes.down(self._node):
            if kind == "old disk":
                nodes.put_back_old_disk(self._node)
                self._has_old_disk = False
            else:
                nodes.wipe_disk(self._node)
            yield
