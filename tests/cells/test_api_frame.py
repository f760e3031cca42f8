"""What every route relies on, tried through a few routes that only this API has."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from select import select
from urllib.parse import urlsplit
from uuid import uuid4

import psycopg
import pytest

from kestrel.api.gate.lines import NARROWEST
from tests.api.test_heavy_calls import Heavy, sent
from tests.support.api import cell_urls, running_api
from tests.support.cluster import Cluster, wait_until
from tests.support.database import fresh_database

ROUTES = """
import asyncio
from datetime import datetime
from kestrel.api.call import Call
from kestrel.api.batching.merging import Merged
from kestrel.api.table import Who, nothing, route
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import InvalidObject, ServiceUnavailable

async def note(tx, items):
    for _, name, *others in items:
        for each in [tx, *[await tx.at(cell) for cell in others]]:
            await each.execute("INSERT INTO notes VALUES ($1)", name)
    tx.crossing.dies = any(name == "dies" for _, name, *_ in items)
    return [InvalidObject("Bad.") if name == "bad" else tx.grid.cell for _, name, *_ in items]

async def commit_or_die(self, commit=Crossing.commit):
    if getattr(self, "dies", False):
        raise ServiceUnavailable("It has died between the commits.")
    return await commit(self)

Crossing.commit = commit_or_die
NOTES = Merged(note, writes=True, cell_of=lambda item: item[0])

@route("POST", "/each", Who.OWNER, adds=nothing, repeats="It is never repeated.")
async def each(call: Call, body: list[list]) -> list[int | None]:
    if body[0][1] == "waits":
        await call.reach(body[0][0])
        while call.request.awaited:
            await asyncio.sleep(0.05)
    return [one if isinstance(one, int) else None for one in await NOTES.each(call, body)]

@route("POST", "/together", Who.OWNER, adds=nothing)
async def together(call: Call, body: list[list]) -> None:
    if not body:
        raise InvalidObject("No cell is known.")
    await NOTES.together(call, body)

@route("GET", "/now", Who.USER)
async def now(call: Call) -> list[datetime]:
    return await call.everywhere(Tx.now)
"""


@pytest.fixture(scope="module")
def urls(postgres_server):
    with pytest.MonkeyPatch.context() as patch, fresh_database(postgres_server) as url:
        patch.setattr(Cluster, "cells", 3)
        yield cell_urls(url)


@pytest.fixture(scope="module")
def root(urls, tmp_path_factory):
    narrow = (
        "from kestrel.api.gate import lines\nlines._GAIN = 0"  # Or an earlier test's crowd may have widened a line.
    )
    with running_api(urls[0], tmp_path_factory.mktemp("api"), ROUTES + narrow) as http:
        for url in urls:
            sql(url, "CREATE TABLE notes (name text)")
        yield http


def sql(url, statement, *parameters):
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []


def noted(urls, name):
    return [len(sql(url, "SELECT 1 FROM notes WHERE name = %s", name)) for url in urls]


def numbered(call, number):
    return {"X-Kestrel-Try": f"{call.hex}/{number}"}


@contextmanager
def closed(root, urls, cell):
    name = urlsplit(urls[cell]).path[1:]
    sql(urls[0], f"ALTER DATABASE {name} ALLOW_CONNECTIONS false")
    sql(urls[0], "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = %s", name)
    try:
        assert root("GET", "/now", headers={"Prefer": "wait=0"}).status_code == 503
        yield
    finally:
        sql(urls[0], f"ALTER DATABASE {name} ALLOW_CONNECTIONS true")
        wait_until(lambda: root("GET", "/now").ok)


def test_items_go_to_their_cells_and_come_back_in_order(root, urls):
    assert root.ok("POST", "/each", [[2, "a"], [0, "a"], [1, "bad"], [2, "a"], [77, "a"]]) == [2, 0, None, 2, 0]
    assert noted(urls, "a") == [2, 0, 2]


def test_a_call_that_is_all_or_nothing_is_so_in_all_its_cells(root, urls):
    assert root("POST", "/together", [[1, "b"], [0, "b"], [2, "bad"]]).status_code == 400
    assert noted(urls, "b") == [0, 0, 0]
    root.ok("POST", "/together", [[1, "b"], [0, "b"], [2, "b"]])
    assert noted(urls, "b") == [1, 1, 1]


def test_a_repeat_answers_only_once_each_cell_has_what_the_first_try_left_prepared(root, urls):
    call, body = uuid4(), [[1, "dies"], [2, "dies"]]
    assert root("POST", "/together", body, numbered(call, 0)).status_code == 503
    assert root("POST", "/together", body, numbered(call, 1)).ok
    assert noted(urls, "dies") == [0, 1, 1]


def test_a_try_that_was_refused_before_its_cell_was_known_shuts_out_earlier_ones_in_all(root, urls):
    call = uuid4()
    assert root("POST", "/together", [], numbered(call, 1)).status_code == 400
    assert root("POST", "/together", [[2, "late"]], numbered(call, 0)).status_code == 409
    assert noted(urls, "late") == [0, 0, 0]


def test_each_cells_moments_are_shown_by_its_own_clock(root, urls):
    assert len({sql(url, "SELECT catalogue_clock()::date")[0] for url in urls}) == 3
    shown = [datetime.fromisoformat(text) for text in root.ok("GET", "/now")]
    assert [abs(one - datetime.now(UTC)) < timedelta(hours=1) for one in shown] == [True] * 3


def test_a_change_to_the_grid_is_in_every_cell_when_it_is_answered(root, urls):
    for name in ("ada", "bo", "cy"):
        root.ok("POST", f"/accounts/{name}", {})
        assert all(sql(url, "SELECT 1 FROM accounts WHERE name = %s", name) for url in urls)


def test_a_silent_cell_is_named_and_stops_no_call_that_shares_a_batch_with_one_that_needs_it(root, urls):
    with closed(root, urls, 2), ThreadPoolExecutor(20) as threads:
        bodies = [[[1, "local"]], [[1, "crossing", 2]], [[2, "there"]]] * 20
        replies = list(threads.map(lambda body: root("POST", "/each", body), bodies))
    assert [reply.status_code for reply in replies] == [200, 503, 503] * 20
    assert all("Cell 2 is not answering" in reply.text for reply in replies if not reply.ok)
    assert (noted(urls, "local"), noted(urls, "crossing")) == ([0, 20, 0], [0, 0, 0])


def test_a_change_to_the_grid_names_a_silent_cell_and_the_process_goes_on(root, urls):
    with closed(root, urls, 2):
        assert "has not reached cell 2" in root("POST", "/accounts/di", {}).text
        assert root.ok("POST", "/each", [[1, "meanwhile"]]) == [1]
    assert root("POST", "/accounts/ed", {}).ok


@pytest.mark.parametrize("headers", [{"Prefer": "wait"}, {}], ids=["one that would give up", "any, at first"])
def test_a_client_waits_for_the_cell(root, urls, headers):
    with ThreadPoolExecutor(1) as thread:
        with closed(root, urls, 2):
            waiting = thread.submit(root.ok, "POST", "/each", [[2, "patient"]], headers=headers)
            time.sleep(0.5)
            assert not waiting.done()
        assert waiting.result() == [2]


def test_a_swamped_cell_is_called_busy_and_the_same_call_is_served_in_the_others(root, urls):
    def note(cell):
        return root("POST", "/together", [[cell, "crowd"], [cell, "crowd"]])

    with ThreadPoolExecutor(NARROWEST + 5) as threads:
        with psycopg.connect(urls[1]) as holder:
            holder.execute("LOCK TABLE notes")
            calls = [threads.submit(note, 1) for _ in range(NARROWEST + 5)]
            wait_until(lambda: sum(call.done() for call in calls) >= 5)
            assert note(0).ok and note(2).ok
        refusals = [call.result().text for call in calls if not call.result().ok]
    assert len(refusals) == 5 and all("The cluster is busy in cell 1. It is safe to try" in one for one in refusals)
    assert len(sql(urls[1], "SELECT name FROM notes WHERE name = 'crowd'")) == 2 * NARROWEST


def test_a_call_that_one_cell_refuses_does_nothing_there_and_denies_no_change(root, urls):
    with ExitStack() as calls:
        crowd = [calls.enter_context(sent(root, Heavy("POST", "/each", [[1, "waits"]]))) for _ in range(NARROWEST + 1)]
        wait_until(lambda: select([one.sock for one in crowd], [], [], 0)[0])
        refusal = root("POST", "/each", [[1, "some"], [1, "some"], [0, "some"]])
    assert "is busy in cell 1. It is safe to try again" in refusal.text and noted(urls, "some") == [1, 0, 0]


def test_those_who_wait_for_a_silent_cell_keep_no_call_from_the_others(root, urls):
    with ExitStack() as calls:
        with closed(root, urls, 2):
            call = Heavy("POST", "/each", [[2, "queue"]])
            crowd = [calls.enter_context(sent(root, call, Prefer="wait")) for _ in range(NARROWEST + 5)]
            assert root.ok("POST", "/each", [[1, "passes"]]) == [1]
        assert {one.getresponse().status for one in crowd} == {200}
