"""Chooses what leaves a store. Nothing here writes."""

from collections import Counter
from collections.abc import Sequence
from itertools import accumulate, takewhile

from kestrel.catalogue.admin.rebalancing.survey import FILES_A_READ, Survey
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import quotas, room
from kestrel.decisions.placing.rebalancing import Bundle, Destinations, Stays, View
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.stores import Store
from kestrel.model.units import exact_size

MOST_MOVED = 2000  # Bundles, by one call.
READ_AHEAD = 200  # Collections.

Moving = tuple[Bundle, int]  # With its new store.


async def choose(db: Database, store: Store, wanted: int, among: str) -> list[Moving]:
    """At least so many bytes, or the refusal: the largest that do not pass that, and then the smallest that does."""
    free = (await db.read(lambda tx: room.read(tx, []))).left_for()
    views = await db.everywhere(lambda cell: cell.read(_view))
    chooser = _Chooser(db, survey := Survey(db, store), Destinations(views, store, among, free), wanted)
    candidates = await survey.candidates()
    await chooser.go_through(candidates, may_pass=False)
    await chooser.go_through(candidates[::-1], may_pass=True)
    if chooser.lacking <= 0:
        return chooser.chosen
    reasons = "".join(f" For {count:,} of its datasets, {why}." for why, count in chooser.staying.most_common())
    if len(chooser.chosen) >= MOST_MOVED:
        reasons = f" One rebalance moves up to {MOST_MOVED:,} datasets, so ask for less, and again when that is done."
    raise UnsupportedOperation(
        f"{exact_size(wanted)} would have to leave {store.name}, and only {exact_size(wanted - chooser.lacking)} can."
        f"{reasons or ' Nothing else there is a dataset that may move as a whole.'} Nothing was changed.",
        wanted=wanted,
        movable=wanted - chooser.lacking,
    )


async def _view(tx: Tx) -> View:
    return View(tx.grid, await tx.now())


class _Chooser:
    def __init__(self, db: Database, survey: Survey, destinations: Destinations, wanted: int) -> None:
        self._db, self._survey, self._destinations = db, survey, destinations
        self.lacking, self.chosen, self.staying = wanted, list[Moving](), Counter[Stays]()
        self._budgets: dict[int, Budget] = {}
        self._judged: set[int] = set()

    async def go_through(self, dids: Sequence[int], *, may_pass: bool) -> None:
        survey, read = self._survey, set[int]()

        def is_open(did: int) -> bool:
            return did not in self._judged and (may_pass or survey.sizes[did].bytes <= self.lacking)

        for place, did in enumerate(dids):
            if self.lacking <= 0 or len(self.chosen) >= MOST_MOVED:
                return
            if not is_open(did):
                continue
            if did not in read:
                page = list(filter(is_open, dids[place : place + READ_AHEAD]))
                few = takewhile(FILES_A_READ.__gt__, accumulate(survey.sizes[id_].files for id_ in page))
                await survey.read_ahead(read := set(page[: len(list(few))]))
            if isinstance(bundle := await survey.bundle(did), Stays):
                self._judged.add(did)
                self.staying[bundle] += len(survey.datasets[did])
            elif any(choice.did == did for choice in bundle.choices) and (may_pass or bundle.bytes <= self.lacking):
                await self._place(bundle)

    async def _place(self, bundle: Bundle) -> None:
        self._judged.update(choice.did for choice in bundle.choices)
        if accounts := {choice.rule.account for choice in bundle.choices} - self._budgets.keys():
            self._budgets |= await self._db.read(lambda tx: quotas.budgets(tx, accounts, with_held=True, whole=True))
        if isinstance(store := self._destinations.take(bundle, self._budgets), Stays):
            self.staying[store] += len(bundle.datasets)
        else:
            self.chosen.append((bundle, store))
            self.lacking -= bundle.bytes
