"""Sends local files to a store. Repeating an upload sends only what is missing."""

import time
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

from kestrel.client.batches import batches
from kestrel.client.crew import BATCH_FILES, Crew, Meter
from kestrel.client.records import Uploaded
from kestrel.client.stores import SILENCES, Facts, StoreFailure, Stores, facts_of
from kestrel.client.transport import Transport
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.names import Did

TRIES = 3
NAME_TAKEN = ("FileConsistencyMismatch", "DataIdentifierAlreadyExists")


class Upload:
    def __init__(self, api: Transport, crew: Crew, files: Mapping[Did, Path], store: str, dataset: Did) -> None:
        self._api, self._crew, self._files, self._store, self._dataset = api, crew, files, store, dataset
        self._stores = Stores(api.profile.ca_file)
        self._result = Uploaded()
        self._pending: dict[Any, Did] = {}  # By attempt.
        self._silences = 0

    def run(self, patience: float) -> Uploaded:
        """Waits up to `patience` seconds for the files that the store is slow to confirm."""
        sizes = {did: path.stat().st_size for did, path in self._files.items()}
        with closing(self._stores):
            self._crew.run(sizes, self._upload)
        give_up = time.monotonic() + patience
        while self._pending and time.monotonic() < give_up:
            time.sleep(0.3)
            waiting, self._pending = list(self._pending.items()), {}
            for some in batches(waiting, BATCH_FILES):
                self._result.failed |= self._finish(dict(some))
        self._result.pending = list(self._pending.values())
        self._result.size = sum(sizes[did] for did in self._result.sent)
        return self._result

    def _upload(self, batch: list[Did]) -> None:
        facts, md5s = {}, {}
        for did in batch:
            try:
                facts[did], md5s[did] = facts_of(self._files[did], lambda _: self._crew.advance())
            except OSError as error:
                self._result.failed[did] = f"Cannot read it: {error.strerror}."
        failures: dict[Did, str] = {}
        for attempt in range(TRIES):
            if not facts:
                break
            time.sleep(0.5 * attempt)
            failures = self._try(facts, md5s)
            facts = {did: facts[did] for did in failures}
        self._result.failed |= failures

    def _try(self, facts: Mapping[Did, Facts], md5s: Mapping[Did, str]) -> dict[Did, str]:
        """Returns the failures that another try might mend."""
        self._result.unanswered.difference_update(facts)
        wanted = [
            {"did": str(did), "bytes": size, "adler32": f"{sum_:08x}", "md5": md5s[did]}
            for did, (size, sum_) in facts.items()
        ]
        tickets = self._api.post("/v1/uploads", {"store": self._store, "dataset": str(self._dataset), "files": wanted})
        written, failures, meters = {}, {}, {}
        for did, ticket in zip(facts, tickets, strict=True):
            if ticket["error"]:
                self._result.failed[did] = ticket["error"]["ExceptionMessage"]
                if ticket["error"]["ExceptionClass"] in NAME_TAKEN:
                    self._result.names_taken.append(did)
            elif not ticket["url"]:
                if ticket["pending"]:
                    self._pending[ticket["attempt"]] = did
                else:
                    self._result.skipped.append(did)
                self._crew.advance(1, facts[did].size)
            else:
                meters[did] = Meter(self._crew)
                if failure := self._write(did, ticket["url"], facts[did].size, meters[did]):
                    failures[did] = failure
                else:
                    written[ticket["attempt"]] = did
                    self._crew.advance(1)
        rejected = self._finish(written)
        self._crew.advance(-len(rejected))
        for did in failures | rejected:
            meters[did].undo()
        return failures | rejected

    def _write(self, did: Did, url: str, size: int, meter: Meter) -> str | None:
        try:
            self._stores.put(url, self._files[did], size, meter)
        except StoreFailure as failure:
            if failure.passing:
                self._result.unanswered.add(did)
            if failure.status is not None:
                self._silences = 0
                return f"{self._store} did not take it: {failure}."
            self._silences += 1
            away = f"{self._store} is not answering: {failure}."
            if self._silences >= SILENCES:
                raise ServiceUnavailable(
                    f"{away} Repeat the command later to send the rest, or choose another store."
                ) from None
            return away
        self._silences = 0
        return None

    def _finish(self, attempts: Mapping[Any, Did]) -> dict[Did, str]:
        """Has Kestrel check the files at the store, and returns those that failed the check."""
        failures = {}
        for outcome in self._api.post("/v1/uploads/finish", {"attempts": list(attempts)}) if attempts else ():
            did = attempts[outcome["attempt"]]
            if outcome["state"] == "available":
                self._result.sent.append(did)
            elif outcome["state"] == "pending":
                self._pending[outcome["attempt"]] = did
            else:
                failures[did] = outcome["error"]["ExceptionMessage"]
        return failures
