"""A try that its client gave up on arrives after the try that replaced it, and after the client's next call."""

import http.client
import json
import secrets
import ssl
import time
from urllib.parse import urlsplit

import pytest
import urllib3

from kestrel.runner.presence import LONGEST_ABSENCE

CLUSTER = {"settings": {"upload.keep": "0s"}}


def send(cluster, method, path, body, call, number):
    headers = {"X-Rucio-Auth-Token": cluster.client.token(), "X-Kestrel-Try": f"{call}/{number}"}
    return urllib3.PoolManager(ca_certs=cluster.ca_file).request(method, cluster.url + path, json=body, headers=headers)


def test_a_late_try_does_not_undo_later_calls(cluster, tmp_path):
    (tmp_path / "f").write_bytes(b"physics")
    cluster.cli("upload", tmp_path / "f", "--to", "GENEVA_DISK", "--dataset", "demo:source")
    cluster.client.create_dataset("demo:set")
    [rule] = cluster.client.rules("demo:source")

    def status(*request):
        return send(cluster, *request).status

    attach = "POST", "/dids/demo/set/dids", {"dids": [{"scope": "demo", "name": "f"}]}, secrets.token_hex(16)
    shorten = "PUT", f"/rules/{rule.id}", {"options": {"lifetime": 3600}}, secrets.token_hex(16)
    assert [status(*attach, 1), status(*shorten, 1)] == [201, 200]
    cluster.client.detach("demo:set", ["demo:f"])
    cluster.client.put(f"/rules/{rule.id}", {"options": {"lifetime": None}})

    assert [status(*attach, 0), status(*shorten, 0)] == [409, 409]
    assert list(cluster.client.files("demo:set")) == []
    assert cluster.client.get(f"/rules/{rule.id}")["expires_at"] is None


def test_a_late_start_of_an_upload_does_not_undo_a_detachment(cluster, tmp_path):
    (tmp_path / "g").write_bytes(b"a")
    cluster.cli("upload", tmp_path / "g", "--to", "GENEVA_DISK", "--dataset", "demo:first")
    cluster.client.create_dataset("demo:second")
    file = {"did": "demo:g", "bytes": 1, "adler32": "00620062"}
    body, call = {"store": "GENEVA_DISK", "dataset": "demo:second", "files": [file]}, secrets.token_hex(16)

    def error(number):
        return send(cluster, "POST", "/v1/uploads", body, call, number).json()[0]["error"]

    assert error(2) is None
    cluster.client.detach("demo:second", ["demo:g"])
    late = [error(0), error(1)]
    assert list(cluster.client.files("demo:second")) == []
    assert all("A later try" in str(each) for each in late)


def test_a_late_registration_does_not_undo_a_detachment(cluster):
    (cluster.store_root("LYON_DISK") / "adopted").write_bytes(b"a")
    cluster.client.create_dataset("demo:third")
    file = {"did": "demo:adopted", "path": "adopted", "bytes": 1, "adler32": "00620062", "dataset": "demo:third"}
    registering = "POST", "/v1/registrations", {"store": "LYON_DISK", "files": [file]}, secrets.token_hex(16)
    assert send(cluster, *registering, 1).json()[0]["error"] is None
    cluster.client.detach("demo:third", ["demo:adopted"])
    assert send(cluster, *registering, 0).status == 409
    assert list(cluster.client.files("demo:third")) == []


@pytest.mark.parametrize("route", ["/v1/uploads", "/v1/registrations", "/replicas"])
def test_a_repeat_undoes_neither_a_detachment_nor_an_erasure_and_a_new_call_does(cluster, route):
    name = route.rpartition("/")[2]
    (cluster.store_root("LYON_DISK") / name).write_bytes(b"a")
    cluster.client.create_dataset(dataset := f"demo:{name}.set")
    file = {"did": f"demo:{name}", **(sums := {"bytes": 1, "adler32": "00620062"})}
    lying = {"store": "LYON_DISK", "files": [file | {"path": name, "dataset": dataset}]}
    body = {
        "/v1/uploads": {"store": "LYON_DISK", "dataset": dataset, "files": [file]},
        "/v1/registrations": lying,
        "/replicas": {"rse": "LYON_DISK", "files": [{"scope": "demo", "name": name, "state": "C", **sums}]},
    }[route]

    def is_being_erased():
        return any(one["did"] == file["did"] for one in cluster.client.get("/v1/erasures"))

    assert cluster.client.post("/v1/registrations", lying)[0]["new"]
    call = secrets.token_hex(16)
    assert send(cluster, "POST", route, body, call, 0).status < 300
    cluster.client.detach(dataset, [file["did"]])
    cluster.client.post(f"/v1/erasures/demo/{name}")
    repeat = send(cluster, "POST", route, body, call, 1)
    assert repeat.status < 300 and b"Exception" not in repeat.data
    assert not cluster.sql("SELECT FROM withdrawn_orders JOIN dids ON id = did WHERE name = %s", [name])
    assert not list(cluster.client.files(dataset)) and is_being_erased()
    assert send(cluster, "POST", route, body, secrets.token_hex(16), 1).status < 300  # Its first try never came.
    cluster.wait_until(lambda: not is_being_erased())
    assert len(list(cluster.client.files(dataset))) == (route != "/replicas")


@pytest.mark.parametrize("write", ["attach", "lifetime"])
def test_an_unnumbered_write_is_dropped_once_its_client_has_hung_up(cluster, tmp_path, write):
    """As Rucio's client does when it times out. Whatever it did next, this write would come after."""
    (tmp_path / write).write_bytes(b"physics")
    cluster.cli("upload", tmp_path / write, "--to", "GENEVA_DISK", "--dataset", f"demo:{write}.source")
    cluster.client.create_dataset(f"demo:{write}.set")
    [rule] = cluster.client.rules(f"demo:{write}.source")
    method, path, body = {
        "attach": ("POST", f"/dids/demo/{write}.set/dids", {"dids": [{"scope": "demo", "name": write}]}),
        "lifetime": ("PUT", f"/rules/{rule.id}", {"options": {"lifetime": 3600}}),
    }[write]
    tls, headers = ssl.create_default_context(cafile=cluster.ca_file), {"X-Rucio-Auth-Token": cluster.client.token()}
    connection = http.client.HTTPSConnection(urlsplit(cluster.url).netloc, context=tls)
    connection.request("GET", "/accounts/whoami", headers=headers)
    connection.getresponse().read()
    with cluster.paused("api"):
        connection.request(method, path, json.dumps(body), headers)
        connection.close()
    time.sleep(2)
    assert list(cluster.client.files(f"demo:{write}.set")) == []
    assert cluster.client.get(f"/rules/{rule.id}")["expires_at"] is None


def test_an_unnumbered_write_is_dropped_after_a_long_freeze_although_its_connection_seems_open(cluster):
    """So it seems when the whole machine was frozen, or when a proxy outstays its client."""
    tls, headers = ssl.create_default_context(cafile=cluster.ca_file), {"X-Rucio-Auth-Token": cluster.client.token()}
    connection = http.client.HTTPSConnection(urlsplit(cluster.url).netloc, context=tls)
    connection.connect()

    def ask():
        connection.request("POST", "/dids/demo/frozen", json.dumps({"type": "DATASET"}), headers)

    def status():
        with connection.getresponse() as answer:
            answer.read()
            return answer.status

    with cluster.paused("api"):
        ask()
        time.sleep(LONGEST_ABSENCE.total_seconds() + 1)
    assert status() == 503
    assert cluster.sql("SELECT FROM names WHERE name = 'frozen'") == []
    cluster.wait_until(lambda: ask() or status() == 201)


def held_file(cluster, tmp_path, name):
    (tmp_path / name).write_bytes(b"physics")
    cluster.cli("upload", tmp_path / name, "--to", "GENEVA_DISK", "--dataset", f"demo:{name}.source", "--no-rule")
    cluster.client.create_dataset(f"demo:{name}.set")
    return f"/dids/demo/{name}.set/dids", {"dids": [{"scope": "demo", "name": name}]}


def test_a_late_try_does_nothing_after_the_try_that_replaced_it_was_refused(cluster, tmp_path):
    detach = "DELETE", *held_file(cluster, tmp_path, "refused"), secrets.token_hex(16)
    assert send(cluster, *detach, 1).status == 404
    cluster.client.attach("demo:refused.set", ["demo:refused"])
    assert send(cluster, *detach, 0).status == 409
    assert len(list(cluster.client.files("demo:refused.set"))) == 1


def test_a_repeat_after_a_lost_answer_succeeds_and_undoes_nobodys_work(cluster, tmp_path):
    members = held_file(cluster, tmp_path, "lost")
    attach, detach = ((method, *members, secrets.token_hex(16)) for method in ("POST", "DELETE"))
    assert [send(cluster, *attach, 0).status, send(cluster, *detach, 0).status] == [201, 200]
    assert send(cluster, *attach, 1).status == 201
    assert list(cluster.client.files("demo:lost.set")) == []
    cluster.client.attach("demo:lost.set", ["demo:lost"])
    assert send(cluster, *detach, 1).status == 200
    assert len(list(cluster.client.files("demo:lost.set"))) == 1


def test_a_repeat_of_a_lifetime_does_not_override_its_undo(cluster):
    cluster.client.create_dataset("demo:dated")
    date = "POST", "/dids/demo/dated/meta/lifetime", {"value": 3600}, secrets.token_hex(16)
    assert send(cluster, *date, 0).status == 201
    cluster.cli("erase", "--undo", "demo:dated")
    assert send(cluster, *date, 1).status == 201
    assert list(cluster.client.get("/v1/erasures", did="demo:dated")) == []


def test_a_repeat_of_an_erasure_of_held_files_lists_them_and_does_not_override_an_undo(cluster, tmp_path):
    for name in ("held.a", "held.b"):
        held_file(cluster, tmp_path, name)
    selection = {"account": "root", "pattern": "demo:held.?"}
    cluster.wait_until(lambda: len(cluster.client.get("/v1/held/files", **selection)) == 2)
    erase = "POST", "/v1/held/erase", selection, secrets.token_hex(16)

    def listed(number):
        return [json.loads(line)["did"] for line in send(cluster, *erase, number).data.splitlines()]

    assert listed(0) == ["demo:held.a", "demo:held.b"]
    cluster.cli("erase", "--undo", "demo:held.a")
    assert listed(1) == ["demo:held.a", "demo:held.b"]
    assert list(cluster.client.get("/v1/erasures", did="demo:held.a")) == []


@pytest.mark.parametrize(("query", "body"), [("", {"dry_run": True}), ("?dry_run=false&dry_run=true", None)])
def test_a_dry_run_that_would_be_overlooked_is_refused(cluster, query, body):
    cluster.client.create_dataset(did := f"demo:dry{len(query)}")
    reply = send(cluster, "POST", f"/v1/erasures/{did.replace(':', '/')}{query}", body, secrets.token_hex(16), 0)
    assert reply.status == 400 and b"dry_run" in reply.data
    assert list(cluster.client.get("/v1/erasures", did=did)) == []


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("PUT", "/v1/rules/{}", {"where": "CHICAGO_DISK", "lifetime": "1h"}),
        ("POST", "/rules/{}/move", {"rse_expression": "CHICAGO_DISK"}),
    ],
)
def test_a_repeat_of_a_change_to_a_rule_has_the_first_answer_and_overrides_no_later_one(cluster, method, path, body):
    cluster.client.create_dataset(did := f"demo:changed.{method}")
    rule = cluster.client.add_rule(did, where="GENEVA_DISK").id
    change = method, path.format(rule), body, secrets.token_hex(16)
    first = send(cluster, *change, 0)
    cluster.client.put(f"/v1/rules/{rule}", {"where": "GENEVA_DISK", "lifetime": None})
    repeat = send(cluster, *change, 1)
    assert first.status < 300 and (repeat.status, repeat.data) == (first.status, first.data)
    now = cluster.client.get(f"/rules/{rule}")
    assert (now["rse_expression"], now["expires_at"]) == ("GENEVA_DISK", None)


def test_a_repeat_of_an_undo_says_what_it_restored_and_cancels_no_later_erasure(cluster):
    cluster.client.create_dataset("demo:undone")
    rule = cluster.client.add_rule("demo:undone", where="GENEVA_DISK").id
    undo = "DELETE", "/v1/erasures/demo/undone", None, secrets.token_hex(16)
    answers = []
    for number in (0, 1):
        cluster.cli("erase", "demo:undone", "--yes")
        answers.append(send(cluster, *undo, number).json())
    assert [one["restored_rules"] for one in answers] == [[rule], [rule]]
    assert len(list(cluster.client.get("/v1/erasures", did="demo:undone"))) == 1


def test_a_repeat_of_a_retirement_does_not_shut_out_someone_who_has_been_let_in_again(cluster):
    cluster.client.post("/accounts/back", {"type": "USER"})
    retire = "POST", "/v1/accounts/back/retire", {"heir": "root"}, secrets.token_hex(16)
    assert send(cluster, *retire, 0).status == 200
    cluster.client.put("/accounts/back", {"status": "ACTIVE"})
    assert b"active again" in send(cluster, *retire, 1).data
    assert cluster.client.get("/accounts/back")["status"] == "ACTIVE"
