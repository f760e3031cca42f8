"""Stating, changing and ending rules. Each takes one short transaction; the evaluator makes the locks."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from itertools import accumulate
from typing import NamedTuple
from uuid import UUID

import asyncpg
import msgspec

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.questions import Question, ask_together
from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Away, Retry, Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.names import dids, parts
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.catalogue.policy import moves, pending, placements, planning, quotas, room, rule_homes, rule_ids, windows
from kestrel.catalogue.policy.counting import Holdings
from kestrel.catalogue.policy.rule_rows import from_row as from_row
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.placing import company, moving, plans
from kestrel.decisions.placing.company import Seat
from kestrel.decisions.placing.placement import Stores, Unit, weight_of
from kestrel.decisions.placing.planner import Snapshot, Task
from kestrel.decisions.placing.plans import Plan
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierNotFound,
    DuplicateRule,
    InvalidObject,
    KestrelError,
    Lengthy,
    RequestTooLarge,
    RuleNotFound,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import LIVE, DidKind, File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import Clause, ClauseLifetimes, Grouping, Moves, Rule, RuleRequest, Terms
from kestrel.model.sentences import Sentence
from kestrel.model.units import lifetime_of
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

EXPIRY_QUEUE = "expiry"
MOST_COPIES = 200
LONGEST_TEXT = 4000
MOST_IN_ALL, BRIEFLY_IN_ALL = 2 * planning.MOST_UNITS, 25_000  # Collections beneath the DIDs of one transaction.
A_STATEMENT = 2000  # Rules. Encoding more would hold up the process's other calls.
ENDS_AS_AN_UPLOADS = """It is an upload's, so a "delete after" would end it, and not wait for it."""


class Accepted(NamedTuple):
    uuid: UUID
    plan: Plan | None  # None if this request had been accepted before.
    did: int = 0  # Of a new rule.
    threatened: bool = True  # False once no order to erase is known to concern its data.


class Due(NamedTuple):
    ids: list[int]
    put_off: int


def columns_of(terms: Terms) -> tuple[object, ...]:
    """The values of the columns from `clauses` to `meta`."""
    clauses = msgspec.to_builtins(terms.clauses)
    for clause in clauses:
        if clause["apart_by"] == "site":  # Duplicates are told by this text, and older rules do not have the key.
            del clause["apart_by"]
    return (
        msgspec.json.encode(clauses).decode(), terms.grouping, terms.weight, terms.source_expression,
        terms.activity, terms.priority, terms.locked, terms.purge, terms.comment, terms.notify, terms.meta,
    )  # fmt: skip


def check_terms(terms: Terms, grid: Grid, earlier: Terms | None = None) -> None:
    """Expressions that were accepted in `earlier` are not checked again, since their stores may have gone."""
    if not terms.clauses or any(clause.copies < 1 for clause in terms.clauses) or terms.copies > MOST_COPIES:
        raise InvalidObject(f"A rule asks for 1 to {MOST_COPIES} copies, not {terms.copies}.")
    if not 1 <= terms.priority <= 5:
        raise InvalidObject(f"A priority is from 1 to 5, not {terms.priority}.")
    for text in (terms.activity, terms.comment, terms.weight):
        if text and (len(text) > LONGEST_TEXT or "\0" in text):
            raise InvalidObject(f"A comment, activity or weight may have {LONGEST_TEXT:,} characters, and no NUL.")
    for expression in terms.expressions:
        if not earlier or expression not in earlier.expressions:
            grid.index.spelled(expression)
    if len(terms.clauses) > 1:
        grid.index.refuse_switches(terms.expression, "a rule with several clauses")
    if (key := terms.weight) is not None:
        for store in map(grid.stores.__getitem__, grid.index.matching(terms.expression)):
            if key in store.attributes and weight_of(store, key) is None:
                raise InvalidObject(f"{store.name} has {key}={store.attributes[key]}, and a weight must be a number.")


def check_lifetime(lifetime: timedelta | None) -> None:
    if lifetime is not None:
        lifetime_of(lifetime.total_seconds())


def check_has_files(did: Did, kind: DidKind) -> None:
    """For a sentence that says to delete the data."""
    if kind is DidKind.CONTAINER:
        raise InvalidObject(
            f"{did} is a container, and its erasure would leave all its data. To delete the data, say so for each "
            'dataset. To end only these copies, say "for 30 days". For the name alone, say '
            '"delete the container after".'
        )


async def add(
    tx: Tx,
    requests: list[RuleRequest],
    *,
    dry_run: bool = False,
    briefly: bool = False,
    anyhow: bool = False,
    reworded: bool = False,
    left: dict[int, Budget] | None = None,
    draining: bool = False,
) -> list[Accepted | KestrelError]:
    """Invariant: an accepted rule has its stores, and quota reserved for every file that was beneath it.

    With `briefly`, a rule that has many datasets or cells, or whose files must be counted, is turned down as Lengthy.
    So are its account's later ones on that DID, which would otherwise take its quota.
    With `anyhow`, for rules that come back, one that lacks quota or stores is accepted and is stuck until it has them.
    If it has grown too wide to plan, the evaluator places its datasets as it does those that join later.
    With `reworded`, the expressions are some that Kestrel has accepted before, perhaps in its own wording.
    A dry run that goes through several cells passes on the accounts' quota in `left`.
    A rule that is `draining` a store saves no file from an erasure, and sends it where its oldest dataset would go.
    """
    requests = rule_homes.with_marks(tx, requests)
    targets = await dids.find_steady(tx, (request.did for request in requests))
    taken = await rule_homes.stated_elsewhere(tx, (r.uuid for r in requests if r.did in targets))
    async with files.hold(tx, (entry.id for entry in targets.values() if entry.kind is DidKind.FILE)) as held:
        gone = {file.did for file in held.values() if file.state not in LIVE}
    keys = [
        (
            request.uuid,
            targets[request.did].id if request.did in targets else 0,
            request.account,
            str(columns_of(request.terms)[0]),
        )
        async for request in tx.paced(requests)
    ]
    spread: set[int] = set()
    if briefly and tx.grid.cells:  # Or all the batch would cross, and wait for any cell that one of them needs.
        spread = await parts.spread_among(tx, [one.id for one in targets.values() if one.kind is not DidKind.FILE])
        if all(key[1] in spread for key in keys):
            return [Lengthy("It has parts in other cells.") for _ in requests]
    else:
        tx.expect_parts()
    containers = [one.id for one in targets.values() if one.kind is DidKind.CONTAINER and one.id not in spread]
    widths = await planning.widths(tx, containers, most := planning.MANY_UNITS if briefly else planning.MOST_UNITS)
    too_wide = {id_ for id_, width in widths.items() if width > most} | spread
    too_many = set() if anyhow else _beyond(widths, too_wide, BRIEFLY_IN_ALL if briefly else MOST_IN_ALL)
    if tx.crossing and len(tx.crossing.members) > 1:
        tx.require_time(sum(widths[id_] for id_ in widths.keys() - too_wide - too_many))
    earlier = Question(tx, list, SQL.earlier, *zip(*keys, strict=True))
    beneath = planning.units_beneath(tx, {entry.id for entry in targets.values()} - too_wide - too_many)
    allowed = quotas.budgets(tx, (request.account for request in requests))
    # Beside others, the units of containers would cost the catalogue kilobytes each until the last had been read.
    await ask_together(earlier, allowed, *([] if containers else [beneath]))
    found = [(key, row[0], row[1]) for key, row in zip(keys, await earlier, strict=True) if row[0]]
    stated = {uuid: rule_ids.Stated(*asked or (None, None)) for key, uuid, asked in found if uuid == key[0]}
    twins = {key[1:]: uuid for key, uuid, _ in found if uuid != key[0]}
    digests = {uuid: asked[1] for _, uuid, asked in found if asked}
    of_uploads = {row[0] for row in await earlier if row[2]}
    live = await get(tx, stated) if stated else {}
    moved = {row[0] for row in await earlier if row[3] and not anyhow} - stated.keys()
    astray = {one.uuid: one for one in (await get(tx, moved) if moved else {}).values() if moving.astray(one, tx.grid)}
    replaced: list[Rule] = []  # Twins that are not where their words say, and so are no duplicates.
    stated |= taken
    if tx.grid.cells:  # A duplicate is told so without asking any part.
        new = {key[1] for key in keys if key[1] and (key[1:] not in twins or twins[key[1:]] in astray)}
        beneath = planning.units_beneath(tx, new - too_wide - too_many)
    units, budgets, space = await beneath, await allowed, await room.read(tx, [one.id for one in targets.values()])
    if dry_run:
        with suppress(Away):  # Then this cell's allowance must do.
            await quotas.complete(tx, budgets.values())
    if left is not None:
        left |= budgets | {account: budget for account, budget in left.items() if budget.uncounted is None}
        budgets = left
    few = {id_: some for id_, some in units.items() if id_ not in held and len(some) <= planning.MANY_UNITS}
    choosing = (key for key, request in zip(keys, requests, strict=True) if request.terms.grouping is not Grouping.NONE)
    same = await planning.chosen_by_the_same(
        tx, {(unit.id, key[3]) for key in choosing for unit in few.get(key[1], ())}
    )
    holdings = {account: Holdings(account) for account in budgets}
    outcomes: list[Accepted | KestrelError] = []
    accepted: list[tuple[RuleRequest, Entry, Plan]] = []
    planned: dict[int, list[tuple[RuleRequest, Plan]]] = defaultdict(list)  # By DID.
    put_off: set[tuple[int, int]] = set()  # DIDs and accounts.
    async for request, key in tx.paced(zip(requests, keys, strict=True)):
        try:
            target = targets[request.did]
            if not parts.is_home(tx, target.id):
                raise Elsewhere(f"{request.did} has only a part in cell {tx.grid.cell}. It is safe to try again.")
            if request.did in gone:
                raise DataIdentifierNotFound(f"There is no file {request.did}.")
            if request.uuid in stated:
                rule_ids.check_repeat(request, target.id, stated[request.uuid], live.get(request.uuid))
                outcomes.append(Accepted(request.uuid, None))
                continue
            away = astray.get(twin) if (twin := twins.get(key[1:])) else None
            if twin and (not away or (away.subscription and away.subscription == request.subscription)):
                message = f"The account already has this rule on {request.did}: {twin.hex}."
                repeated = digests.get(twin) == rule_ids.digest(request)
                if twin in of_uploads and not request.by_upload:
                    # One on a file may be the caller's own, stated while the bytes were on their way.
                    message, repeated = f"{message} {ENDS_AS_AN_UPLOADS}", repeated and target.kind is DidKind.FILE
                lasts = request.lifetime if repeated and request.wall_ahead is None else None
                more = {"lifetime": lasts.total_seconds()} if lasts else {}
                old = (await get(tx, [twin])).get(twin) if repeated and len(request.terms.clauses) > 1 else None
                if old and (old.clause_ends or request.clause_lifetimes):
                    repeated = all(wanted or not end for end, wanted in old.ends_beside(request))
                    more["renew"] = True
                raise DuplicateRule(message, rule=twin.hex, same_request=repeated, **more)
            if key[1:3] in put_off:
                raise Lengthy("A rule before it has yet to be planned.")
            if not anyhow:
                check_terms(request.terms, tx.grid, request.terms if reworded else None)
                check_lifetime(request.lifetime)
            if request.of_contents:
                check_has_files(request.did, target.kind)
            if target.id in too_wide and not anyhow:
                raise (Lengthy if briefly else RequestTooLarge)(
                    f"{request.did} holds over {planning.MOST_UNITS:,} collections. State a rule for each part."
                )
            if target.id in too_many:
                raise (Lengthy if briefly else RequestTooLarge)(
                    f"With {request.did}, these rules are on over {MOST_IN_ALL:,} collections. State fewer at a time."
                )
            if (
                target.id in held
                and not (request.own_word or anyhow or request.subscription)
                and _is_for_upload(request.terms, held[target.id], tx.grid)
            ):
                request = replace(request, by_upload=True)
            grouping, own = plans.unit_of(target.kind, request.terms.grouping), holdings[request.account]
            pieces = units[target.id]
            if same and target.id in few:
                pieces = [replace(unit, shared=same.get((unit.id, key[3]), ())) for unit in pieces]
            if draining and target.id in held:
                pieces = [replace(unit, kin=min(held[target.id].datasets, default=0)) for unit in pieces]
            # Whoever names a store that is being drained is told so. Older words go to its heirs, unless locked there.
            inherits = reworded or (anyhow and not request.terms.locked)
            snapshot = Snapshot(
                Task.RETURN if anyhow else Task.STATE,
                *(tx.grid, clock.of(tx.grid.cell).now(), request.terms, grouping, pieces, budgets[request.account]),
                seed=target.id,
                free=space.left_for(target.id),
                moves=request.moves,
                weighs_held=not anyhow,
                heirless=() if inherits else request.terms.expressions,
                worded_at=request.worded_at,
                sets_tapes=not anyhow,
                any_medium=True,
            )
            if anyhow or (inherits and tx.grid.heirs):
                snapshot = await _with_its_past(tx, snapshot, request, planned[target.id])
            plan = await planning.plan(tx, snapshot, target.id, None, None if anyhow else own, briefly=briefly)
        except KestrelError as refusal:
            if isinstance(refusal, Lengthy):
                put_off.add(key[1:3])
            outcomes.append(refusal)
            continue
        budgets[request.account] = plan.budget
        own.accept(target.id)
        planned[target.id].append((request, plan))
        space.claim(target.id, {} if grouping is Grouping.NONE else plan.to_move)
        twins[key[1:]], stated[request.uuid] = request.uuid, rule_ids.Stated(target.id, rule_ids.digest(request))
        accepted.append((request, target, plan))
        replaced += [away] if away else []
        outcomes.append(Accepted(request.uuid, plan, target.id))
    if dry_run:
        await quotas.confirm_tried(tx, ((request.account, plan) for request, _, plan in accepted))
    elif accepted:
        await _make_way(tx, replaced)
        windows.note_kept(tx, (target.id for _, target, _ in accepted if target.id in held and not draining))
        for start in range(0, len(accepted), A_STATEMENT):
            await _store(tx, accepted[start : start + A_STATEMENT])
        charged = {(request.account, store) for request, _, plan in accepted for store in +plan.cost}
        await quotas.confirm(tx, budgets, charged, beside_held=not anyhow)
        for request, _, plan in () if anyhow else accepted:
            quotas.confirm_choice(tx, request.account, plan)
    return outcomes


async def twin_of(tx: Tx, rule: Rule) -> UUID | None:
    """Another rule of its account there, with the same text."""
    twin: UUID | None = await tx.value(SQL.twin, rule.id, rule.did, rule.account, columns_of(rule.terms)[0])
    return twin


async def unlike_others(tx: Tx, rule: Rule, terms: Terms) -> Terms:
    """These terms for the rule, in words that no other rule of its account has there."""
    while await twin_of(tx, replace(rule, terms=terms)):
        terms = terms.reworded()
    return terms


async def _make_way(tx: Tx, twins: Collection[Rule]) -> None:
    """They leave their text to new rules."""
    for rule in await moves.take(tx, [one.id for one in twins]):
        await tx.execute(SQL.reword, rule.id, columns_of(await unlike_others(tx, rule, rule.terms.reworded()))[0])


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


def _beyond(widths: Mapping[int, int], refused: Collection[int], most: int) -> set[int]:
    """The containers that come after `most` collections."""
    ids = [id_ for id_ in widths if id_ not in refused]
    return {id_ for id_, total in zip(ids, accumulate(map(widths.__getitem__, ids)), strict=True) if total > most}


def _is_for_upload(terms: Terms, file: File, grid: Grid) -> bool:
    """Rucio's client states this rule between registering a file and writing it."""
    uploading = (grid.stores[one.store].name for one in file.replicas if one.state is ReplicaState.UPLOADING)
    return any(terms.clauses == (Clause(1, name),) for name in uploading)


async def _store(tx: Tx, accepted: Sequence[tuple[RuleRequest, Entry, Plan]]) -> None:
    rows = [
        (
            request.uuid,
            target.id,
            request.account,
            *columns_of(request.terms),
            None if plan.stores is None else array_text(plan.stores),
            request.subscription,
            request.lifetime,
            request.erases and request.account in (target.owner, target.scope_owner),
            request.by_upload,
            rule_ids.digest(request),
            *((request.giver or request.account, request.actor) if request.erases else (None, None)),
            request.awaits_upload,
            plan.tapes,
        )
        for request, target, plan in accepted
    ]
    await rule_homes.require(tx, {request.uuid: target.id for request, target, _ in accepted})
    ids = {row["uuid"]: row["id"] for row in await tx.for_all(SQL.add, rows)}
    if len(ids) < len(rows):
        raise Retry("the same rule was stated meanwhile")
    for request, _, _ in accepted:
        if request.clause_lifetimes:
            await set_clause_lifetimes(tx, ids[request.uuid], request.clause_lifetimes)
    await note_dates(tx, {ids[one.uuid]: one.wall_ahead for one, _, _ in accepted if one.wall_ahead is not None})
    older = ((one, plan) for one, _, plan in accepted if plan.moves or (one.worded_at and tx.grid.heirs))
    past = ((ids[one.uuid], moves.as_text(plan.moves), one.worded_at) for one, plan in older)
    await tx.for_all(SQL.note_past, past)
    await tx.for_all(SQL.note_completed, ((ids[one.uuid],) for one, _, _ in accepted if one.completed))
    await tx.for_all(SQL.note_paused, ((ids[one.uuid],) for one, _, _ in accepted if one.paused))
    await tx.for_all(
        SQL.note_shortfall, ((ids[one.uuid], plan.shortfall) for one, _, plan in accepted if plan.shortfall)
    )
    await placements.put(
        tx,
        ((ids[request.uuid], *placed) for request, _, plan in accepted for placed in plan.placements.items()),
        runs={ids[request.uuid] for request, _, _ in accepted if request.terms.grouping is Grouping.NONE},
    )
    for request, _, plan in accepted:
        await quotas.reserve(
            tx, ids[request.uuid], request.account, plan, alone=request.terms.grouping is Grouping.NONE
        )
    await pending.add_walks(tx, (pending.Walk(target.id, ids[request.uuid]) for request, target, _ in accepted))
    for request, target, plan in accepted:
        detail = f"{request.terms.wish} for {plan.budget.account}"
        tx.events.append(Event("rule.added", target.id, request.uuid, detail=detail, actor=request.actor))
    await planning.keep_grid(tx)


async def confirm_unchanged(tx: Tx, seen: Collection[Rule]) -> None:
    """For choices made under these rules' terms. They then stay as they are until the transaction ends."""
    if len(await tx.for_all(SQL.unchanged, ((rule.id, rule.updated_at) for rule in seen))) < len(seen):
        raise Retry("a rule was changed meanwhile")


async def count_as_stated(tx: Tx, uploads: Collection[Rule]) -> None:
    """From the commit on, a "delete after" waits for these rules of uploads, and does not end them."""
    if uploads:
        await confirm_unchanged(tx, uploads)
        await tx.execute(SQL.count_as_stated, [rule.id for rule in uploads])


async def note_uploads(tx: Tx, places: Iterable[tuple[int, str]]) -> None:
    """Files are being uploaded or registered into these datasets, at these stores."""
    await _stop_awaiting(tx, {(dataset, None, store) for dataset, store in places})


async def note_attached(tx: Tx, joined: Iterable[File]) -> None:
    """Rucio's client makes a dataset with a rule, uploads a file that has none, and attaches it."""
    fresh, stores = (file for file in joined if len(file.datasets) == 1 and not file.locks), tx.grid.stores
    at = ((file, stores[one.store]) for file in fresh for one in file.replicas if one.store in stores)
    await _stop_awaiting(tx, {(min(file.datasets), file.id, store.name) for file, store in at})


async def _stop_awaiting(tx: Tx, places: Iterable[tuple[int, int | None, str]]) -> None:
    awaiting = [id_ for (id_,) in await tx.for_all(SQL.awaiting, places)]
    with suppress(Away):  # A later upload does it.
        for home, ids in (await parts.by_home(tx, awaiting, int)).items():
            home.expect_parts()
            await home.execute(SQL.note_upload, ids)


async def get(tx: Tx, uuids: Collection[UUID]) -> dict[UUID, Rule]:
    return {row["uuid"]: from_row(row) for row in await tx.rows(SQL.get, list(uuids))}


async def keeping_at(
    tx: Tx, store: int, datasets: Collection[int], accounts: Collection[int]
) -> dict[tuple[int, int], list[int]]:
    """By dataset and account: the rules that keep it at the store."""
    found: dict[tuple[int, int], list[int]] = defaultdict(list)
    for did, account, id_ in await tx.rows(SQL.keeping_at, store, datasets, accounts) if datasets and accounts else ():
        found[did, account].append(id_)
    return found


async def take(tx: Tx, uuid: UUID, author: Author) -> Rule:
    """The rule, locked for a change by its owner or an administrator."""
    row = await tx.row(SQL.take, uuid)
    if row is None:
        raise RuleNotFound(f"There is no rule {uuid.hex}.")
    if not author.admin and row["account"] != author.account:
        raise AccessDenied(f"Only the owner of rule {uuid.hex} or an administrator may change it.")
    return from_row(row)


async def set_lifetime(
    tx: Tx, uuid: UUID, lifetime: timedelta | None, author: Author, *, erases: bool | None = None
) -> None:
    """Counted from now. None keeps the rule for ever. A rule that erases goes on doing so, unless `erases` is given."""
    check_lifetime(lifetime)
    rule = await take(tx, uuid, author)
    if lifetime == timedelta(0):  # Rucio's scripts remove rules this way, and a removal cancels the erasure.
        erases = bool(erases)
        tx.wakes.add(EXPIRY_QUEUE)
    await put_off(tx, await time_lost(tx, [rule.id]))  # Its clauses keep their ends.
    expires_at = await tx.value(SQL.set_lifetime, rule.id, lifetime, erases, author.account, author.person)
    detail = f"expires {tx.grid.timeline.to_wall(expires_at):%F %T} UTC" if expires_at else "never expires"
    tx.events.append(Event("rule.changed", rule.did, uuid, detail=detail, actor=author.person))


async def note_dates(tx: Tx, wall_ahead: Mapping[int, timedelta | None]) -> None:
    """For taken rules. See `RuleRequest.wall_ahead`."""
    await tx.for_all(SQL.note_dates, wall_ahead.items())


async def set_clause_lifetimes(tx: Tx, id_: int, lifetimes: ClauseLifetimes) -> None:
    """For a taken rule. They are counted from now."""
    await tx.execute(SQL.set_clause_ends, id_, lifetimes)


async def renew(tx: Tx, rule: Rule, sentence: Sentence, actor: str | None) -> None:
    """For a taken rule: each clause lasts at least as long from now as the sentence says."""
    if [one.words for one in sentence.clauses] != [one.words for one in rule.terms.clauses]:
        raise UnsupportedOperation(f"Rule {rule.uuid.hex} has other clauses by now: {rule.terms.wish}. State it again.")
    check_lifetime(sentence.lifetime)
    await put_off(tx, await time_lost(tx, [rule.id]))
    await tx.execute(SQL.renew, rule.id, sentence.lifetime, sentence.clause_lifetimes)
    tx.events.append(Event("rule.changed", rule.did, rule.uuid, detail="its lifetimes count from now", actor=actor))


async def remove(tx: Tx, uuid: UUID, author: Author, *, purge: bool | None = None) -> None:
    rule = await take(tx, uuid, author)
    if rule.terms.locked:
        raise UnsupportedOperation(f"Rule {uuid.hex} is locked. An administrator must unlock it before its removal.")
    if purge is not None:
        await tx.execute(SQL.set_purge, rule.id, purge)
    await end(tx, [rule.id], "rule.removed", author.person)


async def expire(tx: Tx, limit: int, share: Share = WHOLE) -> list[int]:
    """Ends the rules whose time has come, and returns them. The caller must see to those that say "delete after"."""
    due, _ = await really_due(tx, await share.take(tx, SQL.due, limit, tx.grid.cell))
    await end(tx, due, "rule.expired")
    return due


async def really_due(tx: Tx, taken: Sequence[asyncpg.Record]) -> Due:
    """Of rules with an end that has come by this cell's clock. Those that have lost time to another's are put off."""
    reached = await hearing.in_reach(tx, {row["did"] for row in taken})
    ids = [row["id"] for row in taken if row["did"] in reached]
    early = dict(map(tuple, await tx.rows(SQL.early, ids))) if ids else {}
    await put_off(tx, early)
    return Due([id_ for id_ in ids if id_ not in early], len(early))


async def time_lost(tx: Tx, ids: list[int]) -> dict[int, timedelta]:
    """For those whose ends have yet to allow for an outage of another cell, or of the API."""
    return dict(map(tuple, await tx.rows(SQL.time_lost, ids)))


async def put_off(tx: Tx, lost: Mapping[int, timedelta]) -> None:
    await tx.for_all(SQL.put_off, lost.items())


async def end_on(tx: Tx, did_ids: Collection[int], event: str) -> None:
    if did_ids:
        await end(tx, await tx.column(SQL.on_dids, list(did_ids)), event)


async def end(tx: Tx, ids: Collection[int], event: str | None, actor: str | None = None) -> None:
    """From the commit on, the rules are not shown and make no new locks. The evaluator releases their old ones."""
    if not ids:
        return
    tx.expect_parts()
    ended = await tx.rows(SQL.end, list(ids))
    await quotas.cancel_reservations(tx, ids)
    await pending.add_walks(tx, (pending.Walk(row["did"], row["id"], releasing=True) for row in ended))
    tx.events += [Event(event, row["did"], row["uuid"], actor=actor) for row in ended if event]
