"""Fetches files into a local folder. A file gets its final name only when it is whole, right and synced."""

import errno
import os
import secrets
import threading
import time
from collections.abc import Hashable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from kestrel.client.crew import Crew, Meter
from kestrel.client.naming import local_paths
from kestrel.client.private_files import sync
from kestrel.client.reading import TRIES, Copies, Outcome, Piece, Reader, Source, Unfit
from kestrel.client.records import Downloaded, File
from kestrel.client.stores import Facts, sum_up
from kestrel.client.transport import Transport, route
from kestrel.model.names import Did

ABANDONED_AFTER = 3600  # Seconds in which no byte was added to a partial file. Its download was killed.
TAKEN = "A different file has its name in the folder. --overwrite replaces that."
SHARED = "Another of these files has the same place on this disk, as through a link or where case is ignored."


class _Taken(Exception):
    """Another file has the name."""


class _Partial(NamedTuple):
    path: Path
    meter: Meter
    senders: set[str]  # The stores whose bytes it has.


class Download:
    def __init__(
        self,
        api: Transport,
        crew: Crew,
        files: Mapping[Did, File],
        folder: Path,
        *,
        where: str | None,
        site: str | None,
        overwrite: bool,
    ) -> None:
        self._api, self._crew, self._overwrite = api, crew, overwrite
        self._files = {did: Facts(file.bytes, int(file.adler32, 16)) for did, file in files.items()}
        self._md5s = {did: file.md5 for did, file in files.items()}
        self._reader = Reader(api, where=where, site=site)
        self._result = Downloaded({did: folder / path for did, path in local_paths(files).items()})
        self._folders: set[Path] = set()  # Those known to exist.
        self._naming = threading.Lock()
        self._delivered: set[Hashable] = set()  # Local files that have been reported as right.
        self._disk_full: OSError | None = None

    def run(self) -> Downloaded:
        with closing(self._reader):
            self._crew.run({did: facts.size for did, facts in self._files.items()}, self._download)
        for folder in self._folders:
            with suppress(OSError):  # Not every file system syncs a folder. A name that is lost is fetched again.
                sync(folder)
        self._result.reported = self._reader.reported
        self._result.size = sum(self._files[did].size for did in self._result.fetched)
        return self._result

    def _download(self, batch: list[Did]) -> None:
        wanted = []
        for did in batch:
            with self._saving(did):
                wanted += [did] if self._is_wanted(did) else []
        begun: dict[Did, _Partial] = {}
        try:
            for attempt in range(TRIES):
                if not wanted:
                    break
                time.sleep(0.5 * attempt)
                wanted = self._try(wanted, begun)
        finally:
            for partial in begun.values():
                partial.path.unlink(missing_ok=True)
        for partial in begun.values():
            partial.meter.undo()

    @contextmanager
    def _saving(self, did: Did) -> Iterator[None]:
        """What is wrong with one local file fails that file alone."""
        try:
            yield
        except OSError as error:
            self._result.failed[did] = f"Cannot save it: {error.strerror}."
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self._disk_full = error
        except _Taken:
            self._result.failed[did] = SHARED if self._overwrite else TAKEN
        else:
            return
        self._result.unanswered.discard(did)

    def _is_wanted(self, did: Did) -> bool:
        path, facts = self._result.paths[did], self._files[did]
        if self._overwrite and path.is_symlink():  # What it leads to may be replaced as another of these files.
            return True
        try:
            if path.stat().st_size == facts.size and self._is_there(did, path):
                self._delivered.add(_identity(path))
                self._result.skipped.append(did)
                self._crew.advance(1, facts.size)
            elif self._overwrite:
                return True
            else:
                self._result.failed[did] = TAKEN
        except FileNotFoundError:
            if not path.is_symlink():
                return True
            self._result.failed[did] = TAKEN
        return False

    def _is_there(self, did: Did, path: Path) -> bool:
        facts, md5, _ = sum_up(path, lambda _: self._crew.advance())
        if facts != self._files[did]:
            return False
        return self._md5s[did] in (None, md5) or bool(self._api.get(route("v1", "md5", *did))["unchecked"])

    def _try(self, wanted: list[Did], begun: dict[Did, _Partial]) -> list[Did]:
        """Returns those worth another try. `begun` has what earlier tries have fetched of some."""
        found = self._reader.look_up(wanted)
        self._result.unanswered.difference_update(wanted)
        suspects: list[tuple[Did, str]] = []
        again = []
        for did in wanted:
            with self._saving(did):
                copies = found.get(did, Copies())
                outcome = self._fetch(did, copies.disks, begun) if copies.disks else Outcome()
                suspects += [(did, store) for store in outcome.suspects]
                self._record(did, copies, outcome)
                again += [] if outcome.done or all(map(self._reader.has_given_up, copies.disks)) else [did]
        self._reader.report(suspects)
        return again

    def _record(self, did: Did, copies: Copies, outcome: Outcome) -> None:
        if outcome.done:
            self._result.fetched.append(did)
            self._result.failed.pop(did, None)
            self._result.on_tape.discard(did)
            self._crew.advance(1)
            return
        if any(source.tape for source in copies.sources):
            self._result.on_tape.add(did)
        if copies.away or outcome.unanswered:
            self._result.unanswered.add(did)
        if reasons := outcome.failures + copies.away:
            self._result.failed[did] = f"{'; '.join(reasons)}."
        else:
            self._result.failed.setdefault(did, self._reader.why_none(copies))

    def _fetch(self, did: Did, sources: list[Source], begun: dict[Did, _Partial]) -> Outcome:
        path = self._result.paths[did]
        if self._disk_full:
            raise OSError(*self._disk_full.args)
        if path.parent not in self._folders:
            path.parent.mkdir(parents=True, exist_ok=True)
            _remove_abandoned_parts(path.parent)
            self._folders.add(path.parent)
        new = path.with_name(f".kestrel-{secrets.token_hex(8)}.part")
        partial = begun.pop(did, None) or _Partial(new, Meter(self._crew), set())
        with ExitStack() as unless_kept:
            unless_kept.callback(partial.meter.undo)
            with partial.path.open("r+b" if partial.senders else "xb") as file:
                unless_kept.callback(partial.path.unlink, missing_ok=True)
                file.seek(0, os.SEEK_END)

                def check(facts: Facts | None) -> bool:
                    file.flush()
                    return self._is_right(did, partial.path, facts)

                piece = Piece(self._files[did].size, file, partial.meter, check, senders=partial.senders)
                outcome = self._reader.read(piece, sources, patient=did in self._result.failed)
                if outcome.done:
                    os.fsync(file.fileno())
            if outcome.done:
                self._name(did, partial.path)
            elif partial.senders:
                begun[did] = partial
            else:
                return outcome
            unless_kept.pop_all()
        return outcome

    def _is_right(self, did: Did, partial: Path, facts: Facts | None) -> bool:
        if (facts or sum_up(partial, lambda _: self._crew.advance()).facts) != self._files[did]:
            return False
        if self._md5s[did] and not self._is_there(did, partial):  # No store's check can tell what is wrong.
            raise Unfit("sent the right size and adler32, but not the MD5 that is registered")
        return True

    def _name(self, did: Did, partial: Path) -> None:
        path = self._result.paths[did]
        with self._naming:
            if not os.path.lexists(path) or (self._overwrite and _identity(path) not in self._delivered):
                self._delivered.add(_identity(partial.replace(path)))
                return
        partial.unlink()
        if not self._is_there(did, path):
            raise _Taken


def _identity(path: Path) -> Hashable:
    """The same for two spellings of one entry in a folder, and not for two hard links."""
    status = path.lstat()
    return status.st_dev, status.st_ino, path.parent.stat().st_ino, path.name.lower()


def _remove_abandoned_parts(folder: Path) -> None:
    for part in folder.glob(f".kestrel-{'[0-9a-f]' * 16}.part"):
        with suppress(OSError):
            if part.stat().st_mtime < time.time() - ABANDONED_AFTER:
                part.unlink()
