"""The layout of a backup folder. Several machines may write to one at once.

FOLDER/GROUP/SERIES/base/NAME/           pg_basebackup's files, base.json, and `damaged` if it was found so
                    wal/NAME.zst         whole segments, and timelines' histories
                    streams/NODE.ID/     the segment that a machine is receiving, and cut.json, its last cut
                    cuts/DAY.NODE            earlier cuts, for a folder that has lost its end or was copied in use

A group is one replicated PostgreSQL. A series is one unbroken life of it: a restore into a new cluster begins the next,
and so does a timeline whose number is given again.
"""

import asyncio
import fcntl
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import TypeVar

import msgspec

from kestrel.client.private_files import move_durably, sync, write_private
from kestrel.decisions.nodes import backups
from kestrel.decisions.nodes.backups import SEGMENT, Base, Cut, History, Span
from kestrel.launcher.database import tools
from kestrel.launcher.processes import binaries

T = TypeVar("T")

GROUP = "catalogue"
DAMAGED = "damaged"
_AT_ONCE = 16  # Segments for one run of zstd.
SEGMENT_NAME = re.compile(r"[0-9A-F]{24}")
_SERIES_NAME = re.compile(r"[0-9]{4,}-[0-9]+")
_FINISHED = re.compile(r"[0-9A-F]{24}|[0-9A-F]{8}\.history")


def zstd() -> str | Path:
    """It comes with conda-forge's PostgreSQL. A folder of programs from elsewhere may lack it."""
    beside = binaries.program("postgres").with_name("zstd")
    return beside if beside.exists() else "zstd"


@dataclass(frozen=True)
class Contents:
    bases: list[Base]
    cuts: dict[Cut, Path]  # With their streams' folders.
    segments: set[str]
    spans: list[Span]


@dataclass(frozen=True)
class Series:
    root: Path

    @property
    def name(self) -> str:
        return self.root.name

    @property
    def number(self) -> int:
        return int(self.name.partition("-")[0])

    @property
    def system(self) -> str:
        return self.name.partition("-")[2]

    @property
    def bases(self) -> Path:
        return self.root / "base"

    @property
    def wal(self) -> Path:
        return self.root / "wal"

    @property
    def streams(self) -> Path:
        return self.root / "streams"

    @property
    def logs(self) -> Path:
        return self.root / "cuts"

    def archived(self, name: str) -> Path:
        return self.wal / f"{name}.zst"

    def make(self) -> None:
        """It holds signing keys and password hashes."""
        for folder in (
            self.root.parents[1],
            self.root.parent,
            self.root,
            self.bases,
            self.wal,
            self.streams,
            self.logs,
        ):
            if not folder.is_dir():
                folder.mkdir(0o700, parents=True, exist_ok=True)
                sync(folder.parent)

    def cuts(self) -> dict[Cut, Path]:
        return {cut: stream for stream in _children(self.streams) if (cut := _read(stream / "cut.json", Cut))}

    def earlier_cuts(self) -> Iterator[tuple[Cut, Path]]:
        for log in _children(self.logs):
            for line in log.read_bytes().splitlines():
                with suppress(msgspec.DecodeError):  # A power loss may tear one.
                    cut, stream = msgspec.json.decode(line, type=tuple[Cut, str])
                    yield cut, self.streams / stream

    def contents(self, *, thorough: bool = False) -> Contents:
        """Cuts are read first, since all that a cut needs is there before it. Only a restore need be `thorough`."""
        cuts = (dict(self.earlier_cuts()) if thorough else {}) | self.cuts()
        whole = (folder for folder in _children(self.bases) if not folder.suffix)
        bases = [base for folder in whole if (base := _read(folder / "base.json", Base))]
        segments = {name[:24] for name in _names(self.wal) if SEGMENT_NAME.fullmatch(name.removesuffix(".zst"))}
        held = [cut for cut, stream in cuts.items() if not thorough or self._has_end(cut, stream, segments)]
        sound = [base for base in bases if thorough or not self.is_damaged(base)]  # A restore looks for itself.
        return Contents(bases, cuts, segments, backups.spans(sound, held, segments))

    def is_damaged(self, base: Base) -> bool:
        return any(not folder.exists() or (folder / DAMAGED).exists() for folder in self.folders_of(base))

    def folders_of(self, base: Base) -> list[Path]:
        """All that it needs, its own last."""
        return [self.bases / name for name in (base.parent, base.name) if name]

    def histories(self) -> set[History]:
        """Of the timelines that it has WAL of."""
        found = {cut.history for cut in self.cuts()}
        for path in self.wal.glob("*.history.zst"):
            text = subprocess.run([zstd(), "--decompress", "--stdout", path], capture_output=True, text=True)
            if not text.returncode:
                found.add(backups.parse_history(int(path.name[:8], 16), text.stdout))
        return found

    def _has_end(self, cut: Cut, stream: Path, segments: set[str]) -> bool:
        name = backups.segment_name(cut.history, cut.segment)
        return name in segments or any(path.exists() for path in (*unarchived(stream, name), self.archived(name)))

    async def archive_finished(self, stream: Path) -> list[str]:
        """Moves what pg_receivewal has finished into the archive, in order. Another machine may have been quicker."""
        names = sorted(filter(_FINISHED.fullmatch, await asyncio.to_thread(_names, stream)))
        for start in range(0, len(names), _AT_ONCE):
            some = names[start : start + _AT_ONCE]
            if new := [stream / name for name in some if not await asyncio.to_thread(self.archived(name).exists)]:
                await tools.run(zstd(), "-1", "--quiet", "--force", "--check", *new)
            await asyncio.to_thread(self._move_in, stream, some)
        return names

    def _move_in(self, stream: Path, names: list[str]) -> None:
        for name in names:
            if (compressed := stream / f"{name}.zst").exists():
                move_durably(compressed, self.archived(name))
            (stream / name).unlink()

    def note_cut(self, stream: Path, cut: Cut) -> None:
        """Once its WAL has been received, and the finished segments archived. The last may have been finished since."""
        name = backups.segment_name(cut.history, cut.segment)
        try:
            sync(stream / f"{name}.partial")
        except FileNotFoundError:
            sync(stream / name if (stream / name).exists() else self.archived(name))
        sync(self.wal)
        write_private(stream / "cut.json", msgspec.json.encode(cut))

    def log_cut(self, stream: Path, cut: Cut) -> None:
        with (self.logs / f"{cut.at:%Y%m%d}.{stream.stem}").open("ab") as log:
            log.write(b"\n" + msgspec.json.encode((cut, stream.name)))

    @contextmanager
    def lock(self, name: str, how: int) -> Iterator[None]:
        """A dead process holds none."""
        descriptor = os.open(self.root / f"{name}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, how)
            yield
        finally:
            os.close(descriptor)

    def prune(self, now: Contents, horizon: datetime) -> None:
        """Removes the bases and the WAL that no moment since the horizon needs."""
        with suppress(BlockingIOError), self._unread():
            gone = backups.expired(now.bases, now.spans, horizon)
            for base in sorted(gone, reverse=True):  # Each increment before its parent.
                (self.bases / base.name).rename(self.bases / f"{base.name}.expired")
            for folder in self.bases.glob("*.expired"):
                shutil.rmtree(folder)
            if oldest := min((base for base in now.bases if base not in gone), key=lambda b: b.start, default=None):
                for name in now.segments:
                    if backups.segment_number(name) < oldest.start // SEGMENT:
                        self.archived(name).unlink(missing_ok=True)
                for path in self.wal.glob(f"*.{DAMAGED}") if gone else ():
                    if backups.segment_number(path.name) < oldest.start // SEGMENT:
                        path.unlink(missing_ok=True)
                for log in _children(self.logs):
                    if log.stem < f"{oldest.at:%Y%m%d}":
                        log.unlink(missing_ok=True)

    def prune_streams(self, now: Contents, writer: str, in_use: Path | None) -> None:
        """Removes a machine's earlier streams, but for those in which a span ends."""
        with suppress(BlockingIOError), self._unread():
            needed = {in_use, *(now.cuts[span.cut] for span in now.spans)}
            if now.cuts:  # The last cut tells a catalogue that has gone back in time.
                needed.add(now.cuts[max(now.cuts)])
            for stream in set(self.streams.glob(f"{writer}.*")) - needed:
                shutil.rmtree(stream)

    def ended_before(self, horizon: datetime) -> bool:
        return all(cut.at < horizon for cut in self.cuts())

    def went_on_beside(self, later: "Series") -> bool:
        """One cluster's machines each change series in their own time, so there it must have outlasted the other."""
        held = later.contents()
        moments = [one.at for one in held.bases] + [one.at for one in held.cuts]
        same_system = self.system == later.system
        return bool(moments) and not self.ended_before(max(moments) if same_system else min(moments))

    def remove_if_older(self, horizon: datetime) -> None:
        with suppress(BlockingIOError), self._unread():
            if self.ended_before(horizon):
                shutil.rmtree(self.root)

    def is_being_read(self) -> bool:
        with suppress(BlockingIOError), self._unread():
            return False
        return True

    def _unread(self) -> AbstractContextManager[None]:
        """Nothing is removed while a restore reads."""
        return self.lock("reading", fcntl.LOCK_EX | fcntl.LOCK_NB)


def unarchived(stream: Path, name: str) -> tuple[Path, Path]:
    """A segment moves through these in order, and then into the archive."""
    return stream / f"{name}.partial", stream / name


def series_in(folder: Path) -> list[Series]:
    """The oldest first. A series' own folder has only that."""
    if folder.parent.name == GROUP and _SERIES_NAME.fullmatch(folder.name) and Series(folder).bases.is_dir():
        return [Series(folder)]
    found = (Series(root) for root in _children(folder / GROUP) if _SERIES_NAME.fullmatch(root.name))
    return sorted(found, key=lambda series: (series.number, series.name))


def contenders(found: list[Series]) -> list[Series]:
    """Those that may be the cluster's present. A higher number ends no series that went on, as beside a trial."""
    newest = [series for series in found if series.number == found[-1].number]
    return newest + [one for one in found if one not in newest and any(map(one.went_on_beside, newest))]


def next_series(folder: Path, last: Series | None, system: int) -> Series:
    """Machines that begin one at the same time choose the same name."""
    return Series(folder / GROUP / f"{last.number + 1 if last else 1:04d}-{system}")


def _names(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except FileNotFoundError:
        return []


def _children(folder: Path) -> list[Path]:
    return [folder / name for name in _names(folder)]


def _read(path: Path, kind: type[T]) -> T | None:
    with suppress(FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=kind)
    return None
