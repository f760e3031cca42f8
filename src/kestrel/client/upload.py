"""Sends local files to a store. Repeating an upload sends only what is missing."""

import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from datetime import timedelta
from itertools import count
from math import inf
from pathlib import Path
from typing import Any

from kestrel.client.batches import batches
from kestrel.client.crew import BATCH_FILES, Crew, Meter
from kestrel.client.holds import Holds
from kestrel.client.records import Uploaded
from kestrel.client.stores import SILENCES, Changed, StoreFailure, Stores, Summed, sum_up
from kestrel.client.transport import Transport
from kestrel.model.errors import CannotAuthenticate, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.model.units import format_duration

TRIES = 3
OUTAGE = 15.0  # Seconds for which a store that does not answer is waited for, as while it restarts.
PATIENCE = 60.0  # Seconds, beyond the time that the store needs to settle.
SHORTEST_PAUSE, LONGEST_PAUSE = 0.2, 5.0  # Seconds between two questions about what is pending.
UNREMARKED = 2.0  # Seconds of waiting, after which the user is told why.
SLOWEST_CHECK = 500_000  # Bytes a second, at which a store is still waited for. It may copy each upload twice.
CHANGED = "It changed while it was being uploaded. Send it when its writer has finished."
CHANGED_LATE = "It changed after it had arrived. Its name now has the earlier version, so send it under another."
SIGNED_OUT = "The login ended before every file was confirmed. Keep your own copies, and repeat this with a new one."
NAME_TAKEN = ("FileConsistencyMismatch", "DataIdentifierAlreadyExists")


def _is_passing(refusal: Mapping[str, Any]) -> bool:
    return refusal["ExceptionClass"] == ServiceUnavailable.__name__ or "store_away" in refusal["details"]


class Upload:
    def __init__(self, api: Transport, crew: Crew, files: Mapping[Did, Path], store: str, dataset: Did) -> None:
        self._api, self._crew, self._files, self._store, self._dataset = api, crew, files, store, dataset
        self._stores = Stores(api.profile.ca_file)
        self._result = Uploaded()
        self._pending: dict[Any, Did] = {}  # By attempt.
        self._sums: dict[Did, Summed] = {}
        self._silences = 0
        self._silent_since: float | None = None
        self._settled_at = 0.0  # When the last file written will have settled.
        self._in_work: set[Did] = set()  # Those that wait only for their bytes to be copied or read.

    def run(self, patience: float | None) -> Uploaded:
        """Waits up to `patience` seconds for the files that the store is slow to confirm. See PATIENCE."""
        sizes = {}
        for did, path in self._files.items():
            with self._reading(did):
                sizes[did] = path.stat().st_size
        with closing(self._stores):
            self._crew.run(sizes, self._upload)
        written_at = time.monotonic()
        while self._pending:
            checks = sum(sizes[did] for did in self._in_work) / SLOWEST_CHECK
            usual = max(written_at, self._settled_at) + PATIENCE + checks
            give_up = usual if patience is None else written_at + patience
            if (now := time.monotonic()) >= give_up:
                break
            if now - written_at > UNREMARKED:
                self._crew.wait(self._awaited(now))
            pause = min(
                LONGEST_PAUSE, (now - written_at) / 4, self._settled_at - now if self._settled_at > now else inf
            )
            time.sleep(max(SHORTEST_PAUSE, min(pause, give_up - now)))
            waiting, self._pending = list(self._pending.items()), {}
            for some in batches(waiting, BATCH_FILES):
                try:
                    self._result.failed |= self._finish(dict(some))
                except CannotAuthenticate as refusal:
                    raise ServiceUnavailable(f"{SIGNED_OUT} {refusal.message}") from None
        for stored in self._result.sent, self._result.skipped:
            stored[:] = [did for did in stored if self._is_unchanged(did, CHANGED_LATE)]
        self._result.pending = list(self._pending.values())
        self._result.size = sum(sizes[did] for did in self._result.sent)
        return self._result

    def _awaited(self, now: float) -> str:
        files = f"{len(self._pending):,} written but not yet saved"
        if (left := self._settled_at - now) > 0:
            settled = format_duration(timedelta(seconds=int(left) + 1))
            return f"{files}: no store that syncs has a copy, and {self._store} will have settled in {settled}"
        return f"{files}: waiting for the check at {self._store}, a copy that is synced, or tape"

    @contextmanager
    def _reading(self, did: Did) -> Iterator[None]:
        """What is wrong with one local file fails that file alone."""
        try:
            yield
        except OSError as error:
            self._result.failed[did] = f"Cannot read it: {error.strerror}."
        except Changed:
            self._result.failed[did] = CHANGED

    def _is_unchanged(self, did: Did, otherwise: str) -> bool:
        """One that has only been moved or removed was sent as it was."""
        try:
            with suppress(OSError):
                self._sums[did].require_same(self._files[did])
        except Changed:
            self._result.failed[did] = otherwise
            return False
        return True

    def _upload(self, batch: list[Did]) -> None:
        sums = {}
        for did in batch:
            with self._reading(did):
                sums[did] = self._sums[did] = sum_up(self._files[did], lambda _: self._crew.advance())
        failures: dict[Did, str] = {}
        for attempt in count():
            if attempt >= TRIES:
                awaited = self._silent_since and time.monotonic() < self._silent_since + OUTAGE
                sums = {did: summed for did, summed in sums.items() if awaited and did in self._result.unanswered}
            if not sums:
                break
            time.sleep(min(2**attempt // 2, 8) / 2)
            failures = {did: why for did, why in failures.items() if did not in sums} | (again := self._try(sums))
            sums = {did: sums[did] for did in again}
        self._result.failed |= failures

    def _try(self, sums: Mapping[Did, Summed]) -> dict[Did, str]:
        """Returns the failures that another try might mend. A file that another job is sending is waited for."""
        failures: dict[Did, str] = {}
        while True:
            tickets = self._start(sums)
            with Holds(self._api, (one["attempt"] for one in tickets.values() if one.get("held"))) as holds:
                failed, contended = self._send(sums, tickets, holds)
            failures |= failed
            if not (sums := {did: sums[did] for did in contended}):
                return failures
            self._crew.advance()
            time.sleep(SHORTEST_PAUSE)

    def _start(self, sums: Mapping[Did, Summed]) -> dict[Did, Any]:
        self._result.unanswered.difference_update(sums)
        wanted = [
            {"did": str(did), "bytes": size, "adler32": f"{sum_:08x}", "md5": md5}
            for did, ((size, sum_), md5, _) in sums.items()
        ]
        starting = {"store": self._store, "dataset": str(self._dataset), "files": wanted, "unless_down": True}
        return dict(zip(sums, self._api.post("/v1/uploads", starting), strict=True))

    def _send(
        self, sums: Mapping[Did, Summed], tickets: Mapping[Did, Any], holds: Holds
    ) -> tuple[dict[Did, str], list[Did]]:
        """Returns the failures, and the files that another job has in hand."""
        written, failures, meters, contended = {}, {}, {}, []
        for did, ticket in tickets.items():
            if "contended" in ticket["error"]["details"] if ticket["error"] else holds.has_lost(ticket["attempt"]):
                contended.append(did)
            elif ticket["error"] and "store_silent" in ticket["error"]["details"]:
                failures[did] = ticket["error"]["ExceptionMessage"]
                self._result.unanswered.add(did)
                self._silent_since = self._silent_since or time.monotonic()
            elif ticket["error"]:
                self._result.failed[did] = ticket["error"]["ExceptionMessage"]
                if ticket["error"]["ExceptionClass"] in NAME_TAKEN:
                    self._result.names_taken.append(did)
                elif _is_passing(ticket["error"]):
                    self._result.unanswered.add(did)
            elif not ticket["url"]:
                if ticket["pending"]:
                    self._pending[ticket["attempt"]] = did
                else:
                    self._result.skipped.append(did)
                self._crew.advance(1, sums[did].facts.size)
            else:
                meters[did] = Meter(self._crew)
                with self._reading(did):
                    if failure := self._write(did, ticket, sums[did], meters[did]):
                        failures[did] = failure
                    else:
                        written[ticket["attempt"]] = did
                        self._crew.advance(1)
        if outdated := [attempt for attempt, did in written.items() if not self._is_unchanged(did, CHANGED)]:
            self._api.post("/v1/uploads/finish", {"attempts": outdated, "withdrawn": True})
        rejected = self._finish({attempt: did for attempt, did in written.items() if attempt not in outdated})
        self._crew.advance(-len(rejected))
        for did in (failures | rejected).keys() & meters.keys():
            meters[did].undo()
        return failures | rejected, contended

    def _write(self, did: Did, ticket: Mapping[str, Any], summed: Summed, meter: Meter) -> str | None:
        if ticket.get("without_tls"):
            self._stores.allow_plain(ticket["url"])
        try:
            start = 0
            for url, size in ticket.get("parts") or [(ticket["url"], summed.facts.size)]:
                self._stores.put(url, self._files[did], summed, meter, range(start, start + size))
                start += size
        except StoreFailure as failure:
            if failure.passing:
                self._result.unanswered.add(did)
            if failure.status is not None:
                self._silences = 0
                return f"{self._store} did not take it: {failure}."
            self._silences += 1
            self._silent_since = self._silent_since or time.monotonic()
            away = f"{self._store} is not answering: {failure}."
            if self._silences >= SILENCES and time.monotonic() > self._silent_since + OUTAGE:
                raise ServiceUnavailable(
                    f"{away} Repeat the command later to send the rest, or choose another store."
                ) from None
            return away
        self._silences, self._silent_since = 0, None
        return None

    def _finish(self, attempts: Mapping[Any, Did]) -> dict[Did, str]:
        """Has Kestrel check the files at the store, and returns those that failed the check."""
        failures = {}
        finishing = {"attempts": list(attempts), "written": True}
        for outcome in self._api.post("/v1/uploads/finish", finishing) if attempts else ():
            did = attempts[outcome["attempt"]]
            (self._in_work.add if outcome.get("working") else self._in_work.discard)(did)
            if outcome["state"] == "available":
                self._result.sent.append(did)
            elif outcome["state"] == "pending":
                self._pending[outcome["attempt"]] = did
                if settling := outcome.get("settling"):
                    self._settled_at = max(self._settled_at, time.monotonic() + settling)
            else:
                failures[did] = outcome["error"]["ExceptionMessage"]
        return failures
