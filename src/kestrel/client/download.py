"""Fetches files into a local folder. A file gets its final name only when it is whole, right and synced."""

import errno
import os
import secrets
import threading
import time
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import msgspec

from kestrel.client.crew import Crew, Meter
from kestrel.client.naming import local_paths
from kestrel.client.private_files import sync
from kestrel.client.records import Downloaded, File
from kestrel.client.stores import HASTY, PATIENT, SILENCES, DeadServer, Facts, StoreFailure, Stores, sum_up
from kestrel.client.transport import Transport, route
from kestrel.model.errors import DataIdentifierNotFound, KestrelError
from kestrel.model.names import Did

TRIES = 3
ABANDONED_AFTER = 3600  # Seconds in which no byte was added to a partial file. Its download was killed.
TAKEN = "A different file has its name in the folder. --overwrite replaces that."
SHARED = "Another of these files has the same place on this disk, as through a link or where case is ignored."


class _Taken(Exception):
    """Another file has the name."""


class _OtherMd5(Exception):
    """Either the replica or the catalogue is wrong, and no store's check can tell which."""


class Source(msgspec.Struct):
    store: str
    tape: bool
    url: str
    without_tls: bool = False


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
        self._preference = {"where": where, "site": site}
        self._stores = Stores(api.profile.ca_file)
        self._result = Downloaded({did: folder / path for did, path in local_paths(files).items()})
        self._folders: set[Path] = set()  # Those known to exist.
        self._silences: Counter[str] = Counter()  # By store.
        self._naming = threading.Lock()
        self._delivered: set[Hashable] = set()  # Local files that have been reported as right.
        self._disk_full: OSError | None = None

    def run(self) -> Downloaded:
        with closing(self._stores):
            self._crew.run({did: facts.size for did, facts in self._files.items()}, self._download)
        for folder in self._folders:
            with suppress(OSError):  # Not every file system syncs a folder. A name that is lost is fetched again.
                sync(folder)
        self._result.size = sum(self._files[did].size for did in self._result.fetched)
        return self._result

    def _download(self, batch: list[Did]) -> None:
        wanted = []
        for did in batch:
            with self._saving(did):
                wanted += [did] if self._is_wanted(did) else []
        for attempt in range(TRIES):
            if not wanted:
                break
            time.sleep(0.5 * attempt)
            wanted = self._try(wanted)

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

    def _try(self, wanted: list[Did]) -> list[Did]:
        """Looks the files up afresh, since URLs expire and replicas move. Returns those worth another try."""
        try:
            listed = self._api.post("/v1/downloads", {"dids": [str(did) for did in wanted], **self._preference})
        except DataIdentifierNotFound:  # All have ended since they were listed.
            listed = []
        found = {entry["did"]: msgspec.convert(entry["sources"], list[Source]) for entry in listed}
        away = {entry["did"]: entry.get("away", []) for entry in listed}
        self._result.unanswered.difference_update(wanted)
        suspects: list[tuple[Did, str]] = []
        again = []
        for did in wanted:
            with self._saving(did):
                again += [did] if self._try_one(did, found.get(str(did), []), away.get(str(did), []), suspects) else []
        self._report(suspects)
        return again

    def _try_one(self, did: Did, sources: list[Source], away: list[str], suspects: list[tuple[Did, str]]) -> bool:
        """`away` says which stores that have it are in downtime. Returns whether it is worth another try."""
        disks = [source for source in sources if not source.tape]
        if (failures := self._fetch_from_any(did, disks, suspects)) is None:
            self._result.fetched.append(did)
            self._result.failed.pop(did, None)
            self._result.on_tape.discard(did)
            self._result.unanswered.discard(did)
            self._crew.advance(1)
            return False
        if any(source.tape for source in sources):
            self._result.on_tape.add(did)
        if away:
            self._result.unanswered.add(did)
        if failures or away:
            self._result.failed[did] = f"{'; '.join(failures + away)}."
        else:
            reason = "It is only on tape" if sources else "It has no available replica"
            among = f" among {self._preference['where']}" if self._preference["where"] else ""
            self._result.failed.setdefault(did, f"{reason}{among}.")
        return any(self._silences[source.store] < SILENCES for source in disks)

    def _fetch_from_any(self, did: Did, sources: list[Source], suspects: list[tuple[Did, str]]) -> list[str] | None:
        """None on success, or else what went wrong at each store."""
        failures = []
        sources = sorted(sources, key=lambda source: self._silences[source.store])
        for source in sources:
            if self._silences[source.store] >= SILENCES:
                failures.append(f"{source.store} is not answering")
                self._result.unanswered.add(did)
                continue
            if source.without_tls:
                self._stores.allow_plain(source.url)
            meter = Meter(self._crew)
            patience = PATIENT if source is sources[-1] or did in self._result.failed else HASTY
            try:
                if self._fetch(did, source.url, meter, patience):
                    self._silences[source.store] = 0
                    return None
                failures.append(f"{source.store} sent the wrong bytes")
                suspects.append((did, source.store))
            except _OtherMd5:
                failures.append(f"{source.store} sent the right size and adler32, but not the MD5 that is registered")
            except StoreFailure as failure:
                failures.append(f"{source.store}{'' if failure.status else ' is not answering'}: {failure}")
                if failure.passing:
                    self._result.unanswered.add(did)
                if isinstance(failure, DeadServer):
                    self._silences[source.store] = 1  # It comes after the others, and is not given up.
                elif failure.status is None:
                    self._silences[source.store] += 1
                elif failure.status in (404, 410):
                    suspects.append((did, source.store))
            meter.undo()
        return failures

    def _fetch(self, did: Did, url: str, meter: Meter, patience: int) -> bool:
        path, facts = self._result.paths[did], self._files[did]
        if self._disk_full:
            raise OSError(*self._disk_full.args)
        if path.parent not in self._folders:
            path.parent.mkdir(parents=True, exist_ok=True)
            _remove_abandoned_parts(path.parent)
            self._folders.add(path.parent)
        partial = path.with_name(f".kestrel-{secrets.token_hex(8)}.part")
        with ExitStack() as unless_saved:
            with partial.open("xb") as file:
                unless_saved.callback(partial.unlink)
                if self._stores.get(url, file, facts.size, meter, patience) != facts:
                    return False
                file.flush()
                if self._md5s[did] and not self._is_there(did, partial):
                    raise _OtherMd5
                os.fsync(file.fileno())
            with self._naming:
                if not os.path.lexists(path) or (self._overwrite and _identity(path) not in self._delivered):
                    self._delivered.add(_identity(partial.replace(path)))
                    unless_saved.pop_all()
                    return True
        if not self._is_there(did, path):
            raise _Taken
        return True

    def _report(self, suspects: list[tuple[Did, str]]) -> None:
        if new := set(suspects) - self._result.reported:
            replicas = [{"did": str(did), "store": store} for did, store in new]
            try:
                self._api.post("/v1/suspects", {"replicas": replicas, "reason": "missing or damaged in a download"})
            except KestrelError:
                return  # A report is a favour, and must not cost the user the download.
            self._result.reported |= new


def _identity(path: Path) -> Hashable:
    """The same for two spellings of one entry in a folder, and not for two hard links."""
    status = path.lstat()
    return status.st_dev, status.st_ino, path.parent.stat().st_ino, path.name.lower()


def _remove_abandoned_parts(folder: Path) -> None:
    for part in folder.glob(f".kestrel-{'[0-9a-f]' * 16}.part"):
        with suppress(OSError):
            if part.stat().st_mtime < time.time() - ABANDONED_AFTER:
                part.unlink()
