"""One account's heavy calls leave room for others. A locked table stands in for slow work."""

import json
import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import count, islice
from random import Random
from select import select
from uuid import uuid4

import psutil
import psycopg
import pytest

from benchmarks import background
from benchmarks.heavy_calls import BIG, GRID, Caller, Heavy, names, past_the_limits, within_the_limits
from kestrel.api import table
from kestrel.api.batching.merging import MOST_MERGED, SHARED_FOR
from kestrel.api.gate.admission import MANY_VALUES
from kestrel.api.gate.lines import NARROWEST
from kestrel.api.gate.loans import CONNECTIONS, SLOW_CONNECTIONS
from kestrel.api.routes.policy.rule_lists import FEW_RULES
from kestrel.catalogue.db.fences import FENCE
from tests.support.api import WAITING, cell_urls, locked, running_api
from tests.support.cluster import Cluster, wait_until
from tests.support.database import fresh_database

LOOK_UP = {"dids": names(1)}
PATIENT = {"Prefer": "wait"}  # A starved catalogue may commit nothing for a second, and other calls are then refused.
SLOW = Heavy("GET", "/rules")


@pytest.fixture(scope="module", autouse=True)
def filled(root, catalogue_url):
    root.ok("POST", "/v1/apply", {"grid": GRID + "".join(f"[accounts.greedy{n}]\n" for n in range(12))})
    background.load(catalogue_url, "s", [BIG._replace(files=50_000)], jobs=1)


@contextmanager
def sent(http, heavy, **headers):
    """Yields the connection, on which nothing has been read."""
    with Caller(http).connect() as connection:
        body = heavy.body and json.dumps(heavy.body)
        connection.request(heavy.method, heavy.path, body, {"X-Rucio-Auth-Token": http.token} | headers)
        yield connection


def waiting(url):
    with psycopg.connect(url) as connection:
        return connection.execute(WAITING).fetchone()[0]


def test_a_call_past_a_limit_is_refused_before_any_work_and_in_little_memory(catalogue_url, tmp_path):
    with running_api(catalogue_url, tmp_path) as root:
        heavy, api = root.acting_as("heavy"), psutil.Process(int((tmp_path / "api.pid").read_text()))
        api.rlimit(resource.RLIMIT_DATA, (api.memory_info().data + 200_000_000,) * 2)
        api.rlimit(resource.RLIMIT_CPU, (int(sum(api.cpu_times()[:2])) + 15,) * 2)
        with locked(catalogue_url, "dids"):
            for name, call in past_the_limits().items():
                reply = heavy(call.method, call.path, data=json.dumps(call.body, separators=(",", ":")), timeout=15)
                assert reply.status_code in (400, 413), name


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_a_call_at_the_limit_succeeds(root):
    caller = Caller(root.acting_as("heavy"))
    for name, heavy in within_the_limits().items():
        if heavy.at_once == 1:
            assert caller.call(heavy, json.dumps(heavy.body)) in (200, 201), name


def test_slow_calls_leave_connections_for_others_and_stop_when_their_caller_goes(root, catalogue_url):
    heavy, light = root.acting_as("heavy"), root.acting_as("light")
    with locked(catalogue_url, "rules") as await_waiter:
        with ExitStack() as calls:
            for _ in range(30):
                calls.enter_context(sent(heavy, SLOW))
            await_waiter()
            assert light.ok("GET", "/scopes", timeout=10) and heavy.ok("GET", "/scopes", timeout=10)
            assert waiting(catalogue_url) <= 3 * Cluster.cells
        wait_until(lambda: not waiting(catalogue_url), 10)


def test_slow_calls_of_many_accounts_hold_up_no_look_up_upload_or_health_check(root, catalogue_url):
    heavy, greedy = root.acting_as("heavy"), [root.acting_as(f"greedy{n}") for n in range(12)]
    with locked(catalogue_url, "subscriptions"), ExitStack() as calls:
        for http in greedy:
            calls.enter_context(sent(http, Heavy("GET", "/subscriptions")))
        wait_until(lambda: waiting(catalogue_url) >= CONNECTIONS)
        upload = {"store": "A", "files": [{"did": "s:new", "bytes": 1, "adler32": "1"}]}
        assert root.ok("POST", "/replicas/list", LOOK_UP, timeout=10) and root.ok("GET", "/ready")
        assert heavy.ok("POST", "/v1/uploads", upload, timeout=10)[0]["url"]


def test_slow_calls_of_many_accounts_give_way_to_anothers_call_and_are_all_answered_later(root, catalogue_url):
    light, greedy = root.acting_as("light"), [root.acting_as(f"greedy{n}") for n in range(12)]
    with ExitStack() as calls:
        with locked(catalogue_url, "subscriptions"):
            slow = [calls.enter_context(sent(http, Heavy("GET", "/subscriptions"), **PATIENT)) for http in greedy * 3]
            wait_until(lambda: waiting(catalogue_url) >= SLOW_CONNECTIONS)
            for _ in range(5):
                assert light.ok("GET", "/scopes", headers=PATIENT, timeout=10)
        assert {connection.getresponse().status for connection in slow} == {200}


def test_a_write_that_gave_way_is_carried_out_once(root, catalogue_url):
    light, greedy = root.acting_as("light"), [root.acting_as(f"greedy{n}") for n in range(12)]
    for n in range(12):
        root.ok("POST", f"/accounts/greedy{n}/scopes/gift{n}")
    with ExitStack() as calls:
        with locked(catalogue_url, "scopes"):
            slow = [
                calls.enter_context(sent(http, Heavy("PUT", f"/scopes/light/gift{n}"))) for n, http in enumerate(greedy)
            ]
            wait_until(lambda: waiting(catalogue_url) >= SLOW_CONNECTIONS)
            assert light("GET", "/subscriptions", timeout=10).ok
        assert {connection.getresponse().status for connection in slow} == {201}


def born_in(cell, scope, stem):
    """Names that go to that cell, where births are random."""
    named = (f"{stem}{number}" for number in count())
    return (name for name in named if Random(f"{scope}:{name}").choice(range(Cluster.cells)) == cell)


def test_an_item_that_waits_for_a_lock_does_not_take_its_batch_with_it(root, catalogue_url):
    """A batch gathers behind the three that can run at once, so that it has both accounts' items."""
    held, other = root.acting_as("heavy"), root.acting_as("light")
    dataset = {"type": "DATASET"}
    for account in ("heavy", "light"):
        root.ok("POST", f"/accounts/{account}/scopes/{account}.batch")
    taken, wanted = islice(born_in(0, "heavy.batch", "contested"), 2)
    held.ok("POST", f"/dids/heavy.batch/{taken}", dataset)
    with psycopg.connect(catalogue_url) as blocker, ExitStack() as calls:
        blocker.execute("UPDATE dids SET name = %s WHERE name = %s", [wanted, taken])
        stuck = []
        for waiters in (1, 2, 3, 3):
            stuck.append(calls.enter_context(sent(held, Heavy("POST", f"/dids/heavy.batch/{wanted}", dataset))))
            wait_until(lambda least=waiters: waiting(catalogue_url) >= least)
        for number in range(5):
            other.ok("POST", f"/dids/light.batch/free{number}", dataset, timeout=15)
        blocker.rollback()
        assert sorted(connection.getresponse().status for connection in stuck) == [201, 409, 409, 409]


def test_a_call_whose_batch_was_broken_up_is_done_in_one_transaction(root, catalogue_url):
    """One for each of its files would leave a backlog far longer than the stall that caused it."""
    assert root("POST", "/v1/apply", {"grid": '[stores.STALL]\nurl = "https://127.0.0.1:1/stall"'}).ok
    root.ok("POST", "/accounts/root/limits/global/STALL", {"bytes": -1})
    files = [{"did": f"s:stalled{number}", "bytes": 1, "adler32": "00010001"} for number in range(20)]
    with psycopg.connect(catalogue_url, autocommit=True) as watcher, ExitStack() as calls:
        with locked(catalogue_url, "scopes"):
            call = calls.enter_context(sent(root, Heavy("POST", "/v1/uploads", {"store": "STALL", "files": files})))
            wait_until(lambda: waiting(catalogue_url))
            time.sleep(SHARED_FOR + 0.5)
        assert [one["error"] for one in json.load(call.getresponse())] == [None] * len(files)
        assert watcher.execute("SELECT DISTINCT xmin::text FROM dids WHERE name LIKE 'stalled%'").rowcount == 1


def test_numbered_calls_share_transactions_too(root, catalogue_url):
    """Else each waits for one of its account's three connections, and a backlog of them outlasts its clients."""

    def shared():
        names = [uuid4().hex for _ in range(20)]
        with ThreadPoolExecutor(len(names)) as threads, psycopg.connect(catalogue_url) as connection:
            create = partial(root.ok, "POST", body={"type": "DATASET"})
            list(threads.map(lambda name: create(f"/dids/s/{name}", headers={"X-Kestrel-Try": f"{name}/0"}), names))
            made_by = connection.execute("SELECT DISTINCT xmin::text FROM dids WHERE name = ANY(%s)", [names])
            return made_by.rowcount < len(names)

    wait_until(shared)


def test_listings_are_whole_on_both_sides_of_the_size_that_shares_a_read(root):
    files, sizes = names(MOST_MERGED + 1), (0, 1, MOST_MERGED, MOST_MERGED + 1)
    for size in sizes:
        root.ok("POST", f"/dids/s/of{size}", {"type": "DATASET", "dids": files[:size]})
    root.ok("POST", "/dids/s/above", {"type": "CONTAINER", "dids": [{"scope": "s", "name": "of1"}]})
    with ThreadPoolExecutor() as threads:
        listed = threads.map(
            lambda name: root.ok("GET", f"/dids/s/{name}/files"), [*map("of{}".format, sizes), "above"]
        )
        for size, found in zip((*sizes, 1), listed, strict=True):
            assert sorted(file["name"] for file in found or ()) == sorted(file["name"] for file in files[:size])
    stated = []
    for n in range(FEW_RULES + 2):
        assert [rule["id"] for rule in root.ok("GET", "/dids/s/of0/rules") or ()] == stated
        rule = {"did": "s:of0", "where": "|".join("A" * (n + 1)), "account": "heavy"}
        stated += [one["id"] for one in root.ok("POST", "/v1/rules", {"rules": [rule]})]


def test_work_that_runs_out_of_time_is_not_repeated_or_called_an_outage(postgres_server, tmp_path):
    prelude = (
        "from kestrel.catalogue.db import connections, database\n"
        "connections.SESSION['transaction_timeout'], database.DEADLINE, database.PATIENCE = '2s', 2.5, 3"
    )
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, prelude) as root:
        root.ok("POST", "/accounts/root/scopes/s")
        patient = partial(root, headers=PATIENT)
        with locked(url, "scopes"), locked(url, "dids"), locked(url, "rules"):
            many = {"dids": [{"scope": "s", "name": f"f{number}"} for number in range(MANY_VALUES)]}
            # With several cells, that lock stops the directory, which is an outage.
            for reply in (
                patient("GET", "/rules"),
                *([patient("POST", "/dids/bulkmeta", many)] if Cluster.cells == 1 else []),
            ):
                assert (reply.status_code, reply.headers["ExceptionClass"]) == (422, "TookTooLong")
            for reply in (patient("GET", "/scopes"), patient("POST", "/accounts/root/scopes/new")):
                assert reply.status_code == 503, "a call that cannot ask for less was told to"
            with psycopg.connect(url, autocommit=True, options="-c lock_timeout=1ms") as probing:
                probing.execute(FENCE)  # So these locks do not pass for an outage, which refuses an impatient call.
        if Cluster.cells > 1:
            many = {"dids": [{"scope": "s", "name": name} for name in islice(born_in(1, "s", "f"), MANY_VALUES)]}
            wait_until(lambda: root("POST", f"/dids/s/{many['dids'][0]['name']}", {"type": "DATASET"}).ok)
            with psycopg.connect(cell_urls(url)[1]) as blocker:
                blocker.execute("LOCK TABLE dids")
                reply = patient("POST", "/dids/bulkmeta", many)
            assert (reply.status_code, reply.headers["ExceptionClass"]) == (422, "TookTooLong")


def test_an_account_keeps_only_so_many_listings_open_and_its_next_waits_for_one_to_end(catalogue_url, tmp_path):
    prelude = "from kestrel.api.gate import admission as a\na.LISTINGS_AT_ONCE, a.LONGEST_WAIT_TO_LIST = 2, 3"
    listing = Heavy("POST", "/replicas/list", {"dids": [{"scope": "s", "name": "big"}]})
    with running_api(catalogue_url, tmp_path, prelude) as root, ThreadPoolExecutor() as threads:
        heavy = root.acting_as("heavy")
        with sent(heavy, listing) as unread:
            begun = unread.getresponse()
            assert begun.status == 200
            assert "too many long listings" in heavy(*listing[:3]).text
            assert heavy.ok("POST", "/replicas/list", LOOK_UP) and len(root.ok(*listing[:3])) == 50_000
            following = threads.submit(heavy.ok, *listing[:3])
            begun.close()
        assert len(following.result()) == 50_000


def test_a_route_that_may_add_work_must_say_how_much():
    with pytest.raises(ValueError, match="must say what work it adds"):
        table.route("POST", "/v1/novelty", table.Who.OWNER)


def test_calls_whose_tokens_wait_to_be_checked_take_room_too(root, catalogue_url):
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "2"})
    root.ok("GET", "/ready")
    with locked(catalogue_url, "tokens") as await_waiter, sent(root.with_token("unknown"), SLOW):
        await_waiter()
        status = root.with_token("another")("GET", "/scopes", timeout=10).status_code
    wait_until(lambda: root("PUT", "/v1/settings", {"api.calls_at_once": "10000"}).ok)
    assert status == 429


def test_a_write_that_only_waits_for_another_is_not_called_too_large(postgres_server, tmp_path):
    prelude = (
        "from kestrel.catalogue.db import connections, database\n"
        "connections.SESSION['transaction_timeout'], database.DEADLINE = '2s', 2.5\n"
        "database.LOCK_WAIT, database.PATIENCE = '1s', 3"
    )
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, prelude) as root, locked(url, "scopes"):
        assert root("POST", "/accounts/root/scopes/new").status_code == 503


UPLOADS = {"store": "A", "files": [{"did": f"s:crowd{n}", "bytes": 1, "adler32": "00010001"} for n in range(600)]}


@pytest.fixture
def narrow(root, catalogue_url, tmp_path):
    """An API whose lines keep their width. Calls that pass on to another cell would else widen them by chance."""
    with running_api(catalogue_url, tmp_path, "from kestrel.api.gate import lines\nlines._GAIN = 0") as http:
        yield http


@pytest.mark.parametrize(
    "crowding", [Heavy("GET", "/subscriptions"), Heavy("POST", "/v1/uploads", UPLOADS)], ids=["connection", "body"]
)
def test_calls_behind_a_crowd_of_their_own_kind_are_refused_rather_than_left_waiting(narrow, catalogue_url, crowding):
    """The first of the crowd keep their places, as do a client that would rather wait and another account."""
    heavy, light = narrow.acting_as("heavy"), narrow.acting_as("light")
    with ThreadPoolExecutor() as threads, ExitStack() as calls:
        with locked(catalogue_url, "subscriptions, scopes"):
            crowd = [calls.enter_context(sent(heavy, crowding)) for _ in range(NARROWEST + 5)]
            wait_until(lambda: select([one.sock for one in crowd], [], [], 0)[0], 10)
            patient = threads.submit(heavy, *crowding[:3], headers={"Prefer": "wait"})
            other = threads.submit(light, *crowding[:3])
            time.sleep(0.5)
            refusal = heavy(*crowding[:3], timeout=10)
            assert refusal.status_code == 503 and refusal.headers["Retry-After"] and "is busy" in refusal.text
        assert Counter(one.getresponse().status for one in crowd) == {200: NARROWEST, 503: 5}
        assert patient.result().ok and other.result().ok
    assert heavy(*crowding[:3]).ok


@pytest.mark.parametrize(
    "crowding", [Heavy("GET", "/subscriptions"), Heavy("POST", "/v1/uploads", UPLOADS)], ids=["connection", "body"]
)
def test_lines_that_can_widen_refuse_a_crowd_too(catalogue_url, tmp_path, crowding):
    with running_api(catalogue_url, tmp_path) as root, ExitStack() as calls:
        heavy = root.acting_as("heavy")
        with locked(catalogue_url, "subscriptions, scopes"):
            crowd = [calls.enter_context(sent(heavy, crowding)) for _ in range(2 * NARROWEST)]
            wait_until(lambda: select([one.sock for one in crowd], [], [], 0)[0], 10)
            refusal = heavy(*crowding[:3], timeout=10)
            assert refusal.status_code == 503 and refusal.headers["Retry-After"] and "is busy" in refusal.text
        statuses = Counter(one.getresponse().status for one in crowd)
        assert statuses.keys() == {200, 503} and statuses[200] >= NARROWEST


HELD_LOOK_UPS = """
import asyncio, os
from kestrel.api.reads import sources

async def find(*arguments, find=sources.find):
    while not os.path.exists({!r}):
        await asyncio.sleep(0.1)
    return await find(*arguments)

sources.find = find
"""


def test_a_crowd_of_small_look_ups_outwaits_what_gets_other_calls_refused(catalogue_url, tmp_path):
    def crowd(names):
        look_up = Heavy("POST", "/replicas/list", {"dids": [{"scope": "s", "name": "nothing"}] * names})
        return [calls.enter_context(sent(root, look_up)) for _ in range(NARROWEST + 5)]

    # A starved catalogue must not end the wait.
    patient = "from kestrel.catalogue.db import database\ndatabase.SILENT_AFTER = database.CUT_OFF_AFTER = 600"
    prelude = patient + HELD_LOOK_UPS.format(str(tmp_path / "go"))
    with running_api(catalogue_url, tmp_path, prelude) as root, ExitStack() as calls:
        small, large = crowd(1), crowd(20)
        wait_until(lambda: select([one.sock for one in large], [], [], 0)[0])
        assert not select([one.sock for one in small], [], [], 0)[0]
        (tmp_path / "go").touch()
        assert not any(b"is busy" in one.getresponse().read() for one in small)
