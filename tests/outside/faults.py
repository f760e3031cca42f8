"""Faults, at the run's own processes and stand-ins."""

import random
import time
from contextlib import suppress
from itertools import cycle

import psutil

from kestrel.standin.power import cut_power

SETTLING = 10  # Seconds, at the stores that lose power.
_ROLES = {"api": 3, "registrar": 3, "catalogue": 2, "mover": 2, "evaluator": 2, "steward": 1, "reaper": 1}
_ROLES |= {"verifier": 1, "expirer": 1, "finder": 2, "reader": 2}


class Faults:
    def __init__(self, cluster, record, stopping, seed, spared=()):
        self._cluster, self._record, self._stopping = cluster, record, stopping
        self._random, self._spared = random.Random(seed), spared
        self._silences = cycle([("kill", cluster.held)] * ("catalogue" not in spared) + [("silence", cluster.paused)])

    def _wait(self, least, most):
        self._stopping.wait(self._random.uniform(least, most))

    def hit_a_process(self):
        rows = self._cluster.processes()
        roles = sorted(_ROLES.keys() & {row["role"] for row in rows})
        [role] = self._random.choices(roles, [_ROLES[role] for role in roles])
        name = self._random.choice([row["name"] for row in rows if row["role"] == role])
        kind, began = "pause" if role in self._spared else self._random.choice(["kill", "pause"]), time.time()
        # The other thread may have held the same one, and let it go first.
        with suppress(FileNotFoundError), (self._cluster.held if kind == "kill" else self._cluster.paused)(name):
            self._wait(0, self._random.choice([2, 2, 10]))
        self._record.add("fault", began, kind=kind, role=role, name=name)
        self._wait(1, 4)

    def hit_a_store(self):
        self._wait(5, 15)
        store, began = self._random.choice(self._cluster.stores), time.time()
        with self._cluster.faulty(store, kind := self._random.choice(["down", "hang", "busy", "unmounted"])):
            self._wait(1, 4)
        self._record.add("fault", began, kind=kind, role="store", name=store)

    def silence_a_primary(self):
        """While its standbys are behind with their replay, so that an answer which did not wait for that is stale.

        It is killed and paused in turn. Only once it is dead may a standby answer.
        """
        self._wait(5, 12)
        nodes = self._cluster.processes("catalogue")
        if not (primaries := [row for row in nodes if row["primary"]]):
            return
        primary, began = self._random.choice(primaries), time.time()
        replaying = [child for row in nodes if row["cell"] == primary["cell"] for child in _replaying(row["pid"])]
        _tell(replaying, psutil.Process.suspend)
        self._wait(1, 3)
        kind, silenced = next(self._silences)
        # Another thread may have held the same one, and let it go first.
        with suppress(FileNotFoundError), silenced(primary["name"]):
            self._wait(0.5, 1)
            _tell(replaying, psutil.Process.resume)
            self._wait(1, 3)
        self._record.add("fault", began, kind=kind, role="primary", name=primary["name"])

    def cut_the_power(self):
        """At the one stand-in that settles."""
        self._wait(8, 20)
        self._cut_at_a(began := time.time())
        self._record.add("fault", began, kind="power cut", role="store", name="A")

    def cut_the_power_at_both(self, stores):
        """And at XRootD, whose disk keeps what is older than its settling time, as Kestrel assumes."""
        self._wait(3, 10)
        flushing = time.time()
        stores.flush_xrootd()
        flushed = time.time()
        self._wait(SETTLING * 0.3, SETTLING * 0.7)
        if (began := time.time()) < flushing + SETTLING * 0.8:
            with stores.xrootd_without_power():
                self._cut_at_a(began)
                self._record.add("fault", began, kind="power cut", role="store", name="A and B", flushed=flushed)

    def _cut_at_a(self, began):
        directory = self._cluster.directory
        with self._cluster.held("A"):
            for path in cut_power(directory.store_root("A"), directory.store_state("A"), within=SETTLING):
                self._record.add("damaged", began, store="A", path=path)


def _replaying(server):
    with suppress(psutil.Error):
        return [child for child in psutil.Process(server).children() if "startup" in " ".join(child.cmdline())]
    return []


def _tell(processes, how):
    for process in processes:
        with suppress(psutil.Error):
            how(process)
