"""Stops a crossing after one of its steps. As a program, it makes one that writes a row in each cell."""

import asyncio
import os
import signal
import sys
from contextlib import asynccontextmanager, contextmanager
from unittest.mock import patch
from uuid import uuid4

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.daemons.steward import settle_crossings

# Of a crossing of three cells: the words of a statement, and how many such have been answered.
STEPS = {
    "verdict written": ("idle_in_transaction_session_timeout = '3s'", 1),
    "one prepared": ("PREPARE TRANSACTION", 1),
    "all prepared": ("PREPARE TRANSACTION", 2),
    "leader committed": ("EXECUTE fence; COMMIT", 1),
    "one committed": ("COMMIT PREPARED", 1),
    "all committed": ("COMMIT PREPARED", 2),
}
DECIDED = list(STEPS)[3:]
_LEFT = """SELECT (SELECT count(*) FROM pg_prepared_xacts WHERE database = current_database()),
    (SELECT count(*) FROM verdicts)"""


@contextmanager
def after(step, act):
    """Awaits `act` once, just after that step of the next crossing. Its statements go one at a time."""
    words, wanted = STEPS[step]
    execute, turn, begun, count = asyncpg.Connection.execute, asyncio.Lock(), False, 0

    async def watched(connection, statement, *arguments):
        nonlocal begun, count
        begun = begun or STEPS["verdict written"][0] in statement
        if not begun or count >= wanted or words not in statement:
            return await execute(connection, statement, *arguments)
        async with turn:
            status = await execute(connection, statement, *arguments)
            if (count := count + 1) == wanted:
                await act()
            return status

    with patch.object(asyncpg.Connection, "execute", watched):
        yield


def writing(*numbers, then=None):
    async def work(tx):
        for number in numbers:
            await (await tx.at(number)).execute("INSERT INTO erasure_requests VALUES ($1)", uuid4())
        if then:
            await then(tx)

    return work


async def written(dbs):
    return [await db.read(lambda tx: tx.value("SELECT count(*) FROM erasure_requests")) for db in dbs]


async def left(dbs):
    """How many branches are prepared, and how many verdicts are kept."""
    return tuple(map(sum, zip(*[await db.read(lambda tx: tx.row(_LEFT)) for db in dbs], strict=True)))


async def settle(dbs):
    """Runs each cell's steward until nothing is left."""
    seen = [set() for _ in dbs]
    async with asyncio.timeout(120):
        while await left(dbs) != (0, 0):
            await asyncio.gather(*map(settle_crossings, dbs, seen))


@asynccontextmanager
async def frozen_crossing(url, step):
    """Yields a process that has stopped itself after that step. If it is let go on, it says how it ended."""
    environment = os.environ | {"KESTREL_DATABASE_URL": url}
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", __name__, step, env=environment, stdout=asyncio.subprocess.PIPE
    )
    try:
        assert await process.stdout.readline() == b"stopping\n"
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def _main(step):
    async def freeze():
        print("stopping", flush=True)
        os.kill(os.getpid(), signal.SIGSTOP)

    await (db := Database(os.environ["KESTREL_DATABASE_URL"])).refresh_grid()
    try:
        with after(step, freeze):
            await db.run(writing(*db.grid.cells))
        print("done")
    except Exception as error:
        print(type(error).__name__)


if __name__ == "__main__":
    asyncio.run(_main(sys.argv[1]))
