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
from kestrel.decisions.nodes import backups
from kestrel.decisions.nodes.backups import Base, Cut
from kestrel.launcher.archive import bases, checking, claiming, feeding, folder
from kestrel.launcher.archive.folder import Contents, Series
from kestrel.launcher.archive.source import Kinship, Source, primary
from kestrel.launcher.database import tools
from kestrel.launcher.errors import LaunchError
from kestrel.model.errors import KestrelError
from kestrel.model.node import BACKUP_CLIENT

log = logging.getLogger(__name__)

_CUT_EVERY = 2.0
_LOOK_EVERY = 10.0
_LOG_EVERY = 20.0
_LONGEST_PAUSE = 3600.0  # Between attempts at a base. Each costs the primary a checkpoint.
_RESERVE = 2**30  # Left free on a disk that the folder shares with the catalogue.
_READ_BACK_EVERY = 60.0  # At the least. Reading back takes a fiftieth of the time at the most.
_STREAMING, _COPYING, _PRUNING = "Saving the WAL", "Taking a base backup", "Removing old backups"
_CHECKING, _OWNING = "Reading the backup back", "Keeping the folder for one cluster"
_SHARED = "It also holds {0}, which is another cluster's. Restore from that, by its whole path, or move it away."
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
    base: Base | None  # The newest, unless it does not lead to the present.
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
        self._next_attempt = self._next_logged = self._next_read_back = 0.0
        self._pruning: asyncio.Task[None] | None = None

    async def run(self) -> None:
        """On SIGTERM it stores one last cut."""
        os.umask(0o077)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._stopping.set)
        async with _beside(self._report()), _beside(self._feed_standbys()):
            while not self._stopping.is_set():
                try:
                    async with primary(self._job.admin_url) as source:
                        job = self._job
                        await self._stream(source, await claiming.claim(source, job.folder, job.writer, job.url))
                except _TROUBLE as error:
                    self._note(_STREAMING, error)
                    await asyncio.sleep(1)

    async def _stream(self, source: Source, series: Series) -> None:
        """Returns if it must begin again, at an earlier segment or in another series."""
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
                    if await source.kinship(series) is not Kinship.OWN:
                        return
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
        others = await claiming.strangers(source, self._job.folder)
        self._note(_OWNING, LaunchError(_SHARED.format(others[0].root)) if others else None)
        if not self._pruning or self._pruning.done():
            horizon = await source.now() - self._job.keep
            self._pruning = asyncio.create_task(self._tend(series, contents, horizon, others))
        base, tablespaces = backups.newest_base(contents.bases, history), await source.tablespaces()
        followed = await asyncio.to_thread(_can_be_followed, series, base, tablespaces) if base else False
        if base and followed:
            wanted = backups.first_missing(base, history, contents.segments)
            if wanted >= current or backups.segment_name(history, wanted) in kept:
                return _Outlook(contents, base, min(wanted, current))
        following = max(map(backups.segment_number, contents.segments), default=current) + 1  # A base may be under way.
        resumable = following < current and backups.segment_name(history, following) in kept
        return _Outlook(contents, None, following if resumable else current)

    async def _tend(self, series: Series, contents: Contents, horizon: datetime, others: list[Series]) -> None:
        """Reading a base back, or removing a day's WAL, may take minutes. So the cuts do not wait for it."""
        if not contents.spans:
            return
        try:
            await self._prune(series, contents, horizon, others)
            self._note(_PRUNING, None)
        except _TROUBLE as error:
            self._note(_PRUNING, error)
        if (began := time.monotonic()) > self._next_read_back:
            newest = max(contents.spans, key=lambda span: span.base.start)
            try:
                await checking.read_back(series, newest, newest.cut.position)
                self._note(_CHECKING, None)
            except _TROUBLE as error:
                self._note(_CHECKING, error)
            self._next_read_back = time.monotonic() + max(_READ_BACK_EVERY, 50 * (time.monotonic() - began))

    async def _prune(self, series: Series, contents: Contents, horizon: datetime, others: list[Series]) -> None:
        """Nothing goes before what takes its place has been read back."""
        gone, found = (
            backups.expired(contents.bases, contents.spans, horizon),
            await asyncio.to_thread(folder.series_in, self._job.folder),
        )
        earlier = [one for one in found if one.number < series.number and one not in others]
        ended = [one for one in earlier if await asyncio.to_thread(one.ended_before, horizon)]
        if gone or ended:
            if await asyncio.to_thread(series.is_being_read):
                return
            heir = min((span for span in contents.spans if span.base not in gone), key=lambda span: span.base.at)
            await checking.read_back(series, heir, heir.base.end)
        await asyncio.to_thread(series.prune, contents, horizon)
        for older in ended:
            await asyncio.to_thread(older.remove_if_older, horizon)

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
                log.warning("The newest base does not lead to the present. The backup goes on from a new one.")
            self._copying = asyncio.create_task(self._copy(series, outlook))
            self._copying_for = series, source.history

    async def _copy(self, series: Series, outlook: _Outlook) -> None:
        began, job = time.monotonic(), self._job
        take = bases.take(series, job.admin_url, outlook.contents.bases, job.keep, urgent=not outlook.base)
        try:
            async with _beside(take) as taking:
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
                    job = self._job
                    await db.run(partial(state, writer=job.writer, folder=str(job.folder), every=job.every))
                    await asyncio.sleep(_CUT_EVERY)
            await asyncio.sleep(1)  # A restore has swapped the catalogue, or it is away.


def _can_be_followed(series: Series, base: Base, tablespaces: set[str]) -> bool:
    """No restore replays the making of a tablespace."""
    return not series.is_damaged(base) and tablespaces <= bases.tablespaces(series, base)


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
