"""A rule that takes long to plan holds up no other, and gets an answer. A locked table stands in for its size."""

import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import psycopg
import pytest

from benchmarks import background
from benchmarks.background import Dataset
from kestrel.catalogue.policy.planning import MANY_UNITS
from kestrel.client import Client
from tests.support.api import WAITING, cell_urls, locked, running_api
from tests.support.database import fresh_database

BIG = Dataset("big", 60, ("A",), ruled=False)
STORES = "".join(f'[stores.{name}]\nurl = "https://127.0.0.1:1/{name}"\n' for name in "ABC")
TIGHT = {"did": "s:big", "where": "B|C", "grouping": "NONE"}
WIDE = {"did": "s:wide", "where": "B", "account": "root"}


def fill(root, url):
    root.ok("POST", "/v1/apply", {"grid": STORES + '[accounts.root]\nscopes = ["s"]\nquotas = { "*" = "1TB" }'})
    background.load(url, "s", [BIG], jobs=1)
    small = [Dataset(f"small{n}", 1, ("A",), ruled=False) for n in range(MANY_UNITS + 1)]
    background.load(url, "s", small, container="wide", jobs=1)


def tight_account(root):
    """Neither of its two limits holds the big dataset."""
    name, limit = f"a{uuid4().hex[:8]}", root.ok("GET", "/dids/s/big")["bytes"] * 2 // 3
    root.ok("POST", "/v1/apply", {"grid": f'[accounts.{name}.quotas]\nB = "{limit}B"\nC = "{limit}B"'})
    return name


@pytest.fixture(scope="module", autouse=True)
def filled(root, catalogue_url):
    fill(root, catalogue_url)


@pytest.mark.parametrize(
    ("slow", "table", "files"), [(TIGHT, "contents", BIG.files), (WIDE, "placements", MANY_UNITS + 1)]
)
def test_its_neighbour_is_saved_while_it_is_still_being_planned(root, catalogue_url, slow, table, files):
    quick = {"did": f"s:small{files - 1}", "where": "B", "id": uuid4().hex}
    body = {"rules": [{"account": tight_account(root)} | slow, quick]}
    with ThreadPoolExecutor() as threads, locked(catalogue_url, table) as await_waiter:
        both = threads.submit(root.ok, "POST", "/v1/rules", body)
        await_waiter()
        assert root("GET", f"/rules/{quick['id']}").ok and not both.done()
    assert [answer["files"] for answer in both.result()] == [files, 1]


def test_many_of_them_and_their_repeats_leave_room_for_other_calls(root, catalogue_url):
    bodies = {uuid4().hex: TIGHT | {"account": tight_account(root), "id": uuid4().hex} for _ in range(12)}
    with ThreadPoolExecutor(30) as threads, locked(catalogue_url, "contents") as await_waiter:
        for number in range(2):
            slow = [
                threads.submit(root, "POST", "/v1/rules", {"rules": [rule]}, {"X-Kestrel-Try": f"{call}/{number}"})
                for call, rule in bodies.items()
            ]
            await_waiter()
            for n in range(10):
                quick = {"did": f"s:small{10 * number + n}", "where": "C"}
                assert root.ok("POST", "/v1/rules", {"rules": [quick]})[0]["files"] == 1
        assert not any(call.done() for call in slow)
    assert [call.result().json()[0]["id"] for call in slow] == [rule["id"] for rule in bodies.values()]


def test_many_of_them_in_one_call_take_no_more_connections_than_in_many(root, catalogue_url):
    body = {"rules": [TIGHT | {"account": tight_account(root)} for _ in range(12)]}
    with ThreadPoolExecutor() as threads, locked(catalogue_url, "contents") as await_waiter:
        slow = threads.submit(root.ok, "POST", "/v1/rules", body)
        await_waiter()
        time.sleep(1)
        with psycopg.connect(catalogue_url) as connection:
            assert connection.execute(WAITING).fetchone()[0] <= 3
        assert root.ok("POST", "/v1/rules", {"rules": [{"did": "s:small30", "where": "C"}]})[0]["files"] == 1
    assert [answer["files"] for answer in slow.result()] == [BIG.files] * 12


def test_one_that_is_too_large_to_plan_is_told_so(postgres_server, tmp_path):
    prelude = "from kestrel.catalogue.policy import planning\nplanning.COUNTING_TIME, planning.MOST_UNITS = 0, 500"
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, prelude) as root:
        fill(root, url)
        rules = [TIGHT | {"account": tight_account(root)}, WIDE, {"did": "s:small0", "where": "B"}]
        with locked(url, "contents"):
            tight, wide, small = root.ok("POST", "/v1/rules", {"rules": rules})
        assert "Counting its 60 files might find room, but takes too long" in str(tight["error"])
        assert "holds over 500 collections" in str(wide["error"])
        assert [rule["id"] for rule in root.ok("GET", "/rules")] == [small["id"]]


def test_our_client_does_not_send_it_again_while_the_server_is_at_work(postgres_server, tmp_path):
    prelude = "from kestrel.api.gate import outages\noutages.REASSURE_EVERY = 0.1"
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, prelude) as root:
        fill(root, url)
        body = {"rules": [TIGHT | {"account": tight_account(root), "id": uuid4().hex}]}
        client = Client.at(root.url, token=root.token, ca_file=root.ca_file)
        with ThreadPoolExecutor() as threads, locked(url, "contents") as await_waiter:
            slow = threads.submit(client.call, "POST", "/v1/rules", body, timeout=2)
            await_waiter()
            time.sleep(5)
        assert slow.result()[0]["files"] == BIG.files and client.whoami() == "root"
        tried = []
        for each in cell_urls(url):
            with psycopg.connect(each) as connection:
                tried += connection.execute("SELECT number FROM tries").fetchall()
        assert tried == [(0,)]
