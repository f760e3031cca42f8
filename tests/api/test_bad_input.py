"""Malformed and excessive requests get a quick refusal that names the cause."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from kestrel.api.table import Who, all_routes
from kestrel.catalogue.accounting import counting
from kestrel.catalogue.db.database import Database
from tests.support.api import cell_urls, in_each_cell, locked
from tests.support.cluster import wait_until


async def count_usage(catalogue_url):
    """No expirer runs, and until one has counted, a sound question about usage rightly gets a 503."""
    for url in cell_urls(catalogue_url):
        with closing(Database(url)) as db:
            for kind in ("store", "account"):
                await counting.count_if_due(db, kind)


@pytest.fixture(scope="module", autouse=True)
def grid(root, catalogue_url):
    asyncio.run(count_usage(catalogue_url))
    grid = '[stores.A]\nurl = "https://127.0.0.1:1/"\n[accounts.root]\nscopes = ["s"]\nquotas = { A = "1TB" }\n'
    root.ok("POST", "/v1/apply", {"grid": grid + "[accounts.mei]\n[accounts.raj]"})
    root.ok("POST", "/dids/s/d", {"type": "DATASET"})


@pytest.mark.parametrize(
    ("path", "data", "status", "cause"),
    [
        ("/dids/s/x", b'{"type": "DATASET"', 400, "truncated"),
        ("/dids/s/x", b'{"type": "DATASET", "colour": 1}', 400, "colour"),
        ("/dids/s/x", b'{"type": "DATA\xffSET"}', 400, "body"),
        ("/dids/s/x", b'{"type": "DATASET", "meta": {"a": ' + b"[" * 100_000 + b"}}", 400, "nested"),
        ("/dids/s/x?dry=1", b'{"type": "DATASET"}', 400, "dry"),
        ("/dids/s/x%0Ay", b'{"type": "DATASET"}', 400, "not a valid name"),
        ("/dids/s/d/dids", b'{"dids": [{"scope": "s", "name": "\\u0000"}]}', 400, "NUL"),
        ("/replicas/list", b'{"dids": [' + b'{"scope": "s", "name": "n"},' * 25_000 + b"{}]}", 400, "25000"),
        ("/rules", b'{"dids": [], "copies": 1, "rse_expression": "A", "lifetime": 1e30}', 400, "1,000 years"),
        ("/v1/apply", b" " * 16_000_001, 413, "16 MB"),
        ("/v1/apply", iter([b" " * 8_000_001] * 2), 413, "16 MB"),
        ("/v1/login", b" " * 100_001, 413, "100 kB"),
        ("/nowhere", b"", 404, "POST /nowhere"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_the_refusal_names_the_cause(root, path, data, status, cause):
    reply = root("POST", path, data=data)
    assert (reply.status_code, reply.headers["ExceptionClass"]) == (status, reply.json()["ExceptionClass"])
    assert cause in reply.json()["ExceptionMessage"]
    assert root("GET", "/dids/s/x").status_code == 404


@pytest.mark.parametrize("word", ["x", "%00", "%FF%0D%0A", "9" * 30, "0" * 32, "%27%22%3C"])
def test_no_route_fails_on_an_odd_path(root, word):
    for route in all_routes():
        if route.parameters and route.who is not Who.PUBLIC:
            reply = root(route.method, route.path.format_map(dict.fromkeys(route.parameters, word)))
            assert reply.status_code < 500, (route.method, route.path)


def test_a_bad_call_does_not_fail_those_merged_with_it(root):
    def look_up(name):
        return root("POST", "/replicas/list", {"dids": [{"scope": "s", "name": name}]}).status_code

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(look_up, ["d", "\0", "absent"] * 20)) == [200, 400, 404] * 20


def test_a_bad_file_does_not_fail_the_others_in_its_call(root):
    files = [{"did": did, "bytes": 1, "adler32": sum_} for did, sum_ in (("s:ok", "1"), ("ok", "1"), ("s:z", "xyz"))]
    good, no_scope, no_sum = root.ok("POST", "/v1/uploads", {"store": "A", "files": files})
    assert good["url"] and "SCOPE:NAME" in no_scope["error"]["ExceptionMessage"]
    assert "adler32" in no_sum["error"]["ExceptionMessage"]
    assert root.ok("POST", "/v1/uploads/finish", {"attempts": [good["attempt"]]})[0]["state"] == "pending"


def test_an_account_that_calls_too_fast_is_refused_and_others_are_not(root):
    mei, raj = root.acting_as("mei"), root.acting_as("raj")
    root.ok("PUT", "/v1/settings", {"api.rate": "1"})
    try:
        root.ok("GET", "/ready")
        refusal = wait_until(lambda: (reply := mei("GET", "/scopes")).status_code == 429 and reply.text, every=0)
        assert "1 calls a second" in refusal and raj("GET", "/scopes").ok
    finally:
        root.ok("PUT", "/v1/settings", {"api.rate": "5000"})

    def is_served():
        reply = mei("GET", "/scopes")
        assert "5,000 calls a second" not in reply.text
        return reply.ok

    wait_until(lambda: all(is_served() for _ in range(20)), every=0)


@pytest.mark.parametrize("chunked", [False, True])
def test_a_large_body_takes_the_room_of_many_calls(root, catalogue_url, chunked):
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "20"})
    root.ok("GET", "/ready")
    body = b'{"type": "DATASET"}'.ljust(1_000_000)
    with ThreadPoolExecutor() as pool, locked(catalogue_url, "scopes"):
        held = pool.submit(root, "POST", f"/dids/s/large.{chunked}", data=iter([body]) if chunked else body)
        waiting = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'scopes'::regclass"
        wait_until(lambda: in_each_cell(catalogue_url, waiting))
        status = root("GET", "/rses").status_code
    assert held.result().ok
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "10000"})
    assert status == 429


def test_a_full_server_refuses_at_once(root, catalogue_url):
    root.ok("POST", "/v1/apply", {"grid": "[accounts.a]\n[accounts.b]\n[accounts.c]"})
    first, second, third = (root.acting_as(name) for name in "abc")
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "2"})
    root.ok("GET", "/ready")
    with ThreadPoolExecutor() as pool, psycopg.connect(catalogue_url) as blocker:
        blocker.execute("LOCK scopes")
        waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'scopes'::regclass"
        held = [pool.submit(first, "GET", "/scopes")]
        wait_until(lambda: blocker.execute(waiting).fetchone() == (1,))
        assert first("GET", "/rses").status_code == 429
        held.append(pool.submit(second, "GET", "/scopes"))
        wait_until(lambda: blocker.execute(waiting).fetchone() == (2,))
        refusal = third("GET", "/rses")
        assert (refusal.status_code, refusal.headers["Retry-After"]) == (503, "1")
    assert all(call.result().ok for call in held)
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "10000"})
