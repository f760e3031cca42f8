"""Just before Patroni promotes a standby, it takes whatever more WAL the other standby has.

That WAL was never acknowledged, so nothing is lost without it. But a standby that is ahead of the new primary must
be rewound before it can follow, and until then nobody is there to confirm a commit.
"""

import asyncio
import sys
from contextlib import suppress
from urllib.parse import quote, urlencode

import asyncpg

_ASKING_SECONDS = 1
_FETCHING_SECONDS = 3
_POSITION = "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) WHERE pg_is_in_recovery()"
# The segment that ends at or holds that position, on the latest timeline, and its content up to there.
_WAL_BEFORE = """SELECT name, sha256(pg_read_binary_file('pg_wal/' || name, 0, last % 16777216 + 1))
    FROM pg_ls_waldir(), (SELECT $1::bigint - 1) AS byte(last)
    WHERE name ~ '^[0-9A-F]{24}$' AND lower(right(name, 16))
        = lpad(to_hex(last >> 32), 8, '0') || lpad(to_hex(last >> 24 & 255), 8, '0')
    ORDER BY name DESC LIMIT 1"""
_FOLLOW = "SELECT format('ALTER SYSTEM SET primary_conninfo = %L', $1::text)"


async def catch_up(own_url: str, other_urls: list[str]) -> None:
    async with asyncio.timeout(_ASKING_SECONDS):
        url, other, goal = await _other_standby(other_urls)
        own = await asyncpg.connect(own_url)
        if (position := await own.fetchval(_POSITION)) >= goal:
            return
    async with asyncio.timeout(_FETCHING_SECONDS):  # A receiver writes its segment again from the start.
        ours, theirs = await asyncio.gather(*(each.fetchrow(_WAL_BEFORE, position) for each in (own, other)))
    if not ours or ours != theirs:
        raise ValueError("its history is not this node's")
    try:
        async with asyncio.timeout(_FETCHING_SECONDS):
            await _configure(own, await own.fetchval(_FOLLOW, url), "ALTER SYSTEM SET primary_slot_name = ''")
            while await own.fetchval(_POSITION) < goal:
                await asyncio.sleep(0.02)
        print("Took the last WAL from the other standby.", flush=True)
    finally:
        await _configure(own, "ALTER SYSTEM RESET primary_conninfo", "ALTER SYSTEM RESET primary_slot_name")


async def _other_standby(urls: list[str]) -> tuple[str, asyncpg.Connection, int]:
    async def ask(url: str) -> tuple[str, asyncpg.Connection, int] | None:
        with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
            if position := await (connection := await asyncpg.connect(url)).fetchval(_POSITION):
                return url, connection, position
        return None

    for answer in asyncio.as_completed([ask(url) for url in urls]):
        if found := await answer:
            return found
    raise ConnectionError("no other standby is up")


async def _configure(connection: asyncpg.Connection, *statements: str) -> None:
    for statement in (*statements, "SELECT pg_reload_conf()"):
        await connection.execute(statement, timeout=_ASKING_SECONDS)


def main(password_file: str, ca_file: str, *addresses: str) -> None:
    """The addresses are HOST:PORT of this node, and of the others."""
    query = urlencode({"passfile": password_file, "sslmode": "verify-full", "sslrootcert": ca_file}, quote_via=quote)
    own, *others = (f"postgresql://postgres@{address}/postgres?{query}" for address in addresses)
    try:
        asyncio.run(catch_up(own, others))
    except Exception as error:  # Any failure of ours would make Patroni give up the promotion.
        print(f"Promoting without the other standby's WAL: {error!r}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
