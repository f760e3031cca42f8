"""A deposed primary still answers. Only a commit that has reached the synchronous standby shows that it is not one."""

import asyncpg

FENCE = "SELECT pg_logical_emit_message(true, 'f', '')"
# A commit that waits for no standby shows only that the disk works. An operator's own may fail over in any way.
FENCE_IF_REPLICATED = """SELECT CASE WHEN current_setting('synchronous_standby_names') <> ''
    OR EXISTS (SELECT FROM own_server) THEN pg_logical_emit_message(true, 'f', '') ELSE '0/0' END"""


def drop_if_unreplicated(connection: object, message: asyncpg.PostgresLogMessage) -> None:
    """The warning has no code of its own, and its words are translated. Its source file is the same everywhere."""
    if message.as_dict().get("server_source_filename") == "syncrep.c" and isinstance(connection, asyncpg.Connection):
        connection.terminate()


def require_replicated(connection: asyncpg.Connection) -> None:
    """After a commit. One whose wait was cancelled warns, and then reports success all the same."""
    if connection.is_closed():
        raise ConnectionError("no standby confirmed the commit")
