"""Which series of a folder a cluster may write to."""

import asyncio
from collections import Counter
from contextlib import closing
from pathlib import Path

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.restoring import reports
from kestrel.decisions.nodes import backups
from kestrel.launcher.archive.folder import GROUP, Series, contenders, next_series, series_in
from kestrel.launcher.archive.source import Kinship, Source
from kestrel.launcher.errors import LaunchError


async def claim(source: Source, folder: Path, writer: str, url: str) -> Series:
    found = await asyncio.to_thread(series_in, folder)
    if not found and not await asyncio.to_thread((folder / GROUP).is_dir) and await _has_written(folder, writer, url):
        raise LaunchError(
            f"The folder has lost the backup that was in it. Is it mounted? To begin anew, make {folder / GROUP}."
        )
    last = None
    # Another cluster's later series may be a trial's, from while this one was stopped.
    lasts = {series.system: series for series in found}.values()
    for last in (*await asyncio.to_thread(contenders, found), *lasts):
        kinship = await source.kinship(last)
        if kinship is Kinship.OWN or (kinship is Kinship.INHERITED and last.number == found[-1].number):
            break
    else:
        kinship = Kinship.FOREIGN if found else Kinship.INHERITED
    if kinship is Kinship.FOREIGN:
        raise LaunchError(
            "The folder holds the backup of another cluster, or of a later state of this one. "
            "Restore from it, or choose another folder."
        )
    if last and kinship is Kinship.OWN and backups.disagree(source.history, await asyncio.to_thread(last.histories)):
        await source.inherit(last)  # WAL is named by its timeline's number, so two histories would mix.
        kinship, last = Kinship.INHERITED, found[-1]
    while not last or kinship is Kinship.INHERITED:  # In another folder, a series of that name may have ended.
        await source.begin(last := next_series(folder, last, await source.system()))
        kinship = await source.kinship(last)
    if kinship is Kinship.FOREIGN:
        raise LaunchError(f"{last.root} has appeared, and is not this cluster's.")
    await asyncio.to_thread(last.make)
    return last


async def strangers(source: Source, folder: Path) -> list[Series]:
    """Those that this cluster has neither written nor followed on from, as when a copy was put beside its own."""
    found = await asyncio.to_thread(series_in, folder)
    kinships = {series: await source.kinship(series) for series in found}
    followed = max((series.number for series in found if kinships[series] is Kinship.INHERITED), default=0)
    sharing = Counter(series.number for series in found)
    return [
        series
        for series in found
        if kinships[series] is Kinship.FOREIGN and (series.number > followed or sharing[series.number] > 1)
    ]


async def _has_written(folder: Path, writer: str, url: str) -> bool:
    with closing(Database(url, "backup", size=1)) as db:
        known = await db.read(reports.listed)
    return any(one.reached and (one.writer, one.folder) == (writer, str(folder)) for one in known)
