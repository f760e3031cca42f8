"""0.6 may have entered subjects meanwhile. And no revocation list could end a token that it gave for a certificate."""

import asyncpg

from kestrel.catalogue.migrations.frozen import twins

UNKNOWN = """
DELETE FROM tokens WHERE identity = ANY(ARRAY(
    SELECT id FROM identities WHERE is_certificate(name, password_hash) AND authority IS NULL))
"""


async def upgrade(connection: asyncpg.Connection) -> None:
    await twins.merge(connection)
    await connection.execute(UNKNOWN)
