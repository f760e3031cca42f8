"""Sends this cell's events to the webhooks. Each has a task of its own, which holds nothing while it waits."""

import asyncio
import logging
from collections.abc import Iterator
from functools import partial

import msgspec

from kestrel.catalogue.queues import steps
from kestrel.catalogue.views import webhooks
from kestrel.catalogue.views.history import Happening
from kestrel.catalogue.views.webhooks import Place, Stretch
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.webhooks import SIGNATURE, Webhook
from kestrel.net.client import Http
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

LARGEST_BODY = 64_000  # Bytes. A receiver that refuses a body for its size would refuse it for ever.
TIMEOUT = 15.0
FIRST_REST, LONGEST_REST = 0.5, 15.0


class Sender:
    def __init__(self, context: Context) -> None:
        self._context, self._db = context, context.db
        self._http = Http(context.config.ca_file)
        self._sending: set[str] = set()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                await self._context.repeat(partial(self._start_due, tasks), every=0.5, dozes=True)
        finally:
            await self.close()

    async def close(self) -> None:
        await self._http.close()

    async def _start_due(self, tasks: asyncio.TaskGroup) -> None:
        for id_ in set(await self._db.peek(partial(webhooks.claim, worker=self._context.worker))) - self._sending:
            self._sending.add(id_)
            tasks.create_task(self._attend(id_))

    async def _attend(self, id_: str) -> None:
        try:
            await self.send(id_)
            self._context.failing.pop("webhooks", None)
        except ServiceUnavailable as error:
            log.warning("%s", error.message)
        except Exception as error:
            log.exception("sending to webhook %s failed and will be tried again", id_)
            self._context.failing["webhooks"] = steps.reason_for(error)
            await asyncio.sleep(1)
        finally:
            self._sending.remove(id_)

    async def send(self, id_: str) -> None:
        """Until it has caught up or fails. Invariant: no event goes before all earlier ones were acknowledged."""
        worker, more = self._context.worker, True
        while more and (stretch := await self._db.read(partial(webhooks.next_stretch, id_=id_, worker=worker))):
            for body, end in _bodies(stretch):
                if body and (error := await self._post(stretch.webhook, body)):
                    rest = min(LONGEST_REST, FIRST_REST * 2 ** min(stretch.failures, 20))
                    await self._db.run(partial(webhooks.fail, id_=id_, worker=worker, error=error, rest=rest))
                    return
                if not (now := await self._db.run(partial(webhooks.advance, id_=id_, to=end))):
                    return
                if now != stretch.webhook:
                    break
            else:
                more = stretch.more

    async def _post(self, webhook: Webhook, body: bytes) -> str | None:
        """What went wrong. It quotes nothing of the answer, which may echo a secret."""
        headers = {"Content-Type": "application/json", SIGNATURE: webhook.signature(body)}
        headers["X-Kestrel-Cell"] = str(self._db.grid.cell)
        try:
            async with asyncio.timeout(TIMEOUT):
                with await self._http.send("POST", webhook.url, headers, 2 * TIMEOUT, body, follow=False) as reply:
                    return None if 200 <= reply.status < 300 else f"It answered with status {reply.status}."
        except TimeoutError:
            return "It did not answer in time."
        except HttpError as error:
            return f"It was not reached: {error}."


def _encoded(event: Happening) -> bytes:
    """It fits a body. Only its detail has no small bound, and the feed has that whole."""
    while len(text := msgspec.json.encode(event)) + len("[]") > LARGEST_BODY and event.detail:
        event = msgspec.structs.replace(event, detail=event.detail[: len(event.detail) // 2])
    return text


def _bodies(stretch: Stretch) -> Iterator[tuple[bytes, Place]]:
    """Each with the place that it reaches. The only one is empty if nothing in the stretch is wanted."""
    texts: list[bytes] = []
    size, reached = 1, stretch.end
    for place, event in stretch.events:
        text = _encoded(msgspec.structs.replace(event, at=clock.to_wall(event.at)))
        if texts and size + len(text) >= LARGEST_BODY:
            yield b"[%b]" % b",".join(texts), reached
            texts, size = [], 1
        texts.append(text)
        size, reached = size + len(text) + 1, place
    yield b"[%b]" % b",".join(texts) if texts else b"", stretch.end
