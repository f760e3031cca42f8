"""A new API process does not take its own slow connecting for an outage."""

from tests.support.api import running_api

# As on a busy machine, a new connection is slow, and a call lasts long enough to have the catalogue watched.
SLOWED = """
import asyncio
from kestrel.catalogue.db.connections import Pool
from kestrel.api.routes.people.signing_in import access

async def connect(pool, connect=Pool.connect):
    await asyncio.sleep(0 if pool.cell else 2)
    return await connect(pool)

async def mint(tx, *more, mint=access.mint):
    await tx.execute("SELECT pg_sleep(2)")
    return await mint(tx, *more)

Pool.connect, access.mint = connect, mint
"""


def test_its_first_slow_call_is_answered(catalogue_url, tmp_path):
    with running_api(catalogue_url, tmp_path, SLOWED) as root:
        assert root.acting_as("root").token
