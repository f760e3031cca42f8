"""Faults, at the run's own processes and stand-ins."""

import random
import time

from kestrel.standin.power import cut_power

SETTLING = 10  # Seconds, at the store that loses power.
_ROLES = {"api": 3, "registrar": 3, "catalogue": 2, "mover": 2, "evaluator": 2, "steward": 1, "reaper": 1}
_ROLES |= {"verifier": 1, "expirer": 1}


class Faults:
    def __init__(self, cluster, record, stopping, seed, spared=()):
        self._cluster, self._record, self._stopping = cluster, record, stopping
        self._random, self._spared = random.Random(seed), spared

    def _wait(self, least, most):
        self._stopping.wait(self._random.uniform(least, most))

    def hit_a_process(self):
        rows = self._cluster.processes()
        roles = sorted(_ROLES.keys() & {row["role"] for row in rows})
        [role] = self._random.choices(roles, [_ROLES[role] for role in roles])
        name = self._random.choice([row["name"] for row in rows if row["role"] == role])
        kind, began = "pause" if role in self._spared else self._random.choice(["kill", "pause"]), time.time()
        with (self._cluster.held if kind == "kill" else self._cluster.paused)(name):
            self._wait(0, self._random.choice([2, 2, 10]))
        self._record.add("fault", began, kind=kind, role=role, name=name)
        self._wait(1, 4)

    def hit_a_store(self):
        self._wait(5, 15)
        store, began = self._random.choice(self._cluster.stores), time.time()
        with self._cluster.faulty(store, kind := self._random.choice(["down", "hang", "busy", "unmounted"])):
            self._wait(1, 4)
        self._record.add("fault", began, kind=kind, role="store", name=store)

    def cut_the_power(self):
        """At the one store that settles."""
        self._wait(8, 20)
        directory, began = self._cluster.directory, time.time()
        with self._cluster.held("A"):
            for path in cut_power(directory.store_root("A"), directory.store_state("A"), within=SETTLING):
                self._record.add("damaged", began, store="A", path=path)
        self._record.add("fault", began, kind="power cut", role="store", name="A")
