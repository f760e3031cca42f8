"""Refuses or plans each rule of a batch, in turn. One that is accepted leaves less quota and room to the next."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.catalogue.names.dids import Entry
from kestrel.catalogue.policy import moves, planning
from kestrel.catalogue.policy.counting import Holdings
from kestrel.catalogue.policy.rule_terms import check_has_files, check_lifetime, check_terms
from kestrel.catalogue.policy.stating import reading
from kestrel.catalogue.policy.stating.reading import Batch, Manner
from kestrel.catalogue.policy.stating.repeats import Key
from kestrel.decisions.placing import company, plans
from kestrel.decisions.placing.company import Seat
from kestrel.decisions.placing.placement import Stores, Unit
from kestrel.decisions.placing.planner import Snapshot, Task
from kestrel.decisions.placing.plans import Plan
from kestrel.model.errors import (
    DataIdentifierNotFound,
    KestrelError,
    Lengthy,
    RequestTooLarge,
)
from kestrel.model.files import LIVE, ReplicaState
from kestrel.model.rules import Clause, Grouping, Moves, Rule, RuleRequest
from kestrel.net.clock import clock


class Accepted(NamedTuple):
    uuid: UUID
    plan: Plan | None  # None if this request had been accepted before.
    did: int = 0  # Of a new rule.
    threatened: bool = True  # False once no order to erase is known to concern its data.
    waits: str = ""  # For whose approval, in words. It is no rule until then.


class Planned(NamedTuple):
    request: RuleRequest
    target: Entry
    plan: Plan


class Judge:
    def __init__(self, tx: Tx, batch: Batch, manner: Manner) -> None:
        self._tx, self._batch, self._manner = tx, batch, manner
        self._holdings = {account: Holdings(account) for account in batch.budgets}
        self._on_did: dict[int, list[tuple[RuleRequest, Plan]]] = defaultdict(list)
        self._put_off: set[tuple[int, int]] = set()  # DIDs and accounts.
        self.accepted: list[Planned] = []
        self.displaced: list[Rule] = []  # Twins that must leave their words to the accepted.

    async def decide(self, request: RuleRequest, key: Key) -> Accepted | KestrelError:
        try:
            target = self._target_of(request)
            if self._batch.earlier.is_repeat(request, target):
                return Accepted(request.uuid, None)
            twin = await self._batch.earlier.displaced_by(self._tx, request, key, target)
            self._check(request, target)
            if self._is_for_upload(request, target):
                request = replace(request, by_upload=True)
            plan = await self._plan(request, key, target)
        except KestrelError as refusal:
            if isinstance(refusal, Lengthy):
                self._put_off.add((key.did, key.account))
            return refusal
        self._accept(request, key, target, plan)
        self.displaced += [twin] if twin else []
        return Accepted(request.uuid, plan, target.id)

    def _target_of(self, request: RuleRequest) -> Entry:
        target = self._batch.targets[request.did]
        if not parts.is_home(self._tx, target.id):
            raise Elsewhere(f"{request.did} has only a part in cell {self._tx.grid.cell}. It is safe to try again.")
        if (file := self._batch.held.get(target.id)) and file.state not in LIVE:
            raise DataIdentifierNotFound(f"There is no file {request.did}.")
        return target

    def _check(self, request: RuleRequest, target: Entry) -> None:
        manner = self._manner
        if (target.id, request.account) in self._put_off:
            raise Lengthy("A rule before it has yet to be planned.")
        if not manner.anyhow:
            check_terms(request.terms, self._tx.grid, request.terms if manner.reworded else None)
            check_lifetime(request.lifetime)
        if request.of_contents:
            check_has_files(request.did, target.kind)
        too_large = Lengthy if manner.briefly else RequestTooLarge
        if target.id in self._batch.too_wide and not manner.anyhow:
            raise too_large(
                f"{request.did} holds over {planning.MOST_UNITS:,} collections. State a rule for each part."
            )
        if target.id in self._batch.too_many:
            raise too_large(
                f"With {request.did}, these rules are on over {reading.MOST_IN_ALL:,} collections. "
                "State fewer at a time."
            )

    def _is_for_upload(self, request: RuleRequest, target: Entry) -> bool:
        """Rucio's client states this rule between registering a file and writing it."""
        file = self._batch.held.get(target.id)
        if not file or request.own_word or self._manner.anyhow or request.subscription:
            return False
        stores = self._tx.grid.stores
        uploading = (stores[one.store].name for one in file.replicas if one.state is ReplicaState.UPLOADING)
        return any(request.terms.clauses == (Clause(1, name),) for name in uploading)

    async def _plan(self, request: RuleRequest, key: Key, target: Entry) -> Plan:
        tx, batch, anyhow = self._tx, self._batch, self._manner.anyhow
        grouping, pieces = plans.unit_of(target.kind, request.terms.grouping), batch.units[target.id]
        if batch.same and target.id in batch.few:
            pieces = [replace(unit, shared=batch.same.get((unit.id, key.clauses), ())) for unit in pieces]
        if self._manner.draining and target.id in batch.held:
            pieces = [replace(unit, kin=min(batch.held[target.id].datasets, default=0)) for unit in pieces]
        # Whoever names a store that is being drained is told so. Older words go to its heirs, unless locked there.
        inherits = self._manner.reworded or (anyhow and not request.terms.locked)
        snapshot = Snapshot(
            Task.RETURN if anyhow else Task.STATE,
            *(tx.grid, clock.of(tx.grid.cell).now(), request.terms, grouping, pieces, batch.budgets[request.account]),
            seed=target.id,
            free=batch.space.left_for(target.id),
            moves=request.moves,
            weighs_held=not anyhow,
            heirless=() if inherits else request.terms.expressions,
            worded_at=request.worded_at,
            sets_tapes=not anyhow,
            least_tapes=0,
        )
        if anyhow or (inherits and tx.grid.heirs):
            snapshot = await _with_its_past(tx, snapshot, request, self._on_did[target.id])
        own = None if anyhow else self._holdings[request.account]
        return await planning.plan(tx, snapshot, target.id, None, own, briefly=self._manner.briefly)

    def _accept(self, request: RuleRequest, key: Key, target: Entry, plan: Plan) -> None:
        alone = plans.unit_of(target.kind, request.terms.grouping) is Grouping.NONE
        self._batch.budgets[request.account] = plan.budget
        self._batch.space.claim(target.id, {} if alone else plan.to_move)
        self._batch.earlier.accept(request, key)
        self._holdings[request.account].accept(target.id)
        self._on_did[target.id].append((request, plan))
        self.accepted.append(Planned(request, target, plan))


async def _with_its_past(
    tx: Tx, snapshot: Snapshot, request: RuleRequest, earlier: Sequence[tuple[RuleRequest, Plan]]
) -> Snapshot:
    """For a rule whose words are older than it is. The `earlier` ones have just been planned on the same DID."""

    def had(one: RuleRequest, unit: Unit) -> Stores:
        return tuple(one.stores or (one.placements or {}).get(unit.id, ()))

    def party(one: RuleRequest, record: Moves, stores: Stores | None) -> company.Party:
        worded_at = None if one.subscription else one.worded_at
        return company.party(tx.grid, one.terms, record, worded_at, as_one=stores is not None)

    units = [replace(unit, current=had(request, unit)) async for unit in tx.paced(snapshot.units)]
    snapshot = replace(snapshot, units=units, had=request.stores)
    own, staying = party(request, request.moves, request.stores), tx.grid.stores.keys() - tx.grid.closed
    moving = [unit for unit in units if not staying >= set(unit.current) or (own.words.inherited and not unit.current)]
    if not moving or snapshot.grouping is Grouping.NONE:
        return snapshot
    others = defaultdict(list, await moves.others(tx, 0, [unit.id for unit in moving]) or {})
    for n, (other, plan) in enumerate(earlier, 1):
        its = party(other, plan.moves, plan.stores)
        async for unit in tx.paced(moving):
            stores = frozenset(plan.stores or plan.placements.get(unit.id, ()))
            others[unit.id].append(Seat(-n, its, stores, frozenset(had(other, unit))))
    return replace(snapshot, party=own, others=others)
