"""The process that keeps a backup folder up to date. Each machine with a catalogue node runs one.

The server never waits for it, and keeps a fixed amount of WAL whether it is read or not. So a folder that is broken,
full or frozen cannot stop the catalogue. A backup that has fallen further behind than that starts a new base.
"""

import asyncio
import logging
import math
import os
import shutil
import signal
import time
from collections import deque
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from uuid import uuid4

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.restoring import reports
from kestrel.client.private_files import sync
from kestrel.decisions import backups
from kestrel.decisions.backups import Base, Cut
from kestrel.launcher import tools
from kestrel.launcher.archive import bases, feeding, folder
from kestrel.launcher.archive.folder import Contents, Series
from kestrel.launcher.archive.source import Kinship, Source, primary
from kestrel.launcher.errors import LaunchError
from kestrel.model.errors import KestrelError
from kestrel.model.node import BACKUP_CLIENT

log = logging.getLogger(__name__)

_CUT_EVERY = 2.0
_LOOK_EVERY = 10.0
_LOG_EVERY = 20.0
_LONGEST_PAUSE = 3600.0  # Between attempts at a base. Each costs the primary a checkpoint.
_RESERVE = 2**30  # Left free on a disk that the folder shares with the catalogue.
_STREAMING, _COPYING, _PRUNING = "Saving the WAL", "Taking a base backup", "Removing old backups"
_TROUBLE = (OSError, KestrelError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)


@dataclass(frozen=True, slots=True)
class Job:
    writer: str  # The machine's first catalogue node.
    folder: Path
    every: timedelta
    keep: timedelta
    admin_url: str
    url: str
    nodes: list[Path]  # The data folders of this machine's catalogue nodes.


@dataclass(frozen=True, slots=True)
class _Outlook:
    contents: Contents
    base: Base | None  # The newest, unless some WAL that it needs is gone for good.
    wanted: int  # The segment from which to receive.


class Archiver:
    def __init__(self, job: Job) -> None:
        self._job = job
        self._stopping = asyncio.Event()
        self._reached: datetime | None = None
        self._base_at: datetime | None = None
        self._errors: dict[str, str] = {}
        self._copying: asyncio.Task[None] | None = None
        self._copying_for: object = None
        self._next_attempt = self._next_logged = 0.0
        self._pruning: asyncio.Task[None] | None = None

    async def run(self) -> None:
        """On SIGTERM it stores one last cut."""
        os.umask(0o077)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._stopping.set)
        async with _beside(self._report()), _beside(self._feed_standbys()):
            while not self._stopping.is_set():
                try:
                    async with primary(self._job.admin_url) as source:
                        await self._stream(source, await self._claim(source))
                except _TROUBLE as error:
                    self._note(_STREAMING, error)
                    await asyncio.sleep(1)

    async def _claim(self, source: Source) -> Series:
        last = next(reversed(await asyncio.to_thread(folder.series_in, self._job.folder)), None)
        kinship = await source.kinship(last) if last else Kinship.INHERITED
        if kinship is Kinship.FOREIGN:
            raise LaunchError(
                "The folder holds the backup of another cluster, or of a later state of this one. "
                "Restore from it, or choose another folder."
            )
        if not last or kinship is Kinship.INHERITED:
            await source.begin(last := folder.next_series(self._job.folder, last, await source.system()))
        await asyncio.to_thread(last.make)
        return last

    async def _stream(self, source: Source, series: Series) -> None:
        """Returns if it must begin again at an earlier segment."""
        outlook = await self._look(source, series, None)
        receiving, stream = outlook.wanted, series.streams / f"{self._job.writer}.{uuid4().hex[:8]}"
        await asyncio.to_thread(self._require_room, series)
        await asyncio.to_thread(_begin_stream, stream, backups.segment_name(source.history, receiving))
        client = f"{BACKUP_CLIENT} {stream.name}"
        pending, next_look = deque[Cut](), 0.0
        async with _beside(_receive(source.url, stream, client)) as receiver:
            while not receiver.done():
                last_round = self._stopping.is_set()
                began = time.monotonic()
                await asyncio.to_thread(self._require_room, series)
                if began > next_look or (self._copying and self._copying.done()):
                    outlook = await self._look(source, series, stream)
                    next_look = began + max(_LOOK_EVERY if outlook.base else 0, 20 * (time.monotonic() - began))
                    if outlook.base and outlook.wanted < receiving:
                        return
                    await self._copy_if_due(source, series, outlook)
                pending.append(await source.cut(series))
                while (received := await source.received_by(client)) < pending[-1].position:
                    if receiver.done() or time.monotonic() > began + _CUT_EVERY:
                        break
                    await asyncio.sleep(0.25)
                for name in filter(folder.SEGMENT_NAME.fullmatch, await series.archive_finished(stream)):
                    receiving = max(receiving, backups.segment_number(name) + 1)
                await self._store_last(pending, received, series, stream, outlook.base)
                if last_round:
                    return
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), began + _CUT_EVERY - time.monotonic())
            receiver.result()

    async def _store_last(
        self, pending: deque[Cut], received: int, series: Series, stream: Path, base: Base | None
    ) -> None:
        cut = None
        while pending and pending[0].position <= received:
            cut = pending.popleft()
        if cut:
            await asyncio.to_thread(series.note_cut, stream, cut)
            if time.monotonic() > self._next_logged:
                await asyncio.to_thread(series.log_cut, stream, cut)
                self._next_logged = time.monotonic() + _LOG_EVERY
            self._note(_STREAMING, None)
            if base and base.end <= cut.position:
                self._reached, self._base_at = cut.at, base.at

    async def _look(self, source: Source, series: Series, stream: Path | None) -> _Outlook:
        """Reads the folder afresh, so that whatever has gone from it is made good. Then applies the policy."""
        contents, history = await asyncio.to_thread(series.contents), source.history
        current, kept = await source.current_segment(), await source.segments()
        await asyncio.to_thread(series.prune_streams, contents, self._job.writer, stream)
        if not self._pruning or self._pruning.done():
            self._pruning = asyncio.create_task(self._prune(series, contents, await source.now() - self._job.keep))
        if base := backups.newest_base(contents.bases, history):
            wanted = backups.first_missing(base, history, contents.segments)
            if wanted >= current or backups.segment_name(history, wanted) in kept:
                return _Outlook(contents, base, min(wanted, current))
        following = max(map(backups.segment_number, contents.segments), default=current) + 1  # A base may be under way.
        resumable = following < current and backups.segment_name(history, following) in kept
        return _Outlook(contents, None, following if resumable else current)

    async def _prune(self, series: Series, contents: Contents, horizon: datetime) -> None:
        """Removing a day's WAL may take minutes, so the cuts do not wait for it."""
        try:
            await asyncio.to_thread(series.prune, contents, horizon)
            for older in await asyncio.to_thread(folder.series_in, self._job.folder):
                if older.number < series.number and contents.spans:
                    await asyncio.to_thread(older.remove_if_older, horizon)
        except OSError as error:
            self._note(_PRUNING, error)
        else:
            self._note(_PRUNING, None)

    async def _copy_if_due(self, source: Source, series: Series, outlook: _Outlook) -> None:
        """A base takes hours at worst, so it outlasts a stream that breaks. It does not outlast its primary."""
        if self._copying and not self._copying.done():
            if self._copying_for != (series, source.history):
                self._copying.cancel()
            return
        self._copying = None
        if outlook.base and await source.now() - outlook.base.at < self._job.every:
            self._note(_COPYING, None)
        elif time.monotonic() > self._next_attempt:
            if outlook.contents.bases and not outlook.base:
                log.warning("The server no longer has the WAL that the backup lacks. It goes on from a new base.")
            self._copying = asyncio.create_task(self._copy(source.url, series, outlook.contents.bases))
            self._copying_for = series, source.history

    async def _copy(self, url: str, series: Series, known: list[Base]) -> None:
        began = time.monotonic()
        try:
            async with _beside(bases.take(series, url, known)) as taking:
                while not (await asyncio.wait([taking], timeout=0.5))[0]:
                    await asyncio.to_thread(self._require_room, series)
                taking.result()
        except _TROUBLE as error:
            self._note(_COPYING, error)
            pause = min(_LOOK_EVERY + 5 * (time.monotonic() - began), _LONGEST_PAUSE)
            self._next_attempt = time.monotonic() + pause

    def _require_room(self, series: Series) -> None:
        disks = {data.parent.stat().st_dev for data in self._job.nodes if data.parent.exists()}
        shared = series.root.stat().st_dev in disks
        if (shutil.disk_usage(series.root).free if shared else math.inf) < _RESERVE:
            raise LaunchError("The folder is on the catalogue's disk, whose last GiB is left to the catalogue.")

    def _note(self, part: str, error: Exception | None) -> None:
        if error is None:
            self._errors.pop(part, None)
            return
        text = f"{part} failed: {' '.join(str(error).split()) or 'The catalogue did not answer.'}"
        if self._errors.get(part) != text:
            self._errors[part] = text
            log.warning("%s", text)

    async def _feed_standbys(self) -> None:
        async def feed(data: Path) -> None:
            while True:
                try:
                    await feeding.feed(data, self._job.folder, self._job.admin_url)
                except _TROUBLE as error:
                    log.info("%s cannot be given WAL just now: %r", data.parent.name, error)

        await asyncio.gather(*map(feed, self._job.nodes))

    async def _report(self) -> None:
        """It touches no file, so it goes on while the folder hangs."""
        while True:
            with suppress(*_TROUBLE), closing(Database(self._job.url, "backup", size=1)) as db:
                while True:
                    error = next(iter(self._errors.values()), None)
                    state = partial(reports.report, reached=self._reached, base_at=self._base_at, error=error)
                    await db.run(partial(state, writer=self._job.writer))
                    await asyncio.sleep(_CUT_EVERY)
            await asyncio.sleep(1)  # A restore has swapped the catalogue, or it is away.


def _begin_stream(stream: Path, segment: str) -> None:
    """pg_receivewal goes on from the unfinished segment that it finds."""
    stream.mkdir()
    (stream / f"{segment}.partial").touch()
    sync(stream.parent)


async def _receive(url: str, stream: Path, client: str) -> None:
    """With no slot it reports nothing as flushed, so the server never takes it for a synchronous standby."""
    options = (f"--directory={stream}", "--no-loop", "--no-sync", "--status-interval=1")
    await tools.run_client("pg_receivewal", url, *options, PGAPPNAME=client, PGOPTIONS="-c wal_sender_timeout=15s")


@asynccontextmanager
async def _beside(work: Coroutine[None, None, None]) -> AsyncIterator[asyncio.Task[None]]:
    task = asyncio.create_task(work)
    try:
        yield task
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
