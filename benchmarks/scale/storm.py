"""A storm of rules: one account asks for a small dataset at every store at once."""

import secrets
import time

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.mix.ledger import CLOCKS
from benchmarks.mix.records import name_in
from benchmarks.mix.report import Condition
from benchmarks.mix.scenario import SCOPE
from kestrel.client import Client
from kestrel.model.errors import KestrelError

FILES = 100
ACCOUNT = "storm"


class Storm:
    def __init__(self, cluster, scenario):
        self._profile, self._scenario = cluster.profile, scenario
        stores, run = [store for store in scenario.stores if store != scenario.hung], secrets.token_hex(4)
        sources = stores[len(stores) // 2 :] + stores[: len(stores) // 2]
        self._datasets = {
            store: Dataset(f"storm.{run}.{store}", FILES, (source,), ACCOUNT)
            for store, source in zip(stores, sources, strict=True)
        }
        self._ok_at, self._began = {}, None
        cluster.client.call("POST", "/v1/apply", {"grid": f'[accounts.{ACCOUNT}]\nquotas = {{ "*" = "1TB" }}'})
        background.load(cluster.database_url, SCOPE, self._datasets.values())

    def rage(self, start, second):
        """States the rules at that second of the run, and follows them until the run's end."""
        time.sleep(max(0, start + second - time.time()))
        client, self._began = Client(self._profile), second
        rules = [
            {"did": f"{SCOPE}:{each.name}", "where": store, "account": ACCOUNT}
            for store, each in self._datasets.items()
        ]
        answers = client.post("/v1/rules", {"rules": rules})
        waiting = {answer["id"]: store for store, answer in zip(self._datasets, answers, strict=True)}
        while waiting and time.time() < start + self._scenario.shape.end:
            time.sleep(1)
            try:
                progress = client.post("/v1/rules/progress", {"ids": list(waiting)})
            except KestrelError:  # As during a failover.
                continue
            for id_ in [id_ for id_, each in progress.items() if each["state"] == "OK"]:
                self._ok_at[waiting.pop(id_)] = time.time() - start

    def verdict(self, machines):
        """A rule that was called OK must by then have had each file in its store's log."""
        evidence = {store: each for machine in machines for store, each in machine.stores.items()}
        false = 0
        for store, ok_at in self._ok_at.items():
            changes, dataset = evidence[store].changes, self._datasets[store]
            gone = {change.path for change in changes if change.op == "delete"}
            there = {name_in(c.path) for c in changes if c.path not in gone and c.time <= ok_at + CLOCKS}
            false += not there.issuperset(map(dataset.file, range(FILES)))
        took = sorted(at - self._began for at in self._ok_at.values()) or [0]
        figure = (
            f"{len(self._ok_at):,} of {len(self._datasets):,} rules, half within {took[len(took) // 2]:.0f} s and the "
            f"last after {took[-1]:.0f} s; {false} without their files"
        )
        return Condition("the storm's rules are OK", len(self._ok_at) == len(self._datasets) and not false, figure)
