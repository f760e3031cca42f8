"""Copies from S3 to a WebDAV store. That pulls by way of the API. While the API is away, the bytes pass through us."""

import time
from collections.abc import Callable
from math import inf

from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Driver, Permit, Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.signposts import signpost
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.session import TOKEN_LIFE

ASK_EVERY, PATIENCE = 30.0, 5.0  # Seconds.


class Outbound:
    def __init__(self, webdav: WebDav, s3: Driver) -> None:
        self._webdav, self._s3 = webdav, s3
        self._missed_at: float | None = None  # When the API was last asked, while it is away.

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
    ) -> None:
        if self._missed_at is not None and time.monotonic() - self._missed_at >= ASK_EVERY:
            self._missed_at = time.monotonic()  # So that only this copy waits for the answer.
            await self._api_answers(source, source_path)
        if self._missed_at is not None:
            return await self._webdav.carry(
                self._s3, source, source_path, destination, path, progress, not_after or inf
            )
        try:
            await self._webdav.copy(source, source_path, destination, path, progress, token, not_after, sums)
        except StorageError as error:
            if error.kind is Failure.BUSY or await self._api_answers(source, source_path):
                raise
            # The pull may have left bytes, so the next try needs a new path.
            message = f"The API, which leads {destination.name} to {source.name}, does not answer. {error}"
            raise StorageError(message, store=None, kind=Failure.BUSY) from None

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
