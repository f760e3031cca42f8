"""A real PostgreSQL on which each test gets a database of its own."""

import asyncio
import secrets
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg

from kestrel.launcher import postgres
from kestrel.launcher.ports import free_ports


async def _wait_for(server):
    connection = await asyncio.wait_for(postgres.connect_when_accepting(server.url()), 60)
    await connection.close()


@contextmanager
def running_server(folder):
    server = postgres.Server(folder / "data", free_ports(1)[0], secrets.token_hex(16))
    with (folder / "postgres.log").open("w") as log:
        process = subprocess.Popen(server.prepare(postgres.Sizing()), stdout=log, stderr=log)
    try:
        with ThreadPoolExecutor(1) as thread:  # A test may have an event loop in this thread.
            thread.submit(asyncio.run, _wait_for(server)).result()
        yield server
    finally:
        process.send_signal(signal.SIGQUIT)
        process.wait()


@contextmanager
def fresh_database(server):
    """Yields the URL of an empty database."""
    name = f"test_{secrets.token_hex(6)}"
    with psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {name}")
        try:
            yield server.url(name)
        finally:
            admin.execute(f"DROP DATABASE {name} WITH (FORCE)")
