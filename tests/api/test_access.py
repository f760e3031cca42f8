"""Every route in the table is tried with no token, and as a stranger. A new route fails here until it is listed."""

import secrets
from collections import defaultdict
from functools import partial

import pytest
import requests

from kestrel.api.table import Who, all_routes
from tests.api.access_table import HARMLESS, OWNER_CALLS, PUBLIC
from tests.support.api import Http

CLUSTER = {
    "grid": """
    [stores.A]
    attributes = { ANY = "true" }
    [stores.B]
    [accounts.mei]
    password = "mei-secret"
    scopes = ["mei"]
    quotas = { "*" = "1GB" }
    [accounts.raj]
    password = "raj-secret"
    scopes = ["raj"]
    quotas = { "*" = "1GB" }
    """
}


def routes(*who):
    return [f"{route.method} {route.path}" for route in all_routes() if route.who in who]


class World(defaultdict):
    __getattr__ = defaultdict.__getitem__


def send(http, route, world, body=None, query=None):
    method, path = route.split()
    return http(method, path.format_map(world), body, params=query)


def start_upload(mei, name, store, dataset=None):
    file = {"did": f"mei:{name}", "bytes": 1, "adler32": "00620062"}
    (ticket,) = mei.ok("POST", "/v1/uploads", {"store": store, "dataset": dataset, "files": [file]})
    assert requests.put(ticket["url"], b"a", verify=mei.ca_file).ok
    return ticket


def things_of(mei):
    """A dataset with a rule at A, its file with a spare copy at B, and a loose file whose upload is open."""
    name, file, loose, unused = (secrets.token_hex(6) for _ in range(4))
    mei.ok("POST", f"/dids/mei/{name}", {"type": "DATASET", "meta": {"shade": "dark"}})
    (rule,) = mei.ok("POST", "/v1/rules", {"rules": [{"did": f"mei:{name}", "where": "A"}]})
    tickets = [start_upload(mei, file, store, f"mei:{name}") for store in "AB"]
    tickets.append(start_upload(mei, f"/mei/mei/{name}/{file}", "A"))
    mei.ok("POST", "/v1/uploads/finish", {"attempts": [ticket["attempt"] for ticket in tickets]})
    unfinished = start_upload(mei, loose, "A")
    things = {"account": "mei", "scope": "mei", "rse": "A", "key": "colour", "rule_id": rule["id"]}
    (listed,) = mei.ok("POST", "/v1/downloads", {"dids": [f"mei:{file}"], "where": "B"})
    things |= {"name": name, "file": file, "loose": loose, "unused": unused, "url": listed["sources"][0]["url"]}
    return World(None, things, attempt=unfinished["attempt"], open_url=unfinished["url"])


@pytest.fixture(scope="module")
def anyone(cluster):
    return Http(cluster.url, cluster.ca_file)


@pytest.fixture(scope="module")
def stranger(anyone):
    return anyone.log_in("raj", "raj-secret")


def test_every_route_is_accounted_for():
    assert set(routes(Who.PUBLIC)) == PUBLIC
    assert set(routes(Who.OWNER)) == set(OWNER_CALLS)
    assert {route for route in routes(Who.USER) if not route.startswith("GET ")} == set(HARMLESS)


@pytest.mark.parametrize("token", [None, "kestrel_made_up"])
def test_no_other_route_answers_without_a_good_token(anyone, token):
    for route in routes(Who.USER, Who.OWNER, Who.ADMIN):
        assert send(anyone.with_token(token), route, World(lambda: "x")).status_code == 401, route


def test_a_user_is_kept_from_every_administrators_route(stranger):
    for route in routes(Who.ADMIN):
        assert send(stranger, route, World(lambda: "x")).status_code == 403, route


def test_only_an_administrator_changes_stores_accounts_and_quotas():
    for route in routes(Who.USER, Who.OWNER):
        method, path = route.split()
        assert method == "GET" or not path.startswith(("/rses", "/accounts", "/v1/stores", "/v1/accounts")), route


def test_what_works_for_the_owner_is_refused_to_a_stranger(cluster, anyone, stranger):
    for route, make in OWNER_CALLS.items():
        mei = anyone.log_in("mei", "mei-secret")
        world = things_of(mei)
        world.update(cluster=cluster)
        call = make(world)
        arguments = call if isinstance(call, tuple) else (call,)
        assert "AccessDenied" in send(stranger, route, world, *arguments).text, route
        allowed = send(mei, route, world, *arguments)
        assert allowed.ok and "ExceptionClass" not in allowed.text, (route, allowed.text)
    assert cluster.sql("SELECT kind, detail FROM events WHERE actor = 'raj'") == []


def test_a_storage_token_opens_only_its_own_path_and_operation(anyone, stranger):
    world = things_of(anyone.log_in("mei", "mei-secret"))
    (file,) = stranger.ok("POST", "/v1/downloads", {"dids": [f"mei:{world.file}"], "where": "A"})
    read_url = file["sources"][0]["url"]
    session = requests.Session()

    def status(method, url, signature_of):
        url = f"{url.partition('?')[0]}?{signature_of.partition('?')[2]}"
        return session.request(method, url, data=b"b" if method == "PUT" else None, verify=anyone.ca_file).status_code

    assert status("GET", read_url, read_url) == 200
    assert {status(method, read_url, read_url) for method in ("PUT", "DELETE")} == {403}
    assert status("GET", world.open_url, read_url) == status("GET", read_url, world.open_url) == 403
    assert min(status(method, world.open_url, world.open_url) for method in ("PUT", "DELETE")) >= 400
    for op, url in (("delete", read_url), ("write", read_url), ("read", world.open_url)):
        assert stranger("GET", "/credentials/signurl", params={"rse": "A", "op": op, "url": url}).status_code == 403


def test_no_name_leads_out_of_a_stores_root(cluster, anyone):
    mei = anyone.log_in("mei", "mei-secret")
    with cluster.paused("verifier"):  # It would copy them.
        attempts = [start_upload(mei, name, "A")["attempt"] for name in ("/../../../escape", "a/../../escape")]
        written = set(cluster.dir.rglob("*escape*"))
    finish = partial(mei.ok, "POST", "/v1/uploads/finish", {"attempts": attempts})
    cluster.wait_until(lambda: {one["state"] for one in finish()} == {"available"})
    copied, root = set(cluster.dir.rglob("*escape*")) - written, cluster.directory.store_root("A")
    assert len(written) == 2 <= len(copied) and all(path.is_relative_to(root / "mei") for path in written | copied)


def test_no_secret_reached_a_log(cluster):
    logs = "".join(path.read_text() for path in (cluster.dir / "logs").iterdir())
    assert "started" in logs
    assert not any(secret in logs for secret in ("-secret", "kestrel_", "authz=ey", "PRIVATE KEY"))
