"""`kestrel restore`, from either kind of folder. A continuous backup is first turned into a dump of the moment."""

import shutil
from collections.abc import Callable
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import asyncpg

from kestrel.launcher.archive import replay
from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.archive.source import Kinship, primary
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.locks import locked
from kestrel.launcher.plan import Plan
from kestrel.launcher.restore import Comparison
from kestrel.launcher.restore import restore as restore_dump
from kestrel.model.errors import KestrelError


class Restored(NamedTuple):
    moment: datetime | None
    replaced: str
    comparison: Comparison


async def restore(
    plan: Plan, directory: Directory, folder: Path, to: datetime | None, say: Callable[[str], None]
) -> Restored:
    try:
        found = series_in(folder)
    except OSError as error:
        raise LaunchError(f"{folder} cannot be read: {error}") from None
    if not found:
        if to:
            raise LaunchError(f"{folder} is no continuous backup, so there is no moment to choose. Leave --to out.")
        return Restored(None, *await restore_dump(plan, directory, folder))
    if not plan.catalogue or not plan.founding:
        raise LaunchError("Restore on a machine that has a catalogue node.")
    admin_url, kinship = plan.catalogue.admin_url(directory), Kinship.FOREIGN
    if admin_url:
        async with primary(admin_url) as source:
            kinship = await source.kinship(found[-1])
    await replay.catch_up(folder, to)
    notes = []
    latest = replay.last_moment(folder)
    if to and replay.choices(folder, to)[0].moment < latest and kinship is Kinship.FOREIGN:
        # Only the backup knows what was revoked, spared and written after that moment.
        say("This cluster has not seen the backup's latest moment, so that is restored first, to compare with.")
        try:
            notes = (await _restore(plan, directory, folder, latest, say)).comparison.notes
        except (KestrelError, asyncpg.PostgresError) as error:
            notes = [f"The latest moment could not be restored, so repeat the revocations and undone erasures: {error}"]
    restored = await _restore(plan, directory, folder, to, say)
    restored.comparison.notes[:] = dict.fromkeys([*notes, *restored.comparison.notes])
    if admin_url and kinship is Kinship.FOREIGN:
        async with primary(admin_url) as source:
            await source.inherit(found[-1])
    return restored


async def _restore(
    plan: Plan, directory: Directory, folder: Path, to: datetime | None, say: Callable[[str], None]
) -> Restored:
    work = directory.root / "restoring"
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(work.with_suffix(".lock"), wait=False))
        except BlockingIOError:
            raise LaunchError("Another restore is running on this machine.") from None
        shutil.rmtree(work, ignore_errors=True)  # One that was killed.
        work.mkdir(0o700)
        stack.callback(shutil.rmtree, work, ignore_errors=True)
        moment = await replay.dump(folder, to, work / "dump", plan.sizing, say)
        say("Loading it beside the running catalogue ...")
        return Restored(moment, *await restore_dump(plan, directory, work / "dump"))
