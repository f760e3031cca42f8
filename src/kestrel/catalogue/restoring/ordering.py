"""Packs and blocks of metadata are indexes of Kestrel's own, in the order of the database that wrote them.

PostgreSQL builds its indexes anew when it loads a dump, and this does the same for those.
"""

import asyncpg

from kestrel.catalogue.db.statements import statements_beside

SQL = statements_beside(__file__)


async def follow_database(connection: asyncpg.Connection) -> None:
    """Nothing else may be using it. Only what is out of order is written."""
    await connection.execute(SQL.packs)
    await connection.execute(SQL.metadata)
