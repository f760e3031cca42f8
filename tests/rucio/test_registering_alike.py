"""Every way of registering a file leaves it in the same state, whoever has the right and wherever it was."""

import secrets
from itertools import product
from urllib.parse import quote
from uuid import uuid4

import pytest

from tests.support.api import Http

CLUSTER = {
    "grid": """
    [stores.A]
    attributes = { ANY = "true" }
    [stores.SHUT]
    [accounts.root]
    scopes = ["vo"]
    [accounts.owner]
    scopes = ["demo"]
    quotas = { "*" = "1GB" }
    [accounts.prod]
    scopes = ["prod"]
    quotas = { "*" = "1GB" }
    """
}
SUMS = {"bytes": 1, "adler32": "00620062"}


@pytest.fixture(scope="module")
def root(cluster):
    root = Http(cluster.url, cluster.ca_file, cluster.client.token())
    for account in "owner", "prod":
        root.ok("PUT", "/v1/grants", {"scope": "demo", "account": account, "store": "A", "under": ["vo"]})
    return root


class Lying:
    """A file at its plain path, and a dataset of the account's."""

    def __init__(self, cluster, root, account, store="A"):
        self.http, self.store, tag = root.acting_as(account), store, secrets.token_hex(6)
        self.name = f"/vo/demo/{tag}/file"
        self.file = {"scope": "demo", "name": self.name, **SUMS}
        self.dataset = {"scope": "prod" if account == "prod" else "demo", "name": tag}
        self.pfn = cluster.client.store(store)["url"] + self.name[1:]
        self.path = f"demo/{quote(self.name, safe='')}"
        (path := cluster.store_root(store) / self.name[1:]).parent.mkdir(parents=True)
        path.write_bytes(b"a")
        self.http.ok("POST", "/dids", [self.dataset | {"type": "DATASET"}])

    def add(self, **more):
        self.http.ok("POST", "/replicas", {"rse": self.store, "files": [self.file | more]})

    def attach(self, **more):
        attachment = self.dataset | {"rse": self.store, "dids": [self.file | more]}
        self.http.ok("POST", "/dids/attachments", {"attachments": [attachment], "ignore_duplicate": True})

    def make(self, **more):
        new = {"type": "DATASET", "name": secrets.token_hex(6), "rse": self.store, "dids": [self.file | more]}
        self.http.ok("POST", "/dids", [self.dataset | new])

    def meta(self):
        return self.http.ok("GET", f"/dids/{self.path}/meta", params={"plugin": "ALL"})

    def erase(self):
        self.http.ok("POST", f"/v1/erasures/{self.path}")

    def is_being_erased(self):
        return bool(self.http.ok("GET", "/v1/erasures", params={"did": f"demo:{self.name}"}))


@pytest.mark.parametrize("account", ["owner", "prod"])
def test_each_way_gives_the_keys_and_the_guid_and_calls_off_an_erasure(cluster, root, account):
    files = []
    for way, with_pfn, before in product((Lying.add, Lying.attach, Lying.make), (False, True), (None, "add", "attach")):
        one = Lying(cluster, root, account)
        if before:
            getattr(one, before)()
            one.erase()
            assert one.is_being_erased()
        way(one, meta={"events": 5, "guid": (guid := uuid4().hex)}, **({"pfn": one.pfn} if with_pfn else {}))
        case, meta = (way.__name__, with_pfn, before), one.meta()
        assert (meta["events"], meta["guid"]) == (5, guid), case
        files.append((case, one))
    cluster.wait_until(lambda: not [case for case, one in files if one.is_being_erased()])


def test_a_registration_brings_back_no_key_that_was_removed(cluster, root):
    (one := Lying(cluster, root, "owner")).add(meta={"quality": "good"})
    one.http.ok("DELETE", f"/dids/{one.path}/meta", params={"key": "quality"})
    for way in one.add, one.attach, one.attach:
        way(meta={"quality": "good", "run": 7})
        assert (one.meta().get("quality"), one.meta()["run"]) == (None, 7)


def test_a_refused_file_leaves_the_others_their_keys_and_one_named_twice_gets_both(cluster, root):
    one = Lying(cluster, root, "owner")
    files = [one.file | {"meta": {"run": 7}}, one.file | {"meta": {"fill": 8}}, one.file | {"name": "/vo/missing"}]
    assert "ReplicaNotFound" in one.http("POST", "/replicas", {"rse": "A", "files": files}).text
    assert (one.meta()["run"], one.meta()["fill"]) == (7, 8)


def test_anothers_file_can_be_attached_with_its_sums_and_is_not_changed_by_that(cluster, root):
    (one := Lying(cluster, root, "owner")).add()
    (other := Lying(cluster, root, "prod")).file = one.file
    for untrue in {"meta": {"run": 7}}, {"meta": {"guid": uuid4().hex}}, {"bytes": 2}:
        with pytest.raises(AssertionError, match=r"AccessDenied|FileConsistencyMismatch"):
            other.attach(**untrue)
    with pytest.raises(AssertionError, match="AccessDenied"):
        other.add()
    other.attach()
    assert not one.meta().get("run") and not one.meta()["guid"]


def test_a_closed_store_takes_a_file_only_if_its_availability_is_ignored(cluster, root):
    root.ok("PUT", "/rses/SHUT", {"availability_write": False})
    one = Lying(cluster, root, "root", "SHUT")
    calls = {
        "/replicas": {"rse": "SHUT", "files": [one.file], "ignore_availability": False},
        "/dirac/addfiles": {"lfns": [{"lfn": one.name, "rse": "SHUT", **SUMS}]},
    }
    for path, body in calls.items():
        assert "not open for writing" in root("POST", path, body).text
    assert root("GET", f"/dids/{one.path}/meta").status_code == 404
    one.add()
