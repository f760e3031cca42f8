"""Restores a backup under a cluster that may be running."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

import asyncpg

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db import acknowledged
from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure.restore import forget_doubtful, pause_deletion
from kestrel.catalogue.grid import settings, stores
from kestrel.catalogue.grid.ledger import Earlier
from kestrel.catalogue.people import access
from kestrel.catalogue.policy import quotas
from kestrel.catalogue.restoring import in_place, ordering, origins, replaced, reports, stamps
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable, attempt
from kestrel.catalogue.views import feed, webhooks
from kestrel.launcher.database import logins, root_password
from kestrel.launcher.database.one_primary import one_primary
from kestrel.launcher.database.postgres import ADMIN, connected, quoted, with_database
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.restoring import backing_up, backup
from kestrel.launcher.restoring.past import Past
from kestrel.launcher.restoring.restoring_cells import Fellowship
from kestrel.launcher.restoring.swap import swapping
from kestrel.model.errors import KestrelError
from kestrel.model.settings import DELETE_TOKEN_LIFE, TOKEN_ISSUER

_OWNER = "SELECT coalesce((SELECT datdba::regrole::text FROM pg_database WHERE datname = $1), quote_ident($2))"
_NAMED = "SELECT datname FROM pg_database WHERE starts_with(datname, $1)"
_ANY_TEXT = "TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER libc LOCALE 'C'"  # Whatever the server's default.
_AGAIN = "The restore was not confirmed: run it again."
_NOT_WHOLE = "The backup's latest moment could not be loaded whole, so not all losses are known"
_STAMP = "%Y%m%d_%H%M%S"


class Circumstances(NamedTuple):
    trusted: bool = False  # The operator says that nothing was undone or revoked unknown to the catalogues here.
    unseen: bool = False  # The backup goes further than this server has ever been.
    later: Sequence[Path] = ()  # Dumps of later moments to compare with, the oldest first.
    # For the server's administrator's database. It is told whether all that was given could be read.
    record: Callable[[bool, asyncpg.Connection], Awaitable[None]] | None = None


Swap = Callable[[], Awaitable[tuple[str | None, list[str]]]]  # Returns the old database's new name, and notes.


@asynccontextmanager
async def staged_beside(
    plan: Plan, directory: Directory, folder: Path | None, given: Circumstances, cells: Fellowship
) -> AsyncIterator[Swap]:
    """Loads a dump beside the directory's cell, or an empty one. What it yields swaps the two in one step."""
    if folder:
        backup.verify(folder)
    group = plan.groups(directory)[directory.cell]
    live = unquote(urlsplit(group.url).path[1:])
    admin_url = group.admin_url or with_database(group.url, ADMIN)
    async with one_primary(admin_url, _AGAIN) as one, connected(admin_url := one.url(admin_url)) as admin:
        url = one.url(group.url)
        owner = await admin.fetchval(_OWNER, live, logins.acts_as(unquote(urlsplit(url).username or "")))
        await _drop_abandoned(admin, live)
        now = await _own_second(admin, live)
        staged, retired = f"{live}_restoring_{now:{_STAMP}}", f"{live}_until_{now:{_STAMP}}"
        later = {str(number or ""): dump for number, dump in enumerate(given.later)}
        names = {staged: live} | {f"{staged}_b{number}": f"{retired}_backup{number}" for number in later}

        async def swap() -> tuple[str | None, list[str]]:
            record = partial(given.record, not unread) if given.record else None
            unblock = partial(cells.void_orphans, group.cell)
            async with swapping(admin_url, url, live, retired, names, record, unblock), AsyncExitStack() as stack:
                old = None
                with suppress(Unreadable):
                    old = await stack.enter_async_context(replaced.opened(url))
                notes = await _take_over(past, old, staged_url, plan, directory, cells)
            if unread:
                notes.insert(0, f"{_NOT_WHOLE}: {unread}")
            return retired if old else None, notes

        try:
            for name in names:
                await admin.execute("SELECT pg_advisory_lock(hashtext($1))", name)
                await admin.execute(f"CREATE DATABASE {quoted(name)} OWNER {owner} {_ANY_TEXT}")
            staged_url = with_database(url, staged)
            migrated = await _load(folder, staged_url, partial(cells.set_apart, group.cell, empty=not folder))
            past = Past(retired, await _kept_databases(admin, live), given.trusted, given.unseen, migrated)
            unread: str | None = None
            for number, dump in later.items():
                entry = Earlier(names[name := f"{staged}_b{number}"], now, covered=True)
                unread = await _load_later(dump, with_database(url, name), past, entry) or unread
            await past.read_earlier(url, staged_url)
            yield swap
        except BaseException:
            with suppress(*CONNECTION_ERRORS):  # The next restore drops them, then.
                for name in () if one.deposed else names:
                    await admin.execute(f"DROP DATABASE IF EXISTS {quoted(name)} WITH (FORCE)")
            raise


async def _open(url: str) -> list[str]:
    """Makes a loaded dump fit to be read. Returns the migrations that it lacked."""
    migrated = await migrate(url)
    async with connected(url) as connection:
        await ordering.follow_database(connection)
    return migrated


async def _load_later(folder: Path, url: str, past: Past, entry: Earlier) -> str | None:
    """Returns why not all of it could be read. It may hold the very damage that is being undone."""
    failure = None
    try:
        await backup.load(folder, url)
        await _open(url)
    except (KestrelError, asyncpg.PostgresError) as error:
        failure = str(error).splitlines()[-1]
    return failure if await past.add_later_moment(url, entry) else failure or "It does not say who had access."


async def _kept_databases(admin: asyncpg.Connection, live: str) -> list[Earlier]:
    """The replaced catalogues on this server, known by their names, in case the live one's record of them is gone."""
    found = []
    for (name,) in await admin.fetch(_NAMED, prefix := f"{live}_until_"):
        with suppress(ValueError):
            at = datetime.strptime(name.removeprefix(prefix).partition("_backup")[0], _STAMP).replace(tzinfo=UTC)
            found.append(Earlier(name, at, covered=True))
    return found


async def _own_second(admin: asyncpg.Connection, live: str) -> datetime:
    """The first from now on after which no other restore, running or done, has named its databases."""
    now = datetime.now(UTC)
    while True:
        alone = await admin.fetchval("SELECT pg_try_advisory_lock(hashtext($1))", f"{live}_restoring_{now:{_STAMP}}")
        if alone and not await admin.fetch(_NAMED, f"{live}_until_{now:{_STAMP}}"):
            return now
        now += timedelta(seconds=1)


async def _drop_abandoned(admin: asyncpg.Connection, live: str) -> None:
    """What restores had loaded when they were killed. One that is running holds the lock of its database's name."""
    for (name,) in await admin.fetch(_NAMED, f"{live}_restoring_"):
        if await admin.fetchval("SELECT pg_try_advisory_lock(hashtext($1))", name):
            await admin.execute(f"DROP DATABASE IF EXISTS {quoted(name)} WITH (FORCE)")


async def _load(folder: Path | None, url: str, set_apart: Callable[[str], Awaitable[None]]) -> list[str]:
    """The backup may come from another cluster. Returns the migrations that it lacked."""
    if folder:
        await backup.load(folder, url)
    migrated = await _open(url)
    async with connected(url) as connection:
        await connection.execute(in_place.UNWATCH)
    await set_apart(url)
    with closing(Database(url, "restore", size=1)) as database:
        async with database.snapshot() as tx:  # It has no time limit, and the history may take hours to renumber.
            if not tx.grid.cell:
                await access.revoke_all(tx)  # Some may have been revoked since the backup.
            await origins.record(tx, had_clock=stamps.FIRST_WITH_A_CLOCK not in migrated)
            await feed.renumber(tx)
            await quotas.count_anew(tx)
            await tx.flush()
            await tx.execute("ANALYZE")
    return migrated


async def _take_over(
    past: Past, old: Replaced | None, staged_url: str, plan: Plan, directory: Directory, cells: Fellowship
) -> list[str]:
    """What must be in force from the first moment. The cluster waits meanwhile, so none of it grows with the data."""
    await past.read_live(old)
    last_event = await attempt(old, feed.last_id)
    unconfirmed = await past.unconfirmed_uploads(old, staged_url)
    in_grid = (
        partial(_in_later_cell, unconfirmed=unconfirmed)
        if directory.cell
        else await _in_first_cell(old, plan, directory, unconfirmed)
    )

    async def work(tx: Tx) -> list[str]:
        await feed.restart(tx, last_event)
        notes = await in_grid(tx) + await past.hand_on(tx)
        await origins.begin(tx)
        await tx.execute(acknowledged.BEGIN_LINE)
        if not plan.groups(directory)[directory.cell].admin_url:
            await in_place.watch(tx)
        await cells.close(tx)
        return notes

    with closing(Database(staged_url, "restore", size=1)) as database:
        await database.run(past.hand_on_clock, long=True)
    kept = await cells.take_latest_grid(directory.cell, staged_url)
    with closing(Database(staged_url, "restore", size=1)) as database:  # Its first write sets that clock going.
        if not directory.cell:  # Their kinds tell for how long deletion must pause.
            await database.run(partial(_move_stand_ins, plan=plan))
        return kept + await database.run(work, long=True)


async def _in_later_cell(tx: Tx, unconfirmed: set[int]) -> list[str]:
    await forget_doubtful(tx, unconfirmed)
    return []


async def _in_first_cell(
    old: Replaced | None, plan: Plan, directory: Directory, unconfirmed: set[int]
) -> Work[list[str]]:
    assert plan.founding
    backups, stated = await attempt(old, reports.listed), await attempt(old, _settings)
    own_webhooks = await attempt(old, webhooks.sending) or []
    founding, password_hash = plan.founding.contents.settings, await root_password.renew(directory)

    async def work(tx: Tx) -> list[str]:
        # Failing the replaced catalogue's word, the backup's is the newest, if it is this cluster's.
        own = stated is None and await root_password.is_known(tx, plan, directory)
        issuer = (stated or (tx.grid.settings if own else founding)).get(TOKEN_ISSUER.key) or plan.api_url
        notes = [f"{TOKEN_ISSUER.key} is {issuer}, and not the backup's {tx.grid[TOKEN_ISSUER]}."]
        notes *= issuer != tx.grid[TOKEN_ISSUER]
        await settings.change(tx, {TOKEN_ISSUER.key: issuer})
        token_life = (stated or founding).get(DELETE_TOKEN_LIFE.key, DELETE_TOKEN_LIFE.default)
        await pause_deletion(tx, DELETE_TOKEN_LIFE.parse(token_life), unconfirmed)
        await access.enter_root(tx, password_hash)
        await reports.replace(tx, backups or [])
        if job := backing_up.job(plan, directory):  # Other machines' backups enter themselves, if they are running.
            await reports.expect(tx, job.writer, str(job.folder), job.every)
        return notes + await webhooks.pause_others(tx, own_webhooks) + await draining.doubt_deaths(tx)

    return work


async def _move_stand_ins(tx: Tx, plan: Plan) -> None:
    """The backup's stand-ins become this cluster's of the same names. A real store keeps its address."""
    held, urls = await stores.hold(tx), await stores.stand_in_urls(tx)
    known = [name for name, one in plan.standins.items() if name in held and one.may_be(held[name], urls)]
    await stores.save(tx, {name: {"url": plan.standins[name].url(plan.host)} for name in known})
    await stores.note_stand_ins(tx, plan.standin_kinds())


async def _settings(tx: Tx) -> dict[str, str]:
    return {row["key"]: row["value"] for row in await tx.rows("SELECT key, value FROM settings")}
