"""Shows and lists rules and their locks."""

from collections.abc import AsyncIterator
from fnmatch import fnmatchcase
from functools import partial
from typing import Annotated, Literal
from uuid import UUID

import msgspec

from kestrel.api.batching.merging import Merged
from kestrel.api.batching.subjects import ENTRIES
from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.reads import sources
from kestrel.api.rules import rule_views, waiting
from kestrel.api.rules.rule_views import RuleInfo, Seen, completed, describe, see
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import homes
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import approvals, rule_listings, rule_search, rules
from kestrel.catalogue.policy.approvals import Waiting
from kestrel.catalogue.policy.rule_search import Among, Wanted
from kestrel.decisions.files import lock_states
from kestrel.decisions.files.lock_states import LockView
from kestrel.model.cells import home_of
from kestrel.model.errors import InvalidObject
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.rules import Rule, RuleState


class RuleFilter(Input):
    account: str | None = None
    scope: Annotated[str, msgspec.Meta(max_length=100)] | None = None  # It may have wildcards.
    name: str | None = None
    state: str | None = None  # In full, or its first letter.
    did_type: str | None = None
    rse_expression: str | None = None
    activity: str | None = None
    subscription_id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")] | None = None

    def sift(self, found: list[RuleInfo]) -> list[RuleInfo]:
        if self.scope is not None:
            found = [rule for rule in found if fnmatchcase(rule.scope, self.scope)]
        for field in ("account", "rse_expression", "activity", "subscription_id"):
            if (wanted := getattr(self, field)) is not None:
                found = [rule for rule in found if getattr(rule, field) == wanted]
        for field in ("state", "did_type"):
            if (wanted := getattr(self, field)) is not None:
                found = [rule for rule in found if wanted.upper() in _spellings(getattr(rule, field))]
        return found


def _spellings(word: str) -> tuple[str, str]:
    return word, "U" if word == "SUSPENDED" else word[0]


class LockKind(Input):
    did_type: Literal["dataset"] = "dataset"


class LockInfo(msgspec.Struct):
    scope: str
    name: str
    rse: str
    rule_id: str
    account: str
    state: str


_STATES: dict[str, Among | None] = {
    **dict.fromkeys(["", "OK", "O"]),
    **dict.fromkeys(["REPLICATING", "R", "STUCK", "S", "WAITING_APPROVAL", "W", "INJECT", "I"], Among.UNSETTLED),
    **dict.fromkeys(["SUSPENDED", "U"], Among.PAUSED),
}
_TYPES = {word: kind for kind in DidKind for word in _spellings(kind.name)} | dict.fromkeys(_spellings("ARCHIVE"))
FEW_RULES = 10


async def _shown(tx: Tx, calls: list[list[UUID]]) -> list[dict[UUID, Seen]]:
    found = await rules.get(tx, [id_ for ids in calls for id_ in ids])
    seen = {one.reading.rule.uuid: one for one in await see(tx, list(found.values()))}
    return [{id_: seen[id_] for id_ in ids if id_ in seen} for ids in calls]


_SHOWN: Merged[list[UUID], dict[UUID, Seen]] = Merged(_shown, writes=False)


async def _on_dids(tx: Tx, dids: list[int]) -> list[list[Seen] | None]:
    """None for a DID with too many rules to share a read, or with any that wait for approval."""
    found = await rule_listings.few_on(tx, dids, FEW_RULES)
    seen = {one.reading.rule.id: one for one in await see(tx, [rule for its in found.values() for rule in its])}
    shown = {did: [seen[rule.id] for rule in its if rule.id in seen] for did, its in found.items()}
    return [shown.get(did) for did in dids]


_ON_DIDS: Merged[int, list[Seen] | None] = Merged(_on_dids, writes=False, cell_of=home_of)


async def _one(call: Call, id_: UUID) -> tuple[Rule, RuleInfo]:
    seen = await rule_cells.find(call, [id_], partial(_SHOWN.one, call))
    for found in await completed(call, list(seen.values())):
        return found
    raise rule_cells.no_rule(id_)


@route("GET", "/rules/{rule_id}", Who.USER)
async def show_rule(call: Call, rule_id: UUID) -> RuleInfo:
    async def live() -> RuleInfo:
        return (await _one(call, rule_id))[1]

    async def asked(one: Waiting) -> RuleInfo:
        return rule_views.of_waiting(call.grid, one)

    return await waiting.either(call, rule_id, live, asked)


@route("GET", "/rules", Who.USER, unbounded=True)
async def list_rules(call: Call, query: RuleFilter) -> AsyncIterator[list[RuleInfo]]:
    state, account = (query.state or "").upper(), query.account
    if state not in _STATES:
        raise InvalidObject(f"A rule is OK, REPLICATING, STUCK, SUSPENDED or WAITING_APPROVAL, not {query.state!r}.")
    if query.did_type is not None and query.did_type.upper() not in _TYPES:
        raise InvalidObject(f"A rule is on a FILE, DATASET or CONTAINER, not {query.did_type[:100]!r}.")
    if query.name and not query.scope:
        raise InvalidObject("The filter 'name' needs the filter 'scope'.")
    did = await ENTRIES.one(call, Did(query.scope, query.name)) if query.scope and query.name else None
    owner = await call.read(lambda tx: accounts.named(tx, account)) if account else None
    if did and (few := await _ON_DIDS.one(call, did.id)) is not None:
        yield query.sift([info for _, info in await completed(call, few)])
        return
    if not (kind := _TYPES.get((query.did_type or "").upper())) and query.did_type:  # Nothing is an archive.
        return
    asked = {}  # They are read first, so that one which is approved meanwhile is not missed.
    if state in ("", "W", "WAITING_APPROVAL") and not query.subscription_id:
        find = partial(approvals.find, subject=did.id if did else None, account=owner.id if owner else None)
        each = [await call.read(find, at=home_of(did.id))] if did else await call.everywhere(find)
        asked = {one.uuid.hex: rule_views.of_waiting(call.grid, one) for found in each for one in found}
        if state:
            yield query.sift(list(asked.values()))
            return
    if did:
        pages = rule_views.listed(call, partial(rule_listings.on_did, did=did.id), [home_of(did.id)])
    else:
        subscription = None if query.subscription_id is None else min(int(query.subscription_id, 16), 2**63 - 1)
        words = query.scope, query.rse_expression, query.activity
        wanted = Wanted(owner.id if owner else None, *words, subscription, _STATES[state], kind)
        pages = rule_views.listed(call, await rule_search.matching(call.context.db, wanted))
    async for page in pages:
        for one in page if asked else ():
            asked.pop(one.id, None)
        yield query.sift(page)
    yield query.sift(list(asked.values()))


@route("GET", "/accounts/{account}/rules", Who.USER, unbounded=True)
async def list_rules_of_account(call: Call, account: str) -> AsyncIterator[list[RuleInfo]]:
    async for page in list_rules(call, RuleFilter(account=account)):
        yield page


@route("GET", "/dids/{scope}/{name}/rules", Who.USER)
async def list_rules_on_did(call: Call, scope: str, name: str) -> AsyncIterator[list[RuleInfo]]:
    async for page in list_rules(call, RuleFilter(scope=scope, name=name)):
        yield page


@route("GET", "/dids/{scope}/{name}/associated_rules", Who.USER, unbounded=True)
async def list_covering_rules(call: Call, scope: str, name: str) -> AsyncIterator[list[RuleInfo]]:
    """The rules on the DID and on every collection above it."""
    async for page in rule_listings.covering(call.context.db, (await ENTRIES.one(call, Did(scope, name))).id):
        yield [info for _, info in await describe(call, page)]


@route("GET", "/locks/{scope}/{name}", Who.USER)
async def list_dataset_locks(call: Call, scope: str, name: str, query: LockKind) -> AsyncIterator[list[LockInfo]]:
    """Which rules keep the whole dataset at which stores."""
    dataset = await ENTRIES.one(call, Did(scope, name))
    async for page in rule_listings.covering(call.context.db, dataset.id):
        yield await _dataset_locks(call, page, dataset.id, dataset.did)


async def _dataset_locks(call: Call, page: list[Rule], dataset: int, did: Did) -> list[LockInfo]:
    """If a rule is OK, so is each part of it. Otherwise only the dataset's own files tell."""
    stores = await call.read(lambda tx: rule_listings.stores_for(tx, page, dataset), at=home_of(dataset))
    infos = {rule.id: info for rule, info in await describe(call, page)}
    states = {(rule, store): RuleState.OK for rule in infos for store in stores[rule]}
    if unmet := [place for place in states if infos[place[0]].state != RuleState.OK]:
        async for files, locks in _locks_beneath(call, did, list({rule for rule, _ in unmet})):
            for place, state in lock_states.of_files(files, locks, unmet).items():
                states[place] = lock_states.worst([states[place], state])
    return [
        LockInfo(*did, call.grid.stores[store].name, infos[rule].id, infos[rule].account, state)
        for (rule, store), state in states.items()
    ]


@route("GET", "/rules/{rule_id}/locks", Who.USER)
async def list_locks(call: Call, rule_id: UUID) -> AsyncIterator[list[LockInfo]]:
    rule, info = await waiting.either(call, rule_id, partial(_one, call, rule_id))
    async for names, locks in _locks_beneath(call, Did(info.scope, info.name), [rule.id]):
        yield [
            LockInfo(*names[lock.file], call.grid.stores[lock.store].name, info.id, info.account, lock.state)
            for lock in locks
            if lock.store > 0
        ]


async def _locks_beneath(call: Call, did: Did, ids: list[int]) -> AsyncIterator[tuple[dict[int, Did], list[LockView]]]:
    """Each page of files, with the rules' locks on them."""
    failing: dict[int, rule_listings.Failing] = {}  # By cell.
    async for _, page in lookups.pages(call.context.db, await sources.find(call, [did]), with_replicas=False):
        names = {file.id: Did(file.scope, file.name) for file in page}
        locks: list[LockView] = []
        for cell, files in homes.by_cell({id_: home_of(id_) for id_ in names}).items():
            if cell not in failing:
                failing[cell] = await call.read(partial(rule_listings.failing_copies, ids=ids), at=cell)
            locks += await call.read(partial(rule_listings.locks, ids=ids, files=files, failing=failing[cell]), at=cell)
        yield names, locks
