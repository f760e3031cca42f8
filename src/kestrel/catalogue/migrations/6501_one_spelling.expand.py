"""The two spellings of a certificate's subject were two people. 0.6 knows the one that is left."""

import asyncpg

from kestrel.catalogue.migrations.frozen import twins


async def upgrade(connection: asyncpg.Connection) -> None:
    await twins.merge(connection)
