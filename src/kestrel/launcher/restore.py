"""Restores a backup under a cluster that may be running."""

import csv
from collections import Counter
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure.restore import pause_deletion
from kestrel.catalogue.grid import ledger, settings, stores
from kestrel.catalogue.people import access, passwords, revocations
from kestrel.catalogue.restoring import newer, replaced, reports, reprieves
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable
from kestrel.catalogue.views import feed
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher import backup
from kestrel.launcher.credentials import new_password, write_client_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.plan import Plan
from kestrel.launcher.postgres import ADMIN, connected, quoted, with_database
from kestrel.launcher.swap import swapping
from kestrel.model.accounts import ROOT
from kestrel.model.settings import DELETE_TOKEN_LIFE, TOKEN_ISSUER

_HEADING = ",".join(newer.Lost._fields) + "\n"


class Comparison(NamedTuple):
    notes: list[str]  # On what differs from the backup.
    lost: Counter[str]  # By kind.
    lost_list: str | None  # The file that names them.


async def restore(plan: Plan, directory: Directory, folder: Path) -> tuple[str, Comparison]:
    """Loads a dump beside the catalogue, and swaps the two in one step. Returns the old database's new name."""
    backup.verify(folder)
    if not plan.catalogue or not plan.founding:
        raise LaunchError("Restore on a machine that has a catalogue node.")
    url = plan.catalogue.url(directory)
    live, stamp = unquote(urlsplit(url).path[1:]), f"{datetime.now(UTC):%Y%m%d_%H%M%S}"
    staged, retired = f"{live}_restoring_{stamp}", f"{live}_until_{stamp}"
    admin_url = plan.catalogue.admin_url(directory) or with_database(url, ADMIN)
    async with connected(admin_url) as admin:
        owner = await admin.fetchval("SELECT datdba::regrole::text FROM pg_database WHERE datname = $1", live)
        await _drop_abandoned(admin, live)
        await admin.execute("SELECT pg_advisory_lock(hashtext($1))", staged)
        await admin.execute(f"CREATE DATABASE {quoted(staged)} OWNER {owner} TEMPLATE template0")
        try:
            await _load(folder, staged_url := with_database(url, staged), plan)
            async with swapping(admin_url, url, live, staged, retired), replaced.opened(url) as old:
                kept = await _root_password(old, plan.founding.root_password, directory)
                notes = await _take_over(old, staged_url, retired, password := kept or new_password())
        finally:
            with suppress(asyncpg.InterfaceError):
                await admin.execute(f"DROP DATABASE IF EXISTS {quoted(staged)} WITH (FORCE)")
    if not kept:
        write_client_config(directory, plan.api_urls, password, replace_login=True)
    comparison = await compare(url, directory)
    comparison.notes[:0] = notes
    if not kept:
        comparison.notes.append(f"root has a new password, which is in {directory.client_config}.")
    return retired, comparison


async def compare(url: str, directory: Directory) -> Comparison:
    """Spares what the replaced catalogue had spared, and lists what the backup lacks. Only then may deletion resume."""
    notes: list[str] = []
    lost: Counter[str] = Counter()
    path = None
    with closing(Database(url, "restore", size=1)) as db:
        for one in await db.read(ledger.uncompared):
            try:
                async with replaced.opened(with_database(url, one.replaced)) as old:
                    await old.bring_up_to_date()
                    notes += await reprieves.repeat(db, old, one)
                    if not path:
                        write_private(path := directory.root / f"lost-{one.at:%Y%m%d_%H%M%S}.csv", _HEADING)
                    with path.open("a", newline="") as file:
                        table = csv.writer(file, lineterminator="\n")
                        async for thing in newer.lost(db, old, one):
                            table.writerow(thing)
                            lost[thing.kind] += 1
            except Unreadable as error:
                notes.append(
                    f"The replaced catalogue {one.replaced} cannot be read ({error}), so what was lost is not known. "
                    "Repeat whatever has spared data since the backup, such as the undoing of erasures."
                )
            await db.run(partial(ledger.note_compared, restore=one))
    return Comparison(notes, lost, str(path) if path else None)


async def _drop_abandoned(admin: asyncpg.Connection, live: str) -> None:
    """What restores had loaded when they were killed. One that is running holds the lock of its database's name."""
    for (name,) in await admin.fetch(
        "SELECT datname FROM pg_database WHERE starts_with(datname, $1)", f"{live}_restoring_"
    ):
        if await admin.fetchval("SELECT pg_try_advisory_lock(hashtext($1))", name):
            await admin.execute(f"DROP DATABASE IF EXISTS {quoted(name)} WITH (FORCE)")


async def _load(folder: Path, url: str, plan: Plan) -> None:
    """The backup may come from another cluster."""
    assert plan.founding
    await backup.load(folder, url)
    await migrate(url)
    with closing(Database(url, "restore", size=1)) as database:
        async with database.snapshot() as tx:  # It has no time limit, and the history may take hours to renumber.
            await settings.change(tx, {TOKEN_ISSUER.key: plan.founding.contents.settings[TOKEN_ISSUER.key]})
            await access.revoke_all(tx)  # Some may have been revoked since the backup.
            await feed.restart(tx)
            known = plan.standins.keys() & (await stores.hold(tx)).keys()
            await stores.save(tx, {name: {"url": plan.standins[name].url(plan.host)} for name in known})
            await stores.state_kinds(tx, plan.standin_kinds())
            await tx.flush()
            await tx.execute("ANALYZE")


async def _take_over(old: Replaced, staged_url: str, retired: str, root_password: str) -> list[str]:
    """What must be in force from the first moment. The cluster waits meanwhile, so none of it grows with the data."""
    token_life, unfinished, backups, rights, notes = timedelta(), [], [], None, []
    with suppress(Unreadable):
        token_life = await old.read(_delete_token_life)
    with suppress(Unreadable):
        unfinished = await old.read(ledger.uncompared)
    with suppress(Unreadable):
        backups = await old.read(reports.listed)
    try:
        rights = await old.read(revocations.read)
    except Unreadable as error:
        notes = [f"Who had access cannot be read from the replaced catalogue ({error}), so repeat the revocations."]
    password_hash = await passwords.hashed(root_password)

    async def work(tx: Tx) -> list[str]:
        await access.set_password(tx, ROOT, password_hash)
        await pause_deletion(tx, token_life)
        await ledger.begin(tx, retired, unfinished)
        await reports.replace(tx, backups)
        return await revocations.repeat(tx, rights) if rights else notes

    with closing(Database(staged_url, "restore", size=1)) as database:
        return await database.run(work, long=True)


async def _root_password(old: Replaced, first: str, directory: Directory) -> str | None:
    """The one in the cluster's folder, unless it was changed since or the replaced catalogue cannot say."""
    with suppress(Unreadable):
        current = await old.read(lambda tx: tx.value("SELECT password_hash FROM identities WHERE name = $1", ROOT))
        for password in filter(None, (first, read_rucio_config(directory.client_config).password)):
            if await passwords.matches(current, password.encode()):
                return password
    return None


async def _delete_token_life(tx: Tx) -> timedelta:
    text = await tx.value("SELECT value FROM settings WHERE key = $1", DELETE_TOKEN_LIFE.key)
    return DELETE_TOKEN_LIFE.parse(text or DELETE_TOKEN_LIFE.default)
