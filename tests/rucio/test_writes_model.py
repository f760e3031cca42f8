"""Random writes, registrations, outages and kills at two stores. No write is lost, and the right figures succeed."""

import hashlib
import random
from contextlib import nullcontext
from datetime import timedelta

import pytest
import requests

from tests.support.api import Http
from tests.support.early_writes import figures, lying_in

CLUSTER = {
    "grid": """
        stores.MOVES.settling = "0s"
        stores.COPIES = { settling = "0s", seal = "copy" }
        accounts.ann = { scopes = ["ann"], quotas = { "*" = "1GB" }, password = "a long password" }
    """,
    "settings": {"verify.read_directly": "100B"},
}
STORES, NAMES, STEPS = ["MOVES", "COPIES"], 5, 60
WRONG = [{"bytes": 999}, {"adler32": "00000002"}, {"md5": "0" * 32}]


class Writer:
    """The calls of `rucio upload` and `add_replicas`, each tried once."""

    def __init__(self, cluster):
        login = {"username": "ann", "password": "a long password"}
        anyone = Http(cluster.url, cluster.ca_file)
        self.cluster, self.http = cluster, anyone.with_token(anyone.ok("POST", "/v1/login", login)["token"])

    def write(self, store, name, data):
        """Whether it has written. The client skips a file that it finds at its URL."""
        paths = self.http("GET", f"/rses/{store}/lfns2pfns", params={"lfn": f"ann:{name}", "operation": "write"})
        if not paths.ok:
            return False
        signing = {"rse": store, "url": paths.json()[f"ann:{name}"], "op": "write"}
        signed = self.http("GET", "/credentials/signurl", params=signing)
        return signed.ok and requests.put(signed.text, data, verify=self.http.ca_file, timeout=60).ok

    def register(self, store, name, data, **otherwise):
        file = {"scope": "ann", "name": name} | figures(data) | otherwise
        return self.http("POST", "/replicas", {"rse": store, "files": [file]}).ok

    def lying(self, store, name):
        return lying_in([self.cluster.store_root(store)], "ann", name)

    def listed_md5(self, name):
        rows = self.cluster.sql("SELECT md5 FROM dids WHERE name = %s AND state = 'registered'", [name])
        return bytes(rows[0]["md5"]) if rows else None


def contents(chance):
    """Two share a size, and two their adler32 too."""
    data = chance.randbytes(200)
    return [b"\1\3\1" + data, b"\2\1\2" + data, b"\0\0\0" + data, data[:50]]


def until_quiet(cluster):
    """Open uploads run out of time, and whatever is to be deleted goes."""
    cluster.sql("UPDATE early_paths SET expires_at = catalogue_now()")  # As after their first day.
    cluster.advance(timedelta(hours=3))
    busy = "SELECT FROM replicas WHERE state IN ('uploading', 'leftover', 'deleting')"
    due = "SELECT FROM loose_paths WHERE due < catalogue_now() UNION ALL SELECT FROM early_paths WHERE equal"
    cluster.wait_until(lambda: not cluster.sql(busy) and not cluster.sql(due), 120)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_every_write_stays_or_has_a_verified_equal_and_its_figures_can_be_registered(cluster, seed):
    chance, ann = random.Random(seed), Writer(cluster)
    versions = {f"f{seed}-{number}": contents(chance) for number in range(NAMES)}
    written = []
    for step in range(STEPS):
        name, store, roll = chance.choice(list(versions)), chance.choice(STORES), chance.random()
        data, wrong, outage = chance.choice(versions[name]), chance.choice(WRONG), chance.random() < 0.1
        if step % 20 == 10:
            cluster.kill(chance.choice(["verifier", "reaper"]))
        if roll < 0.5:
            written += [(store, name, data)] * ann.write(store, name, data)
        elif roll < 0.6:
            ann.register(store, name, data, state="C")  # A plain upload that dies.
        else:
            with cluster.faulty(store, "down") if outage else nullcontext():
                if roll < 0.9:
                    assert not ann.register(store, name, data, **wrong)
                else:
                    ann.register(store, name, data)
        cluster.wait_until(lambda: not cluster.sql("SELECT FROM stores WHERE sick_writing_since IS NOT NULL"))

    def require_all():
        for store, name, data in written:
            cluster.wait_until(lambda: data in ann.lying(store, name), 5, what=f"{name} at {store}")  # noqa: B023

    assert len(written) > NAMES
    until_quiet(cluster)
    require_all()
    for store, name, data in chance.sample(written, len(written)):
        is_free = ann.listed_md5(name) in (None, hashlib.md5(data).digest())
        assert ann.register(store, name, data) == is_free
    until_quiet(cluster)
    require_all()
    cluster.check()
