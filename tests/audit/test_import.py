"""`kestrel import rucio`, against the recorded answers of Rucio 41.5.1.

To run it against a live Rucio, and record afresh, set KESTREL_TEST_RUCIO to the rucio.cfg of its account root. That
Rucio must be a throwaway one with no data: its stores are removed.
"""

import hashlib
import json
import os
import threading
import zlib
from http.server import ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from kestrel.client.importing.source import Rucio
from kestrel.model.errors import KestrelError
from tests.support.small_rucio import RECORDING, Replying

CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[stores.T]\ntype = "tape"'}
LIVE = os.environ.get("KESTREL_TEST_RUCIO")
OWN_PORT = 65_001  # Stands for the mock's own port, the only place to which the store that it adds may point.
BUT_DATA = "tier=2\\type=DATADISK"
FILES = {"f0": "AB", "f1": "AB", "f2": "AB", "loose": "T", "absent": "A"}


def rucio_path(name):
    digest = hashlib.md5(f"user.mei:{name}".encode()).hexdigest()
    return f"user/mei/{digest[:2]}/{digest[2:4]}/{name}"


def named(*names):
    return [{"scope": "user.mei", "name": name} for name in names]


def fill_rucio(cluster):
    from rucio.client import Client

    os.environ["RUCIO_CONFIG"] = LIVE
    root = Client()
    for source, distances in root.export_data()["distances"].items():
        for destination in distances:
            root.delete_distance(source, destination)
    for one in list(root.list_identities("root")):
        if one["type"] != "USERPASS":
            root.del_identity("root", one["identity"], one["type"])
    for rse in list(root.list_rses()):
        root.delete_local_account_limit("root", rse["rse"])
        root.delete_rse(rse["rse"])
    ports = {store["name"]: urlsplit(store["url"]).port for store in cluster.client.get("/v1/stores")}
    domains = {"wan": dict.fromkeys(("read", "write", "delete", "third_party_copy_read", "third_party_copy_write"), 1)}
    for name, port in (ports | {"NEW": OWN_PORT}).items():
        root.add_rse(name, rse_type="TAPE" if name == "T" else "DISK")
        address = {"scheme": "davs", "hostname": "127.0.0.1", "port": port, "prefix": "/data/"}
        root.add_protocol(name, address | {"impl": "rucio.rse.protocols.webdav.Default", "domains": domains})
        root.add_rse_attribute(name, "tier", "2" if name in ("A", "B", "NEW") else "1")
    root.add_rse_attribute("A", "s3_secret_key", "not for users")
    root.add_rse_attribute("A", "type", "DATADISK")
    root.add_rse_attribute("B", "type", "SCRATCHDISK")
    reading = {"wan": {"read": 2, "write": None, "delete": None}}
    address = {"scheme": "root", "hostname": "127.0.0.1", "port": 1094, "prefix": "//data/", "domains": reading}
    root.add_protocol("A", address | {"impl": "rucio.rse.protocols.xrootd.Default"})
    root.add_protocol(
        "A",
        address
        | {
            "impl": "rucio.rse.protocols.gfal.Default",
            "scheme": "srm",
            "port": 8443,
            "extended_attributes": {"web_service_path": "/srm?SFN=", "space_token": "x"},
        },
    )
    root.update_rse("B", {"city": "Lyon"})
    root.add_qos_policy("B", "FAST")
    root.set_rse_limits("B", "MaxSpaceAvailable", 10**12)
    root.set_rse_limits("B", "MinFreeSpace", 10**6)
    root.add_distance("A", "B", {"distance": 1})
    root.update_rse("NEW", {"availability_write": False})
    for account in ("mei", "left"):
        root.add_account(account, "USER", f"{account}@example.org")
    root.add_scope("mei", "user.mei")
    root.add_scope("left", "user.left")
    root.set_global_account_limit("mei", "tier=2", 10**9)
    for store, size in {"A": 10**6, "B": -1, "T": 10**6}.items():
        root.set_local_account_limit("mei", store, size)
    root.add_identity("mei", "SUB=mei, ISS=https://iam.example.org/", "OIDC", "mei@example.org")
    root.add_identity("mei", "/CN=Mei", "X509", "mei@example.org")
    root.set_global_account_limit("mei", "type=SCRATCHDISK", 10**8)
    root.update_account("left", "status", "SUSPENDED")
    for name, stores in FILES.items():
        for store in stores:
            root.add_replica(store, "user.mei", name, len(name), f"{zlib.adler32(name.encode()):08x}")
    for name in ("f0", "f1"):
        root.set_metadata("user.mei", name, "events", 10)
    collections = {"run": ("f0", "f1", "f2"), "gappy": ("f0", "absent"), "all": ("run",)}
    for name, members in collections.items():
        kind = "CONTAINER" if name == "all" else "DATASET"
        root.add_dids([named(name)[0] | {"type": kind, "account": "mei", "dids": named(*members)}])
        root.attach_dids_to_dids([named(name)[0] | {"dids": named(*members)}], ignore_duplicate=True)
        root.close("user.mei", name)
    root.add_replication_rule(named("all"), 2, "tier=2", account="mei", lifetime=10**9, comment="for the paper")
    root.add_replication_rule(named("loose"), 1, "T", account="mei", locked=True)
    root.add_replication_rule(named("run"), 1, BUT_DATA, account="mei", notify="C", meta="task 7")
    root.set_metadata_bulk("user.mei", "run", {"datatype": "AOD", "run_number": 7})
    root.set_metadata("user.mei", "run", "beam", {"energy": 6.8})
    root.set_metadata("user.mei", "gappy", "lifetime", 10**9)
    rule = {"copies": 1, "rse_expression": "type=DATADISK", "activity": "User Subscriptions"}
    root.add_subscription("aod", "mei", {"datatype": ["AOD"]}, [rule], "To the disks", 10_000, False, False)


class MockRucio(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Answering)
        self.answers = {} if LIVE else json.loads(RECORDING.read_text())
        self.live = Rucio(Path(LIVE)) if LIVE else None
        self.asked, self.failing = [], None


class Answering(Replying):
    """An answer is a list of lines, or a refusal."""

    def do_GET(self):
        rucio, body = self.server, self.body()
        asked = body or {"dids": []}
        options = [str(asked[key]) for key in ("plugin", "schemes") if key in asked]
        key = " ".join([self.path, *options, *sorted(one["name"] for one in asked["dids"])])
        rucio.asked.append(key)
        if self.path == "/auth/userpass":
            return self.reply(200, "") if self.headers["X-Rucio-Password"] == "secret" else self.reply(401, "")
        if self.path == rucio.failing:
            return self.reply(500, "")
        if rucio.live:
            try:
                rucio.answers[key] = [json.dumps(value) for value in rucio.live.values(self.path, body)]
            except KestrelError as refusal:
                rucio.answers[key] = {"status": int(refusal.message.split()[2]), "kind": type(refusal).__name__}
        if isinstance(answer := rucio.answers[key], dict):
            return self.reply(answer["status"], "", answer["kind"])
        return self.reply(200, "\n".join(answer).replace(f'"port": {OWN_PORT}', f'"port": {rucio.server_port}'))

    do_POST = do_GET


@pytest.fixture
def rucio(cluster):
    if LIVE:
        fill_rucio(cluster)
    with MockRucio() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()
    if LIVE:
        RECORDING.write_text(json.dumps(server.answers, indent=1, sort_keys=True) + "\n")


def everything_in(cluster):
    tables = ("stores", "accounts", "limits", "scopes", "dids", "rules", "subscriptions", "settings", "imported_values")
    counts = [cluster.sql(f"SELECT count(*) FROM {table}") for table in tables]
    return counts, [(one["attributes"], one["read_urls"], one["capacity"]) for one in cluster.client.get("/v1/stores")]


def check_what_describes_the_data(cluster, rucio):
    client = cluster.client
    assert client.get("/dids/user.mei/run/meta", plugin="JSON") == {
        "datatype": "AOD",
        "run_number": 7,
        "beam": {"energy": 6.8},
    }
    assert client.get("/dids/user.mei/dids/search", type="dataset", filters="[{'datatype': 'AOD'}]") == ["run"]
    described = (line for key, lines in rucio.answers.items() if key.startswith("/dids/bulkmeta ALL") for line in lines)
    for theirs in map(json.loads, described):
        ours = client.get(f"/dids/user.mei/{theirs['name']}/meta")
        assert (ours["created_at"], (ours["expired_at"] or "")[:16]) == (
            theirs["created_at"],
            (theirs["expired_at"] or "")[:16],
        )
        assert ours["events"] == theirs["events"]
    assert client.get("/dids/user.mei/gappy")["expired_at"]
    [url] = client.post("/replicas/list", {"dids": named("f0"), "schemes": ["root"]})[0]["rses"]["A"]
    assert url.startswith(f"root://127.0.0.1:1094//data/{rucio_path('f0')}")


def check_the_report(result):
    assert result["renamed"] == {"type": "space"} and result["not_exclusive"] == ["NEW"]
    assert {one["in_kestrel"]: one["both"] for one in result["expressions"]} == {
        "tier=2": ["A", "B", "NEW"],
        "tier=2\\space=DATADISK": ["B", "NEW"],
        "space=DATADISK": ["A"],
        "space=SCRATCHDISK": ["B"],
        "T": ["T"],
    }
    assert not any(one["only_rucio"] or one["only_kestrel"] for one in result["expressions"])
    counts = {what: one["count"] for what, one in result["not_imported"].items()}
    assert counts == {
        "store: attribute that looks like a secret": 1,
        "store: limit MinFreeSpace": 1,
        "store: protocol srm": 1,
        "store: created_at": 4,
        "account: created_at": 3,
        "account: suspended_at": 1,
        "account: what Rucio does not tell of one that is not active": 1,
        "identity of type USERPASS": 1,
        "identity: email": 2,
        "DID: closed_at": 3,
        "rule: created_at": 3,
        "subscription: created_at": 1,
        "distances": 1,
    }


def test_an_interrupted_import_resumes_and_moves_no_byte(cluster, rucio, tmp_path):
    def plant(name, store):
        (file := cluster.store_root(store) / rucio_path(name)).parent.mkdir(parents=True)
        file.write_text(name)

    def run(*options, password="secret"):
        config = f"[client]\nrucio_host = http://127.0.0.1:{rucio.server_port}\nusername = u\npassword = {password}\n"
        (tmp_path / "rucio.cfg").write_text(config)
        rucio.asked.clear()
        done = cluster.cli("import", "rucio", "--config", "rucio.cfg", "--json", *options, check=False, cwd=tmp_path)
        return done.returncode, json.loads(done.stdout)

    def paused():
        return cluster.client.get("/v1/status")["deletion_paused"]

    assert run(password="wrong")[1]["error"] == "CannotAuthenticate" and not paused()
    for name, stores in FILES.items():
        for store in stores if name != "absent" else ():
            plant(name, store)
    cluster.cli("settings", "set", "deletion.token_life=1s")

    assert "that name is taken" in run("--rename", "type=tier")[1]["message"] and not paused()
    before = everything_in(cluster)
    status, foreseen = run("--dry-run", "--rename", "type=space")
    assert (status, foreseen["problems"], everything_in(cluster)) == (0, {}, before)

    status, result = run("--rename", "type=space")
    assert status == 1 and paused(), result
    assert set(result["problems"]) == {
        "replica of user.mei:absent at A",
        "file user.mei:absent",
        "members of user.mei:gappy",
    }
    assert cluster.client.get("/dids/user.mei/gappy")["open"]

    plant("absent", "A")
    rucio.failing = "/rules/"
    assert "Rucio answered 500" in run()[1]["message"]
    rucio.failing = None
    status, result = run()
    assert (status, result["problems"], result["imported"]["files"]) == (0, {}, len(FILES))
    assert foreseen | {"dry_run": False} == result
    check_the_report(result)
    check_what_describes_the_data(cluster, rucio)
    [subscription] = cluster.client.get("/subscriptions")
    [theirs] = map(json.loads, rucio.answers["/subscriptions/"])
    assert all(subscription[key] == theirs[key] for key in ("account", "name", "state", "comments", "policyid"))
    assert subscription["lifetime"][:16] == theirs["lifetime"][:16]
    # This Rucio has no daemons, so its subscription had not looked at the dataset.
    cluster.wait_until(lambda: "space=DATADISK" in [rule.where for rule in cluster.client.rules("user.mei:run")])

    for name, stores in FILES.items():
        assert next(cluster.client.replicas(f"user.mei:{name}")).states == dict.fromkeys(stores, "AVAILABLE")
    for name, length in {"run": 3, "gappy": 2, "all": 3}.items():
        shown = cluster.client.get(f"/dids/user.mei/{name}")
        assert (shown["account"], shown["open"], shown["length"]) == ("mei", False, length)
    for rule in map(json.loads, rucio.answers["/rules/"]):
        cluster.cli("rule", "wait", rule["id"])
        ours = cluster.client.get(f"/rules/{rule['id']}")
        assert all(ours[key] == rule[key] for key in ("account", "name", "copies", "locked", "comments"))
        assert ours["rse_expression"] == rule["rse_expression"].replace("type=", "space=")
        assert (ours["expires_at"] or "")[:16] == (rule["expires_at"] or "")[:16]
    limits = {quota["expression"]: quota["limit"] for quota in cluster.client.get("/v1/quotas", account="mei")}
    assert limits == {"A": 10**6, "B": None, "T": 10**6, "tier=2": 10**9, "space=SCRATCHDISK": 10**8}
    stores = {store["name"]: store for store in cluster.client.get("/v1/stores")}
    assert stores["NEW"]["url"] == f"https://127.0.0.1:{rucio.server_port}/data/"
    assert stores["A"]["attributes"] == {"tier": "2", "space": "DATADISK"}
    assert stores["B"]["attributes"] == {"tier": "2", "space": "SCRATCHDISK", "city": "Lyon", "qos.FAST": "true"}
    assert stores["B"]["capacity"] == 10**12
    assert cluster.client.get("/accounts/left")["status"] == "SUSPENDED"
    assert [one["type"] for one in cluster.client.get("/accounts/mei/identities")] == ["X509", "OIDC"]
    assert [event for store in cluster.stores for event in cluster.store_log(store)] == []
    cluster.check()

    with cluster.faulty("A", "unmounted"):  # What is listed already is not checked again, so A's word does not matter.
        status, result = run()
    assert (status, result["problems"], result["imported"]["files"]) == (0, {}, len(FILES))

    if LIVE:
        return
    [ending] = [rule for rule in map(json.loads, rucio.answers["/rules/"]) if rule["expires_at"]]
    for change in ({"expires_at": "Fri, 01 Jan 2100 12:00:00 UTC"}, {"locked": True}):
        rucio.answers["/rules/"] = [json.dumps(ending := ending | change)]
        assert run()[0] == 0
        ours = cluster.client.get(f"/rules/{ending['id']}")
        assert (ours["expires_at"][:16], ours["locked"]) == (ending["expires_at"][:16], ending["locked"])
