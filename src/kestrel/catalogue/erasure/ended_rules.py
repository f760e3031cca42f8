"""What an erasure remembers of the rules that it ends, and how they are stated again."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace
from datetime import datetime, timedelta
from typing import NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import former_locks, rules, twins
from kestrel.decisions.placing import media, moving
from kestrel.model.erasure import DeleteAfter, EndedRule
from kestrel.model.errors import KestrelError
from kestrel.model.events import Event
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import LONG_AGO, CameBack, Move, Reason, RuleRequest

SQL = statements_beside(__file__)

MOST_PLACEMENTS = 100_000  # In one transaction. Other datasets go back to wherever their copies are.

Placements = dict[int, tuple[int, ...]]


async def end(tx: Tx, taken: Collection[asyncpg.Record]) -> dict[int, list[EndedRule]]:
    """Ends these rules, and returns by DID what an undo needs of them."""
    if ids := [row["id"] for row in taken]:
        await tx.execute(SQL.keep_placements, ids, MOST_PLACEMENTS, tx.grid.cell)
        unnumbered, tapes = [row["id"] for row in taken if row["tapes"] is None], list(tx.grid.ever_tapes)
        for part in await parts.of_each(tx, {row["did"] for row in taken if row["stores"] is None}):
            if unnumbered and tapes:
                sorts = await part.rows(SQL.one_of_each_sort, unnumbered, tapes, part.grid.cell)
                await tx.for_all(SQL.add_placements, map(tuple, sorts))
            if part is not tx:
                theirs = await part.rows(SQL.placements, ids, MOST_PLACEMENTS, part.grid.cell)
                await tx.for_all(SQL.add_placements, map(tuple, theirs))
        await rules.end(tx, ids, "rule.erased")
    return await remember(tx, taken)


async def remember(tx: Tx, taken: Collection[asyncpg.Record]) -> dict[int, list[EndedRule]]:
    """For rules that this transaction ends. Their locks are put on record as they are released."""
    ended: dict[int, list[EndedRule]] = defaultdict(list)
    if taken:
        await former_locks.keep(tx, ids := [row["id"] for row in taken])
        now, lost = await tx.now(), await rules.time_lost(tx, ids)
        for row in taken:
            rule, by_upload = rules.from_row(row), row["by_upload"] and not row["awaits_upload"]
            then = now - lost.get(rule.id, timedelta())  # So it has that much more left.
            one = EndedRule.of(rule, then, by_upload=by_upload, wall_ahead=row["wall_ahead"], gained=row["gained"] or 0)
            if row["erases"] and row["order_giver"]:
                one.order = DeleteAfter(row["order_giver"], row["order_person"], row["order_serial"] or 0)
            ended[rule.did].append(one)
    return ended


def stored(erasure: asyncpg.Record) -> list[EndedRule]:
    """Of the rules that 0.2 ended, only `asked_at` tells when. Up to 0.4, an erasure had one order."""
    ended = msgspec.convert(erasure["ended"], list[EndedRule])
    for one in ended:
        one.ended_at, one.ended_by = one.ended_at or erasure["asked_at"], one.ended_by or (erasure["serial"],)
    return ended


class Restated(NamedTuple):
    restored: list[str]
    refused: list[str]  # Each with the reason.
    endless: list[str]  # Those among the restored whose "delete after" had run out.


def _lift_end(one: EndedRule) -> bool:
    """A "delete after" that has run out would take the rule's copies with it. So it loses its end, and its order."""
    if not (one.order and (end := one.expires_at) and one.ended_at and end <= one.ended_at):
        return False
    one.expires_at = one.order = None
    ends = tuple(own if own and own < end else None for own in one.clause_ends or ())
    one.clause_ends = ends if any(ends) else None
    return True


async def restate(tx: Tx, cancelled: Mapping[int, list[EndedRule]], person: str | None) -> Restated:
    if not cancelled:
        return Restated([], [], [])
    endless = {one.uuid.hex for ended in cancelled.values() for one in ended if _lift_end(one)}
    await tx.execute(SQL.offer, [id_ for id_ in cancelled if parts.is_home(tx, id_)])
    placed: dict[object, Placements] = defaultdict(dict)
    for rule, dataset, stores in await tx.for_all(SQL.take_placements, ((id_,) for id_ in cancelled)):
        placed[rule][dataset] = tuple(stores)
    wanted, now = [], await tx.value("SELECT catalogue_now()")
    for id_, *name in await tx.rows(SQL.names, [id_ for id_, ended in cancelled.items() if ended]):
        due = [one for one in cancelled[id_] if not one.expires_at or one.expires_at > (one.ended_at or now)]
        chosen = {one.uuid: set(one.stores or ()).union(*placed[one.uuid].values()) for one in due}
        for one in due:
            taken = set[int]().union(*(stores for uuid, stores in chosen.items() if uuid != one.uuid))
            unknown = (other for other in due if other is not one and not chosen[other.uuid])
            rivals = tuple(clause for other in unknown for clause in other.terms.clauses)
            came_back = CameBack(one.unrecorded, tuple(sorted(taken)), rivals)
            request = _request(Did(*name), one, then := one.ended_at or now, person, came_back, placed[one.uuid])
            if one.terms.tapes is None:
                request = replace(request, terms=replace(one.terms, tapes=_tapes_had(one, placed[one.uuid], tx.grid)))
            if one.wall_ahead is not None:  # Its ends have moved, and their dates stay.
                request = replace(request, wall_ahead=one.wall_ahead - (now - then))
            wanted.append((id_, request))
    restored, refused = [], []
    requests = [request for _, request in wanted]
    await tx.for_all(SQL.free_rule_ids, ((request.uuid,) for request in requests))
    # A refusal would cost the copies that were kept for this. And the ended rules' locks may still use the quota.
    for (id_, request), outcome in zip(wanted, await twins.bring_back(tx, requests), strict=True):
        if isinstance(outcome, KestrelError):
            refused.append(f"{request.terms.wish}: {outcome.message}")
            tx.events.append(Event("rule.refused", id_, request.uuid, detail=refused[-1]))
        else:
            restored.append(outcome.uuid.hex)
    given = ((one.uuid, one.gained) for ended in cancelled.values() for one in ended if one.gained)
    await tx.for_all(SQL.regain, given)
    return Restated(restored, refused, [id_ for id_ in restored if id_ in endless])


def _tapes_had(ended: EndedRule, placements: Placements, grid: Grid) -> int | None:
    """For a rule with no number. Choices that differ keep their own, if each can go back to its tapes."""
    choices = placements.values() if ended.stores is None else [ended.stores]
    counts = {media.of_choice(grid, ended.terms.copies, one, media.being_left(ended.moves)) for one in choices}
    usable = grid.index.matching(ended.terms.expression) - grid.closed
    whole = all(len(one) == ended.terms.copies and grid.ever_tapes.intersection(one) <= usable for one in choices)
    return None if whole and len(counts) > 1 else max(counts, default=None)


async def rearm(tx: Tx, restated: Mapping[int, list[EndedRule]]) -> list[int]:
    """Those that said "delete after" do so again. Returns their DIDs."""
    armed = ((one.uuid, *one.order) for ended in restated.values() for one in ended if one.order)
    return [did for (did,) in await tx.for_all(SQL.rearm, armed)]


def _request(
    did: Did,
    ended: EndedRule,
    then: datetime,
    person: str | None,
    came_back: CameBack,
    placements: Placements,
) -> RuleRequest:
    """With the time that it had left `then`."""

    def left(end: datetime | None) -> timedelta | None:
        return end - then if end else None

    return RuleRequest(
        did,
        ended.account,
        ended.terms,
        left(ended.expires_at),
        ended.uuid,
        ended.subscription,
        person,
        by_upload=ended.by_upload,
        clause_lifetimes=tuple(left(end) for end in ended.clause_ends or ()) or None,
        moves=(*moving.without(ended.moves, Reason.DRIFT), Move(Reason.UNDO, back=came_back)),
        worded_at=ended.worded_at or LONG_AGO,
        stores=ended.stores,
        placements=placements,
        completed=ended.completed,
        paused=ended.paused,
    )
