"""Backups of the catalogue, and restoring one under a cluster that may be running."""

import asyncio
import hashlib
import os
import shutil
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote, urlsplit

import asyncpg

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.primary import CONNECT_TIMEOUT, Lookout, servers_in
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import reprieves
from kestrel.catalogue.erasure.restore import pause_deletion
from kestrel.catalogue.grid import settings, stores
from kestrel.catalogue.people import access, passwords, revocations
from kestrel.catalogue.views import feed
from kestrel.client.private_files import move_durably, write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher import binaries
from kestrel.launcher.credentials import new_password, write_client_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.plan import Plan
from kestrel.launcher.postgres import ADMIN, connected
from kestrel.model.accounts import ROOT
from kestrel.model.grid import Grid
from kestrel.model.settings import DELETE_TOKEN_LIFE, TOKEN_ISSUER

_CHECKSUMS = "SHA256SUMS"  # pg_restore loads a table whose file is cut short without a word.
_JOBS = "--jobs=4"


class Restored(NamedTuple):
    replaced: str  # The old database's new name.
    notes: list[str]  # On what differs from the backup.


async def back_up(url: str, folder: Path) -> None:
    """One consistent view, taken while the cluster works. The folder appears only when it is complete."""
    if folder.exists():
        raise LaunchError(f"{folder} exists, and a backup is never overwritten. Name a new folder.")
    draft = folder.with_name(f"{folder.name}.partial-{os.getpid()}")
    try:
        async with migrate.held_off(url):
            await _run("pg_dump", url, "--format=directory", "--compress=lz4", _JOBS, f"--file={draft}")
        write_private(draft / _CHECKSUMS, _checksums(draft))
        move_durably(draft, folder)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


async def restore(plan: Plan, directory: Directory, folder: Path) -> Restored:
    """Loads the backup beside the catalogue, and swaps the two in one step."""
    if not (folder / _CHECKSUMS).is_file():
        raise LaunchError(f"{folder} is not a folder that `kestrel backup` made.")
    if damaged := set((folder / _CHECKSUMS).read_text().splitlines()) - set(_checksums(folder).splitlines()):
        raise LaunchError(f"{folder / min(damaged).split()[-1]} is damaged or missing, so nothing was changed.")
    if not plan.catalogue or not plan.founding:
        raise LaunchError("Restore on a machine that has a catalogue node.")
    url = plan.catalogue.url(directory)
    live, stamp = unquote(urlsplit(url).path[1:]), f"{datetime.now(UTC):%Y%m%d_%H%M%S}"
    staged, replaced = f"{live}_restoring_{stamp}", f"{live}_until_{stamp}"
    admin_url = plan.catalogue.admin_url(directory) or _with_database(url, ADMIN)
    async with connected(admin_url) as admin:
        owner = await admin.fetchval("SELECT datdba::regrole::text FROM pg_database WHERE datname = $1", live)
        await admin.execute(f"CREATE DATABASE {_quoted(staged)} OWNER {owner} TEMPLATE template0")
        try:
            root_password = await _current_root_password(url, plan.founding.root_password, directory)
            await _load(folder, _with_database(url, staged), plan, password := root_password or new_password())
            token_life = await _delete_token_life(url)
            await _pause(_with_database(url, staged), token_life)
            notes = await _repeat_withdrawals(url, _with_database(url, staged))
            await _swap(admin, admin_url, live, staged, replaced)
        finally:
            with suppress(asyncpg.InterfaceError):
                await admin.execute(f"DROP DATABASE IF EXISTS {_quoted(staged)} WITH (FORCE)")
    if not root_password:
        write_client_config(directory, plan.api_urls, password, replace_login=True)
        notes.append(f"root has a new password, which is in {directory.client_config}.")
    await _pause(url, token_life)  # Again, since the old catalogue went on deciding deletions until the swap.
    return Restored(replaced, notes)


async def _current_root_password(url: str, first: str, directory: Directory) -> str | None:
    """The one in the cluster's folder, unless it was changed since or the replaced catalogue cannot say."""
    with suppress(asyncpg.PostgresError):
        async with connected(url) as connection:
            current = await connection.fetchval("SELECT password_hash FROM identities WHERE name = $1", ROOT)
        for password in filter(None, (first, read_rucio_config(directory.client_config).password)):
            if await passwords.matches(current, password.encode()):
                return password
    return None


async def _load(folder: Path, url: str, plan: Plan, root_password: str) -> None:
    async def adapt(tx: Tx) -> None:
        """The backup may come from another cluster."""
        assert plan.founding
        await access.set_password(tx, ROOT, await passwords.hashed(root_password))
        await settings.change(tx, {TOKEN_ISSUER.key: plan.founding.contents.settings[TOKEN_ISSUER.key]})
        await access.revoke_all(tx)  # Some may have been revoked since the backup.
        await feed.restart(tx)
        known = plan.standins.keys() & (await stores.hold(tx)).keys()
        await stores.save(tx, {name: {"url": plan.standins[name].url(plan.host)} for name in known})

    await _run("pg_restore", url, "--exit-on-error", "--no-owner", "--no-acl", _JOBS, str(folder))
    await migrate.migrate(url)
    with closing(Database(url, "restore", size=1)) as database:
        await database.run(adapt, long=True)
        await database.run(lambda tx: tx.execute("ANALYZE"), long=True)


async def _delete_token_life(url: str) -> timedelta:
    """That of the catalogue that is being replaced, unless it is too damaged to say."""
    with suppress(asyncpg.PostgresError):
        async with connected(url) as connection:
            text = await connection.fetchval("SELECT value FROM settings WHERE key = $1", DELETE_TOKEN_LIFE.key)
            return DELETE_TOKEN_LIFE.parse(text or DELETE_TOKEN_LIFE.default)
    return timedelta()


async def _repeat_withdrawals(live_url: str, staged_url: str) -> list[str]:
    """Of access and of erasures."""
    with closing(Database(staged_url, "restore", size=1)) as database:
        orders = await database.run(reprieves.orders, long=True)
        try:
            async with connected(live_url) as connection, connection.transaction(isolation="repeatable_read"):
                live = Tx(connection, Grid(), "restore")
                rights, erasing = await revocations.read(live), await reprieves.read(live, orders)
        except asyncpg.PostgresError as error:
            return [
                f"The replaced catalogue cannot be read ({error}), "
                "so repeat the revocations, and the undoing of erasures, since the backup."
            ]
        notes = await database.run(lambda tx: revocations.repeat(tx, rights), long=True)
        return notes + await database.run(lambda tx: reprieves.repeat(tx, orders, erasing), long=True)


async def _pause(url: str, old_token_life: timedelta) -> None:
    with closing(Database(url, "restore", size=1)) as database:
        await database.run(lambda tx: pause_deletion(tx, old_token_life))


async def _swap(admin: asyncpg.Connection, admin_url: str, live: str, staged: str, replaced: str) -> None:
    """Renaming keeps new sessions out, and waits for the old ones to end, so those are ended meanwhile."""
    renames = [
        f"ALTER DATABASE {_quoted(old)} RENAME TO {_quoted(new)}" for old, new in ((live, replaced), (staged, live))
    ]
    async with connected(admin_url) as second:
        old = await second.fetchval("SELECT oid FROM pg_database WHERE datname = $1", live)
        renaming = asyncio.ensure_future(admin.execute("; ".join(renames)))
        while not (await asyncio.wait([renaming], timeout=0.05))[0]:
            await second.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datid = $1", old)
        renaming.result()


async def _at_primary(url: str) -> str:
    """libpq gives up at the first server that lacks the database, as a standby does just after it was made."""
    if len(servers_in(url)) < 2:
        return url
    with closing(Lookout(url, lambda: None)) as lookout:
        host, port = await asyncio.wait_for(lookout.primary(), CONNECT_TIMEOUT)
    parts = urlsplit(url)
    login, at, _ = parts.netloc.rpartition("@")
    return parts._replace(netloc=f"{login}{at}{f'[{host}]' if ':' in host else host}:{port}").geturl()


async def _run(program: str, url: str, *options: str) -> None:
    parts = urlsplit(url := await _at_primary(url))
    environment = os.environ | {"PGTARGETSESSIONATTRS": "primary", "PGCONNECT_TIMEOUT": "5"}
    if parts.password:  # Other users can read a command line.
        environment["PGPASSWORD"] = unquote(parts.password)
        url = url.replace(f":{parts.password}@", "@", 1)
    child = await asyncio.create_subprocess_exec(
        binaries.program(program), f"--dbname={url}", *options, env=environment, stderr=asyncio.subprocess.PIPE
    )
    _, errors = await child.communicate()
    if child.returncode:
        raise LaunchError(f"{program} failed, and nothing was changed:\n{errors.decode(errors='replace').strip()}")


def _checksums(folder: Path) -> str:
    lines = []
    for path in sorted(folder.glob("*.dat*")):
        with path.open("rb") as file:
            lines.append(f"{hashlib.file_digest(file, 'sha256').hexdigest()}  {path.name}\n")
    return "".join(lines)


def _with_database(url: str, name: str) -> str:
    return urlsplit(url)._replace(path=f"/{quote(name)}").geturl()


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
