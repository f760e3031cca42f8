"""An API on a database of its own, with no stores or daemons. With --cells, it has those and their stewards."""

import asyncio
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import astuple
from datetime import timedelta
from urllib.parse import urlsplit

import psycopg
import requests

from kestrel.catalogue.admin.bootstrap import bootstrap
from kestrel.catalogue.cells import joining
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import settings
from kestrel.launcher.database.postgres import connected, with_database
from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from kestrel.storage.tokens import new_signing_key
from tests.support import clocks
from tests.support.cells import cell_at
from tests.support.cluster import Cluster
from tests.support.database import migrate_quickly
from tests.support.standins import wait_for_port

ROOT_PASSWORD = "root's secret"
CLOCKS_APART = timedelta(days=30)
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"
_SERVE = """
import os
from kestrel.api.server import main
from kestrel.model.node import NodeConfig
from kestrel.runner.process import run
run("api", main, NodeConfig.from_environment(os.environ))
"""
# A store that no test serves could never show its marker, and so would take no upload.
_MARK_UNSERVED_STORES = r"""
CREATE OR REPLACE FUNCTION public.mark_store() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.marker := new_marker(); RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER unserved BEFORE INSERT OR UPDATE ON stores FOR EACH ROW
    WHEN (NEW.marker IS NULL AND NEW.url <> '' AND NEW.url !~ '//(127[.0-9]+|localhost):\d{4}')
    EXECUTE FUNCTION public.mark_store()
"""
_STEWARD = """
import sys
from kestrel.daemons.steward import main
from kestrel.model.node import NodeConfig
from kestrel.runner.process import run
run("steward", main, NodeConfig(sys.stdin.read()))
"""


class Http:
    """Plain HTTP calls with one token. Calling it gives the raw response; `ok` insists on success and decodes it."""

    def __init__(self, url, ca_file, token=None):
        self.url, self.ca_file, self.token = url, str(ca_file), token

    def __call__(self, method, path, body=None, headers=None, **options):
        headers = {"X-Rucio-Auth-Token": self.token} | (headers or {})
        return requests.request(method, self.url + path, json=body, headers=headers, verify=self.ca_file, **options)

    def ok(self, method, path, body=None, **options):
        reply = self(method, path, body, **options)
        assert reply.ok, reply.text
        if reply.headers.get("Content-Type") == "application/x-json-stream":
            return [json.loads(line) for line in reply.iter_lines()]
        return reply.json() if reply.content else None

    def with_token(self, token):
        return Http(self.url, self.ca_file, token)

    def log_in(self, username, password, account=None):
        credentials = {"username": username, "password": password, "account": account}
        return self.with_token(self.ok("POST", "/v1/login", credentials)["token"])

    def acting_as(self, account):
        return self.with_token(self.ok("POST", "/v1/tokens", {"accounts": [account]})["tokens"][account])


async def _found(database_url):
    await migrate_quickly(database_url)
    await clocks.fall_behind(database_url)
    db = Database(database_url)
    await db.run(lambda tx: bootstrap(tx, ROOT_PASSWORD, *astuple(new_signing_key())))
    async with connected(database_url) as first:
        await first.execute(_MARK_UNSERVED_STORES)
    urls = cell_urls(database_url)
    if len(urls) > 1 and not db.grid.cells:
        await db.run(lambda tx: settings.change(tx, {"cells.births": "random"}))
        for number, url in enumerate(urls[1:], 1):
            async with connected(database_url) as first:
                await first.execute(f"CREATE DATABASE {urlsplit(url).path[1:]}")
            await migrate_quickly(url)
            await joining.join(db, cell_at(0, database_url, births=True), cell_at(number, url, births=True))
            async with connected(url) as own:
                await own.execute(clocks.advancing(number * CLOCKS_APART))
    db.close()


def cell_urls(database_url):
    """Those of all the cells that `running_api` gives this catalogue."""
    name = urlsplit(database_url).path[1:]
    return [database_url, *(with_database(database_url, f"{name}_{cell}") for cell in range(1, Cluster.cells))]


def in_each_cell(database_url, statement):
    """Returns the rows of all."""
    rows = []
    for url in cell_urls(database_url):
        with psycopg.connect(url) as connection:
            cursor = connection.execute(statement)
            rows += cursor.fetchall() if cursor.description else []
    return rows


@contextmanager
def _running(code, log, *, given=b"", **options):
    process = subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stderr=log, **options)
    try:
        with process.stdin:
            process.stdin.write(given)
        yield process
    finally:
        process.kill()
        process.wait()


@contextmanager
def running_api(database_url, folder, prelude=""):
    """Yields an Http signed in as root. The process runs the code in `prelude` first.

    The folder gets api.log, api.pid and the certificate authority.
    """
    with ThreadPoolExecutor(1) as thread:  # A test may have an event loop in this thread.
        thread.submit(asyncio.run, _found(database_url)).result()
    identity = Authority(folder / "authority").issue(folder / "api-tls")
    (port,) = free_ports(1)
    environment = os.environ | {
        "KESTREL_DATABASE_URL": database_url,
        "KESTREL_LISTEN": f"127.0.0.1:{port}",
        "KESTREL_CA_FILE": str(identity.ca_file),
        "KESTREL_TLS_CERT": str(identity.cert_file),
        "KESTREL_TLS_KEY": str(identity.key_file),
    }
    with ExitStack() as stack:
        log = stack.enter_context((folder / "api.log").open("w"))
        process = stack.enter_context(_running(prelude + _SERVE, log, env=environment))
        (folder / "api.pid").write_text(str(process.pid))
        for cell, url in enumerate(cell_urls(database_url) if Cluster.cells > 1 else ()):
            log = stack.enter_context((folder / f"steward-{cell}.log").open("w"))
            stack.enter_context(_running(_STEWARD, log, given=url.encode()))
        wait_for_port(port, process)
        yield Http(f"https://127.0.0.1:{port}", identity.ca_file).log_in("root", ROOT_PASSWORD)


@contextmanager
def locked(url, table):
    """Yields a function that returns once a transaction is waiting."""
    with ExitStack() as stack:
        connections = [stack.enter_context(psycopg.connect(each)) for each in cell_urls(url)]

        def await_waiter():
            while not connections[0].execute(WAITING).fetchone()[0]:
                time.sleep(0.01)

        for connection in connections:
            connection.execute(f"LOCK TABLE {table}")
        yield await_waiter
