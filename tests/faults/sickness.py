"""Faults that leave a machine alive: a disk that hangs or crawls, a frozen migration, and overload."""

import asyncio
import fcntl
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import asyncpg

from kestrel.catalogue.db import migrate

_FREEZE, _THAW = 0xC0045877, 0xC0045878  # FIFREEZE and FITHAW.
_CRAWL_STEP = 0.75  # Seconds between the moments in which a crawling disk takes writes.
_MARK = "SELECT pg_sleep(0.2)"
_FORGET = "DELETE FROM migrations WHERE name LIKE '9999%'"  # So that the running processes still know the schema.
_SPIN = "while True: pass"
_WRITE = """
import os, sys, tempfile
with tempfile.TemporaryFile(buffering=0, dir=sys.argv[1]) as file:
    block = os.urandom(32 << 20)
    while True:
        os.pwrite(file.fileno(), block, 0)
        os.fsync(file.fileno())
"""


def has_own_disk(folder):
    """Freezing any other disk would stop the test itself, or the whole machine."""
    return os.geteuid() == 0 and folder.stat().st_dev not in {os.stat(other).st_dev for other in ("/", __file__)}


@contextmanager
def hung_disk(folder):
    assert has_own_disk(folder)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, _FREEZE)
        try:
            yield
        finally:
            fcntl.ioctl(descriptor, _THAW)
    finally:
        os.close(descriptor)


@contextmanager
def crawling_disk(folder):
    over = threading.Event()

    def crawl():
        while not over.is_set():
            with hung_disk(folder):
                over.wait(_CRAWL_STEP)
            time.sleep(0.005)

    (thread := threading.Thread(target=crawl)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def _running(*arguments, **options):
    with subprocess.Popen([sys.executable, *map(str, arguments)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def overload(folder):
    """Eight spinning processes for each core, and eight that write as fast as the disk allows."""
    with ExitStack() as stack:
        for script in [_SPIN] * 8 * len(os.sched_getaffinity(0)) + [_WRITE] * 8:
            stack.enter_context(_running("-c", script, folder, start_new_session=True))
        yield


@contextmanager
def frozen_migration(url):
    with tempfile.TemporaryDirectory() as folder:
        (script := Path(folder, f"9999_{time.time_ns()}.sql")).write_text(f"{_MARK}; {_FORGET}")
        with _running("-m", __name__, script, env=os.environ | {"KESTREL_DATABASE_URL": url}):
            yield


async def _migrate_and_freeze(script):
    execute = asyncpg.Connection.execute

    async def freezing(connection, statement, *arguments):
        if _MARK in statement:
            asyncio.get_running_loop().call_later(0.05, os.kill, os.getpid(), signal.SIGSTOP)
        return await execute(connection, statement, *arguments)

    asyncpg.Connection.execute = freezing
    migrate.MIGRATIONS.append(script)
    with suppress(OSError, asyncpg.PostgresError):  # Another fault has taken the catalogue away.
        await migrate.migrate(os.environ["KESTREL_DATABASE_URL"])


if __name__ == "__main__":
    asyncio.run(_migrate_and_freeze(Path(sys.argv[1])))
