"""Copies from S3 to a WebDAV store. That pulls by way of the API. If it cannot, the bytes pass through us."""

import time
from collections import Counter
from collections.abc import Callable
from math import inf

from kestrel.model.links import Ends
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Driver, Permit, Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.signposts import signpost
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.session import TOKEN_LIFE

ASK_EVERY, PATIENCE = 30.0, 5.0  # Seconds.
FAILED_PULLS, CARRY_FOR = 2, 300.0  # In a row on one link, and the seconds until the next is tried.


class Outbound:
    def __init__(self, webdav: WebDav, s3: Driver) -> None:
        self._webdav, self._s3 = webdav, s3
        self._missed_at: float | None = None  # When the API was last asked, while it is away.
        self._failed: Counter[Ends] = Counter()
        self._carried_until: dict[Ends, float] = {}

    async def copy(
        self,
        source: Store,
        source_path: str,
        destination: Store,
        path: str,
        progress: Callable[[int], None] | None = None,
        token: Permit | None = None,
        not_after: float | None = None,
        sums: Sums | None = None,
    ) -> bool:
        if self._missed_at is not None and time.monotonic() - self._missed_at >= ASK_EVERY:
            self._missed_at = time.monotonic()  # So that only this copy waits for the answer.
            await self._api_answers(source, source_path)
        ends = source.id, destination.id
        if self._missed_at is not None or not self._may_pull(ends):
            await self._webdav.carry(self._s3, source, source_path, destination, path, progress, not_after or inf, sums)
            return False
        try:
            synced = await self._webdav.copy(source, source_path, destination, path, progress, token, not_after, sums)
        except StorageError as error:
            # The pull may have left bytes, so the next try needs a new path.
            raise await self._judged(error, source, source_path, destination) from None
        self._failed.pop(ends, None)
        self._carried_until.pop(ends, None)
        return synced

    def _may_pull(self, ends: Ends) -> bool:
        if ends in self._carried_until:
            if time.monotonic() < self._carried_until[ends]:
                return False
            self._carried_until[ends] = time.monotonic() + CARRY_FOR  # So that only this copy is the trial.
        return True

    async def _judged(self, error: StorageError, source: Store, path: str, destination: Store) -> StorageError:
        """Of a failed pull. It is held against nobody if the next try will go otherwise."""
        if error.kind is Failure.BUSY:
            return error
        if not await self._api_answers(source, path):
            message = f"The API, which leads {destination.name} to {source.name}, does not answer. {error}"
            return StorageError(message, store=None, kind=Failure.BUSY)
        # The destination passes on only the status, which is 503 also where S3 throttles.
        unavailable = (error.store, error.kind) == (source.id, Failure.UNREACHABLE)
        if not ((error.store is None or unavailable) and await self._s3.describe(source, path)):
            return error
        self._failed[ends := (source.id, destination.id)] += 1
        if carried := self._failed[ends] >= FAILED_PULLS:
            self._carried_until[ends] = time.monotonic() + (ASK_EVERY if unavailable else CARRY_FOR)
        if unavailable:
            self._webdav.session.busy.slow_down(source)
            return StorageError(str(error), store=source.id, kind=Failure.BUSY)
        message = f"{destination.name} may not reach the API, so Kestrel will carry the bytes. {error}"
        return StorageError(message, store=None, kind=Failure.BUSY) if carried else error

    async def _api_answers(self, source: Store, path: str) -> bool:
        session = self._webdav.session
        url = signpost(session.signer().issuer, source, path, clock.seconds() + TOKEN_LIFE)
        try:
            with await session.http.send("HEAD", url, {}, PATIENCE, follow=False) as reply:
                answers = reply.status == 307
        except HttpError:
            answers = False
        self._missed_at = None if answers else time.monotonic()
        return answers
