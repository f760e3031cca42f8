"""`kestrel import rucio`, against the recorded answers of Rucio 41.5.1.

To run it against a live Rucio, and record afresh, set KESTREL_TEST_RUCIO to the rucio.cfg of its account root. That
Rucio must be a throwaway one with no data: its stores are removed.
"""

import hashlib
import json
import os
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from kestrel.client.importing.source import Rucio

CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[stores.T]\ntype = "tape"'}
LIVE = os.environ.get("KESTREL_TEST_RUCIO")
RECORDING = Path(__file__).with_name("rucio_answers.json")
OWN_PORT = 65_001  # Stands for the mock's own port, the only place to which the store that it adds may point.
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
    root.update_rse("NEW", {"availability_write": False})
    for account in ("mei", "left"):
        root.add_account(account, "USER", f"{account}@example.org")
    root.add_scope("mei", "user.mei")
    root.add_scope("left", "user.left")
    root.set_global_account_limit("mei", "tier=2", 10**9)
    for store, size in {"A": 10**6, "B": -1, "T": 10**6}.items():
        root.set_local_account_limit("mei", store, size)
    root.add_identity("mei", "SUB=mei, ISS=https://iam.example.org/", "OIDC", "mei@example.org")
    root.update_account("left", "status", "SUSPENDED")
    for name, stores in FILES.items():
        for store in stores:
            root.add_replica(store, "user.mei", name, len(name), f"{zlib.adler32(name.encode()):08x}")
    collections = {"run": ("f0", "f1", "f2"), "gappy": ("f0", "absent"), "all": ("run",)}
    for name, members in collections.items():
        kind = "CONTAINER" if name == "all" else "DATASET"
        root.add_dids([named(name)[0] | {"type": kind, "account": "mei", "dids": named(*members)}])
        root.attach_dids_to_dids([named(name)[0] | {"dids": named(*members)}], ignore_duplicate=True)
        root.close("user.mei", name)
    root.add_replication_rule(named("all"), 2, "tier=2", account="mei", lifetime=10**9, comment="for the paper")
    root.add_replication_rule(named("loose"), 1, "T", account="mei", locked=True)


class MockRucio(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Answering)
        self.answers = {} if LIVE else json.loads(RECORDING.read_text())
        self.live = Rucio(Path(LIVE)) if LIVE else None
        self.asked, self.failing = [], None


class Answering(BaseHTTPRequestHandler):
    def do_GET(self):
        rucio, body = self.server, json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        key = " ".join([self.path, *sorted(one["name"] for one in (body or {"dids": []})["dids"])])
        rucio.asked.append(key)
        if self.path == "/auth/userpass":
            return self.reply(200, "") if self.headers["X-Rucio-Password"] == "secret" else self.reply(401, "")
        if self.path == rucio.failing:
            return self.reply(500, "")
        if rucio.live:
            rucio.answers[key] = [json.dumps(value) for value in rucio.live.values(self.path, body)]
        self.reply(200, "\n".join(rucio.answers[key]).replace(f'"port": {OWN_PORT}', f'"port": {rucio.server_port}'))

    do_POST = do_GET

    def reply(self, status, text):
        self.send_response(status)
        if status == 200:
            self.send_header("X-Rucio-Auth-Token", "token")
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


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


def test_an_interrupted_import_resumes_and_moves_no_byte(cluster, rucio, tmp_path):
    def plant(name, store):
        (file := cluster.store_root(store) / rucio_path(name)).parent.mkdir(parents=True)
        file.write_text(name)

    def run(password="secret"):
        config = f"[client]\nrucio_host = http://127.0.0.1:{rucio.server_port}\nusername = u\npassword = {password}\n"
        (tmp_path / "rucio.cfg").write_text(config)
        rucio.asked.clear()
        done = cluster.cli("import", "rucio", "--config", "rucio.cfg", "--json", check=False, cwd=tmp_path)
        return done.returncode, json.loads(done.stdout)

    def paused():
        return cluster.client.get("/v1/status")["deletion_paused"]

    assert run("wrong")[1]["error"] == "CannotAuthenticate" and not paused()
    for name, stores in FILES.items():
        for store in stores if name != "absent" else ():
            plant(name, store)
    cluster.cli("settings", "set", "deletion.token_life=1s")

    status, result = run()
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

    for name, stores in FILES.items():
        assert next(cluster.client.replicas(f"user.mei:{name}")).states == dict.fromkeys(stores, "AVAILABLE")
    for name, length in {"run": 3, "gappy": 2, "all": 3}.items():
        shown = cluster.client.get(f"/dids/user.mei/{name}")
        assert (shown["account"], shown["open"], shown["length"]) == ("mei", False, length)
    for rule in map(json.loads, rucio.answers["/rules/"]):
        cluster.cli("rule", "wait", rule["id"])
        ours = cluster.client.get(f"/rules/{rule['id']}")
        assert all(
            ours[key] == rule[key] for key in ("account", "name", "copies", "rse_expression", "locked", "comments")
        )
        assert (ours["expires_at"] or "")[:16] == (rule["expires_at"] or "")[:16]
    limits = {quota["expression"]: quota["limit"] for quota in cluster.client.get("/v1/quotas", account="mei")}
    assert limits == {"A": 10**6, "B": None, "T": 10**6, "tier=2": 10**9}
    stores = {store["name"]: store for store in cluster.client.get("/v1/stores")}
    assert stores["NEW"]["url"] == f"https://127.0.0.1:{rucio.server_port}/data/"
    assert stores["A"]["attributes"] == {"tier": "2"}
    assert cluster.client.get("/accounts/left")["status"] == "SUSPENDED"
    assert cluster.client.get("/accounts/mei/identities")[0]["type"] == "OIDC"
    assert [event for store in cluster.stores for event in cluster.store_log(store)] == []
    cluster.check()

    with cluster.faulty("A", "unmounted"):  # What is listed already is not checked again, so A's word does not matter.
        status, result = run()
    assert (status, result["problems"], result["imported"]["files"]) == (0, {}, len(FILES))

    [ending] = [rule for rule in map(json.loads, rucio.answers["/rules/"]) if rule["expires_at"]]
    for change in ({"expires_at": "Fri, 01 Jan 2100 12:00:00 UTC"}, {"locked": True}):
        rucio.answers["/rules/"] = [json.dumps(ending := ending | change)]
        assert run()[0] == 0
        ours = cluster.client.get(f"/rules/{ending['id']}")
        assert (ours["expires_at"][:16], ours["locked"]) == (ending["expires_at"][:16], ending["locked"])
