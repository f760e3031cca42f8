"""Clients keep calling while the catalogue stands still."""

import asyncio
import http.client
import ssl
from collections import Counter
from contextlib import closing
from urllib.parse import urlsplit

import aiohttp
import psutil
import psycopg
import pytest

from tests.support.traffic import GRID

pytestmark = pytest.mark.slow
AT_ONCE = 100
CALLS = 5000
CLUSTER = {"grid": GRID, "settings": {"api.calls_at_once": AT_ONCE}}


async def flood(cluster, label, meanwhile):
    """Creates datasets, with more clients than the server has room for. Returns each name's status and Retry-After."""
    names, answers = iter(f"{label}-{number}" for number in range(CALLS)), {}
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=cluster.ca_file), limit=0)
    headers = {"X-Rucio-Auth-Token": cluster.client.token(), "Prefer": "wait=30"}

    async def client(http):
        for name in names:
            async with http.post(f"{cluster.url}/dids/demo/{name}", json={"type": "DATASET"}) as response:
                await response.read()
                answers[name] = response.status, response.headers.get("Retry-After")

    async with aiohttp.ClientSession(connector=connector, headers=headers) as http, asyncio.TaskGroup() as clients:
        with cluster.paused("catalogue"):
            for _ in range(2 * AT_ONCE):
                clients.create_task(client(http))
            await asyncio.to_thread(cluster.wait_until, lambda: len(answers) >= CALLS - AT_ONCE)
            meanwhile()
    return answers


async def test_a_flood_is_refused_in_bounded_memory_and_only_what_was_acknowledged_is_kept(cluster):
    list(cluster.client.get("/scopes"))  # The API now knows the token.
    [api] = (psutil.Process(row["pid"]) for row in cluster.processes("api"))
    answers, memory = {}, []
    for label in "abc":
        answers |= await flood(cluster, label, lambda: memory.append(api.memory_info().rss))

    refusals = Counter(answer for answer in answers.values() if answer[0] != 201)
    assert all(status in (429, 503) and retry for status, retry in refusals), refusals
    assert memory[-1] - memory[0] < 10e6
    accepted = {name for name, (status, _) in answers.items() if status == 201}
    assert accepted
    assert {row["name"] for row in cluster.sql("SELECT name FROM dids")} == accepted


def begin_creating(cluster, name, connection=None, **headers):
    tls = ssl.create_default_context(cafile=cluster.ca_file)
    connection = connection or http.client.HTTPSConnection(urlsplit(cluster.url).netloc, context=tls)
    headers["X-Rucio-Auth-Token"] = cluster.client.token()
    connection.request("POST", f"/dids/demo/{name}", '{"type": "DATASET"}', headers)
    return connection


def answer(connection):
    response = connection.getresponse()
    return response.status, response.read().decode()


def names(cluster, pattern):
    return {row["name"] for row in cluster.sql("SELECT name FROM dids WHERE name LIKE %s", [pattern])}


@pytest.mark.parametrize("asked", [{}, {"Prefer": "wait=0"}], ids=["in the end", "at once"])
def test_an_outage_is_answered_on_the_same_connection_and_only_the_stock_client_is_held(cluster, asked):
    list(cluster.client.get("/scopes"))
    away = f"away{len(asked)}"
    with cluster.paused("catalogue"):
        usual = begin_creating(cluster, f"{away}-usual")
        stock = begin_creating(cluster, f"{away}-held", **{"X-Rucio-Script": "rucio"})
        other = begin_creating(cluster, f"{away}-dismissed", **asked)
        socket, first = other.sock, answer(other)
        second = answer(begin_creating(cluster, f"{away}-refused", other, **asked))
    with closing(stock), closing(other), closing(usual):
        assert answer(usual)[0] == (201 if asked else 503)
        assert first == second and first[0] == 503 and "The catalogue is not answering. It is safe" in first[1]
        assert answer(stock)[0] == 201
        cluster.wait_until(lambda: answer(begin_creating(cluster, f"{away}-after", other))[0] == 201)
        assert other.sock is socket
    assert names(cluster, f"{away}-%") == {f"{away}-{end}" for end in ["held", "after", *["usual"] * len(asked)]}


def test_a_call_that_waits_for_a_lock_is_no_outage(cluster):
    waited = "SELECT FROM pg_locks WHERE NOT granted AND waitstart < clock_timestamp() - interval '2.5s'"
    with psycopg.connect(cluster.database_url) as holder:
        holder.execute("LOCK TABLE dids IN SHARE MODE")
        connection = begin_creating(cluster, "patient")
        cluster.wait_until(lambda: cluster.sql(waited))
    with closing(connection):
        assert answer(connection)[0] == 201
