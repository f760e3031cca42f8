"""Up to version 0.4, a disk that was put back could rejoin from the backup with a hole in its history.

Its position is right, and only its pages differ. So a group that can have such a node is compared once, before it is
migrated. A table in the server's own database, which no restore replaces, says that this is done or needless.
"""

import asyncio
import logging
from contextlib import AsyncExitStack, suppress

import asyncpg

from kestrel.catalogue.db.migrate import settle_crossings
from kestrel.launcher.database.postgres import OWNER, connected, with_database
from kestrel.launcher.ha import digests, eras, words
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES, Node, ask_patroni
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)

_DONE = "SELECT to_regclass('nodes_compared') IS NOT NULL"
_NOTE = "SELECT pg_advisory_xact_lock(0); CREATE TABLE IF NOT EXISTS nodes_compared ()"
_HAD_BACKUP = "SELECT to_regclass('backup_series') IS NOT NULL"
# A founding applies all migrations at once, and 2020 was the last of version 0.5.
_FOUNDED_BEFORE_0_5 = """SELECT count(*) > 0 AND NOT coalesce(bool_or(name LIKE '2020%'), false) FROM migrations
    WHERE applied_at = (SELECT applied_at FROM migrations ORDER BY name LIMIT 1)"""
_SEQUENCES = "SELECT format('%I.%I', schemaname, sequencename), last_value FROM pg_sequences WHERE last_value > 0"
_PASS = "SELECT setval($1::text::regclass, $2) WHERE coalesce(pg_sequence_last_value($1::text::regclass), 0) < $2"
_BEGINS = (
    "This catalogue ran with a backup under Kestrel 0.4 or earlier, so a node may lack writes. It stays closed until "
    "the machine of %s has compared all three, and rebuilt the indexes. See docs/upgrading.md."
)
_DIFFER = (
    "The catalogue stays closed, since its nodes differ. Stop the two that lack writes, and run `kestrel take-over` on "
    "the sound one. See docs/upgrading.md.\n%s"
)


async def may_have_one(admin_url: str) -> bool:
    async with connected(admin_url) as admin:
        if await admin.fetchval(_DONE) or not await admin.fetchval(_HAD_BACKUP):
            return False
    return await is_older_than_0_5(with_database(admin_url, OWNER))


async def is_older_than_0_5(url: str) -> bool:
    with suppress(asyncpg.UndefinedTableError):
        async with connected(url) as connection:
            return bool(await connection.fetchval(_FOUNDED_BEFORE_0_5))
    return False


async def rule_out(nodes: dict[str, Node], admin_url: str, url: str) -> None:
    """Returns once no node can have one. `nodes` are this machine's."""
    if not await may_have_one(admin_url):
        return await _note(admin_url)
    era = eras.of(next(iter(nodes.values())))
    name = NODE_NAMES[0] if era.stage is eras.Stage.WHOLE else era.heir
    log.warning(_BEGINS, next(iter(nodes.values())).directory.program(name))
    async with asyncio.TaskGroup() as tasks:
        working = [tasks.create_task(_keep_trying(nodes[name], admin_url, url))] if name in nodes else []
        while not await _is_done(admin_url):  # Perhaps by a take-over.
            await asyncio.sleep(1)
        for task in working:
            task.cancel()


async def conclude(admin_url: str) -> None:
    """On a primary whose tables are sound. A later write mends a table's page, and may leave the hole in an index."""
    async with connected(with_database(admin_url, OWNER)) as connection:
        for (table,) in await connection.fetch(digests.TABLES):
            try:
                await connection.execute(f"REINDEX TABLE {table}")
            except asyncpg.UniqueViolationError as error:
                log.warning("The indexes of %s are left as they are: %s", table, error)
    await _note(admin_url)


async def _note(admin_url: str) -> None:
    async with connected(admin_url) as admin:
        if not await admin.fetchval(_DONE):
            await admin.execute(_NOTE)


async def _is_done(admin_url: str) -> bool:
    with suppress(*words.SERVER_ERRORS):
        async with connected(admin_url) as admin:
            return bool(await admin.fetchval(_DONE, timeout=5))
    return False


async def _keep_trying(node: Node, admin_url: str, url: str) -> None:
    alike = set[str]()
    while True:
        try:
            async with connected(url) as connection:
                await settle_crossings(url, connection)
            if eras.is_whole(node):  # In an interim the others are clones.
                await _compare_all(node, alike)
            return await conclude(admin_url)
        except (*words.SERVER_ERRORS, ServiceUnavailable) as error:
            log.warning("The comparison of the nodes is tried again: %s", error)
            await asyncio.sleep(2)


async def _compare_all(node: Node, alike: set[str]) -> None:
    """Each is read only as a standby, since reading a primary with a hole would pass that on."""
    while True:
        view = await wait_until_redundant(node, NODE_NAMES)
        [primary] = [each for each in node.group if each.name == view.leader]
        if not (standbys := set(NODE_NAMES) - {primary.name}) <= alike:
            if found := await digests.differences(node, primary, read_primary=False):
                log.warning(_DIFFER, "\n".join(found))
                await asyncio.Event().wait()
            alike |= standbys
        elif primary.name not in alike:
            async with node.session(60) as session:
                roles = {"leader": primary.name, "candidate": view.synchronous}
                await ask_patroni(session, primary, "POST", "switchover", roles)
            await asyncio.sleep(1)
        else:
            async with AsyncExitStack() as stack:  # Nodes differ in their sequences anyway, so the highest counts.
                servers = {each.name: await digests.connect(node, each, stack) for each in node.group}
                for standby in standbys:
                    reached = await servers[standby].fetch(_SEQUENCES)
                    await servers[primary.name].executemany(_PASS, map(tuple, reached))
            return
