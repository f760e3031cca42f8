"""Looks in the catalogue at the tasks that cannot run."""

import asyncio
import time
from collections.abc import Collection
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import transfers
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.decisions.scheduling import reviews
from kestrel.decisions.scheduling.flows import Backlog, Flow
from kestrel.decisions.traffic.routing import Obstacle
from kestrel.model.tasks import STUCK_AFTER
from kestrel.model.transfers import WHOLE, Ticket
from kestrel.runner.context import Context

HOPELESS = {
    Obstacle.EXCLUDED: "The rule's source expression matches no usable store that has these files.",
    Obstacle.OFF: "An operator has switched off the links from all its sources, and there is no way round.",
}


class Reviews:
    def __init__(self, context: Context, backlog: Backlog) -> None:
        self._db, self._backlog = context.db, backlog
        self.wake = asyncio.Event()

    async def review(self) -> bool:
        if not (review := reviews.take_due(self._backlog, now := time.monotonic())):
            return False
        try:
            left = await self._db.run(partial(self._review, review))
        except Exception:
            reviews.call_off(self._backlog, review)
            raise
        return reviews.conclude(self._backlog, review, left, now)

    async def _review(self, review: reviews.Review, tx: Tx) -> dict[int, list[int]]:
        self._backlog.confirm(tx.grid, (flow for flow, _ in review.dropped))
        left = await files_left(tx, self._backlog, review.examined)
        excluded = [
            (
                Remainder(ticket.id, left[ticket.id], failures=STUCK_AFTER, error=HOPELESS[flow.route.obstacle]),
                ticket.portion,
            )
            for flow, ticket in review.waiting
            if flow.route.obstacle in HOPELESS and left[ticket.id]
        ]
        # A rule that is gone needs no look at its files: an open attempt has a task of its own by now.
        await transfers.settle(tx, excluded + [(Remainder(ticket.id, []), WHOLE) for _, ticket in review.dropped])
        tx.stirred.update(review.rules)
        return left


async def files_left(tx: Tx, backlog: Backlog, tickets: Collection[tuple[Flow, Ticket]]) -> dict[int, list[int]]:
    backlog.confirm(tx.grid, (flow for flow, _ in tickets))
    return await transfers.review(tx, [ticket for _, ticket in tickets]) if tickets else {}
