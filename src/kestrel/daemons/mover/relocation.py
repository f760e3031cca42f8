"""Moves the unfinished copies of rules away from stores that stay sick, where their expressions allow."""

import logging
import time
from functools import partial

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import moves, revision
from kestrel.decisions.placing import leaving, reaching
from kestrel.decisions.placing.hindrances import Hindrance
from kestrel.decisions.scheduling import reviews
from kestrel.decisions.scheduling.flows import Backlog
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.net.clock import clock
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

TRY_AGAIN_AFTER = 3600.0  # A rule that could not move may have gained quota or room.


class Relocation:
    def __init__(self, context: Context, backlog: Backlog) -> None:
        self._db, self._backlog = context.db, backlog
        self._tried: dict[tuple[int, int], float] = {}  # By rule and store.
        self._refuges = leaving.Refuges()

    async def relocate(self) -> None:
        grid, now = self._db.grid, time.monotonic()
        if not self._backlog.hindered:
            return
        hopeless = leaving.hopeless(grid, clock.now())
        if self._refuges.have_grown(grid, clock.now()):
            self._tried.clear()
        self._tried = {key: at for key, at in self._tried.items() if key[1] in hopeless and now - at < TRY_AGAIN_AFTER}
        keys = (flow.key for flow in self._backlog.hindered if flow.key.store in hopeless)
        stranded = {(key.rule, key.store) for key in keys if key.rule and key.rule > 0}
        for rule, store in stranded - self._tried.keys():
            try:
                await self._db.run(partial(_place_again, rule, hopeless, self._out_of_reach(rule, store)))
            except ServiceUnavailable:
                raise
            except KestrelError as refusal:
                log.warning("a rule's copies could not be moved from %s: %s", grid.stores[store].name, refusal.message)
            self._tried[rule, store] = now
            reviews.hasten(self._backlog, rule)

    def _out_of_reach(self, rule: int, store: int) -> set[int]:
        """The stores to which some of the files that wait there could not get."""
        grid, now = self._db.grid, clock.now()
        return {
            id_
            for flow in self._backlog.hindered
            if (flow.key.rule, flow.key.store) == (rule, store)
            for expression in [flow.standing.source_expression if flow.standing else None]
            for id_ in grid.stores.keys() - {*flow.key.sources}
            if reaching.obstacle(grid, now, id_, flow.key.sources, expression) is Hindrance.UNREACHABLE
        }


async def _place_again(id_: int, hopeless: set[int], out_of_reach: set[int], tx: Tx) -> None:
    """Only a rule that keeps all together avoids what some files cannot reach. Any other is judged unit by unit."""
    together = any(rule.stores is not None for rule in (await moves.by_id(tx, [id_])).values())
    await revision.replace(tx, id_, hopeless | out_of_reach if together else hopeless)
