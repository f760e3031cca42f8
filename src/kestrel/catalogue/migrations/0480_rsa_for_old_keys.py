"""Gives each signing key of 0.1 its RSA part."""

import asyncpg

from kestrel.catalogue.migrations.frozen import keys


async def upgrade(connection: asyncpg.Connection) -> None:
    await keys.complete(connection)
