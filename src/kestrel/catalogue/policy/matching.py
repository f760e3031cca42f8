"""Applies subscriptions.

A collection is queued in the transaction that makes it or changes its metadata, also while there is no subscription,
since the first may be committing. It is matched with its metadata of then, and of now. The evaluator turns that into a
match, and the match into rules, so no crash loses one. The rules of a match that are refused are tried again, and so
are those of a subscription that is inactive or has expired. A match is never deleted: it knows which rules were given.

A new filter drops a match that waits only if it would not have taken the collection at any time that it matched.
Where that metadata is not all on record, it goes only by what cannot have changed since.
"""

import asyncio
import json
import time
from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cache, lru_cache, partial

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import metadata
from kestrel.catalogue.policy import subscriptions, twins
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.model.errors import DataIdentifierNotFound, DuplicateRule, KestrelError, Lengthy
from kestrel.model.filters import OWN_KEYS, Candidate, Filter, Matcher
from kestrel.model.names import Did
from kestrel.model.rules import RuleRequest, Terms
from kestrel.model.sentences import Sentence
from kestrel.model.subscriptions import Subscription

SQL = statements_beside(__file__)
UNHEARD = "The subscription may have expired. Only cell 0 knows, and it is not answering."

MATCHED_AT_ONCE = 1000
MOST_MATCHES = 10_000  # After so many, a transaction takes no further collection.
MATCHING_TIME = 2.0  # Seconds, after which it takes none either.
VALUES_AT_ONCE = 200  # Of metadata. As the catalogue spells numbers, one can have 100 kB.
APPLIED_AT_ONCE = 50
# Seconds by which a match stands back in the queue, so that one that comes alone passes a crowd. Neither is a wait.
STAGGER = 0.05  # For each that came with it. It is well above what a match takes to serve.
EXISTING_BEHIND = 600.0

Match = tuple[int, int]  # A subscription and a collection.
Offer = tuple[int, int | None]  # A collection, and its row in the queue.


async def has_work(tx: Tx) -> bool:
    return bool(await tx.value(SQL.has_work))


def _matcher(filters: Iterable[tuple[int, str]]) -> Matcher:
    """A filter that cannot be run is reported by `subscriptions`, and catches up when it is mended."""
    sound = {}
    for id_, text in filters:
        with suppress(KestrelError):
            sound[id_] = Filter(json.loads(text))
    return Matcher(sound)


_matcher_of_all = lru_cache(maxsize=1)(_matcher)


def _matcher_of(id_: int, wanted: Mapping[str, object]) -> Matcher:
    return _matcher([(id_, json.dumps(wanted))])


async def match_new(tx: Tx, share: Share = WHOLE) -> bool:
    if not (offered := await share.take(tx, SQL.take_offered, MATCHED_AT_ONCE)):
        return False
    since = {row["id"]: row["since"] for row in offered}
    anew = {row["did"] for row in offered if row["anew"]}
    live = {row["id"]: row for row in await tx.rows(SQL.filters, min(since.values()))}
    ended = await subscriptions.ended_unheard(tx, live.values()) or {}

    def was_live(id_: int, then: datetime) -> bool:
        end = ended.get(id_, live[id_]["ends"])
        active = live[id_]["active"] or ((until := live[id_]["active_until"]) and then <= until)
        return bool(active) and (not end or then <= end)

    def is_for(id_: int, did: int, offer: int | None) -> bool:
        if any(span.lower <= offer < span.upper for span in live[id_]["passed_over"]):
            return False
        return (did in anew or did >= live[id_]["first_did"]) and was_live(id_, since[offer])

    matcher = await asyncio.to_thread(_matcher_of_all, tuple((id_, row["filter"]) for id_, row in live.items()))
    matches: set[Match] = set()
    found: dict[int, Candidate] = {}
    passed = []
    async for (did, offer), states in _candidates(tx, [(row["did"], row["id"]) for row in offered], matcher):
        passed.append(offer)
        for candidate in states:
            found[did] = candidate
            matches.update((id_, did) for id_ in matcher.matching(candidate) if is_for(id_, did, offer))
        if len(matches) >= MOST_MATCHES:
            break
    ahead: Counter[tuple[int, str]] = Counter()  # By the subscription's account and the collection's.
    rows = []
    for id_, did in sorted(matches, key=lambda match: (live[match[0]]["priority"], match[1])):
        crowd = live[id_]["account"], found[did].account
        rows.append((id_, did, ahead[crowd] * STAGGER, live[id_]["filter_version"]))
        ahead[crowd] += 1
    await tx.for_all(SQL.match, sorted(rows))
    if again := [row for row in rows if row[1] in anew]:  # Only now, since `match` locks the rows in order.
        await tx.for_all(SQL.begin_anew, (row[:3] for row in again))
        await tx.for_all(SQL.match, again)
    await _keep_states(tx, matcher, matches, found, passed)
    await tx.execute(SQL.pass_offered, passed)
    return len(passed) < len(offered) or len(offered) == MATCHED_AT_ONCE


async def match_existing(tx: Tx, share: Share = WHOLE) -> bool:
    """An item is a collection and a subscription."""
    if not (row := await (tx.row(SQL.catching_up, share.alone[1]) if share.alone else tx.row(SQL.take_retroactive))):
        return False
    subscription = subscriptions.from_row(row)
    if share.alone:
        page = ids = [share.alone[0]]
    else:
        page = await tx.column(SQL.collections_from, row["next_did"], MATCHED_AT_ONCE, tx.grid.cell)
        ids = [did for did, _ in await share.take_from(tx, [(did, row["id"]) for did in page])]
    matcher, matched, seen = _matcher_of(row["id"], subscription.filter), dict[int, Candidate](), 0
    async for (did, _), states in _candidates(tx, [(id_, None) for id_ in ids], matcher):
        seen += 1
        if any(map(matcher.matching, states)):
            matched[did] = states[0]
    for did in await tx.column(SQL.being_erased, list(matched)) if matched else ():  # An undo offers it again.
        del matched[did]
    digests = [reading.digest for reading in subscription.readings]
    await tx.execute(SQL.reopen, row["id"], list(matched), digests, EXISTING_BEHIND)
    await tx.for_all(SQL.match, ((row["id"], did, EXISTING_BEHIND, row["filter_version"]) for did in matched))
    await _keep_states(tx, matcher, {(row["id"], did) for did in matched}, matched, [])
    if not share.alone:
        next_page = page[-1] + 1 if len(page) == MATCHED_AT_ONCE else None
        await tx.execute(SQL.advance, row["id"], ids[seen] if seen < len(ids) else next_page)
    return True


async def _candidates(
    tx: Tx, offers: Sequence[Offer], matcher: Matcher
) -> AsyncIterator[tuple[Offer, list[Candidate]]]:
    """Each as it is, and as it was offered, unless it has gone. In order, for as long as there is time."""
    keys, until = matcher.metadata_keys, time.monotonic() + MATCHING_TIME
    rows = {row["id"]: row for row in await tx.rows(SQL.candidates, [did for did, _ in offers])}
    for start in range(0, len(offers), at_once := max(1, VALUES_AT_ONCE // max(1, len(keys)))):
        part = offers[start : start + at_once]
        now = await metadata.of(tx, [did for did, _ in part], keys)
        noted = await tx.rows(SQL.as_offered, [id_ for _, id_ in part], list(keys)) if keys else ()
        then = {row[0]: row[1] for row in noted}
        async for did, id_ in tx.paced(part):
            states = [now[did]] if then.get(id_, now[did]) == now[did] else [then[id_], now[did]]
            yield (did, id_), [Candidate._make((*rows[did], values)) for values in states if did in rows]
        if time.monotonic() > until:
            return


async def _keep_states(
    tx: Tx, matcher: Matcher, matches: Collection[Match], found: Mapping[int, Candidate], offers: list[int | None]
) -> None:
    """For those that wait. One that none of the kept states fits was judged on metadata that has changed since."""
    if not (unexplained := {(id_, did) for id_, did in await tx.for_all(SQL.waiting, matches)}):
        return
    states = await tx.rows(SQL.keep_states, *zip(*unexplained, strict=True), offers, list(matcher.metadata_keys))
    async for did, values in tx.paced(states):
        unexplained -= {(id_, did) for id_ in matcher.matching(_with(found[did], values))}
    await tx.for_all(SQL.not_on_record, sorted(unexplained))


async def forget_states(tx: Tx) -> None:
    await tx.execute(SQL.forget_states)


def _with(candidate: Candidate, values: object) -> Candidate:
    return Candidate._make((*candidate[:-1], values))


async def _left_out(tx: Tx, live: Mapping[int, Subscription], stale: Mapping[Match, bool]) -> set[Match]:
    """Of matches by earlier filters, each with its `on_record`. An owner counts only if it is still the first."""
    if not (ids := [did for _, did in stale]):
        return set()
    found = {row["id"]: Candidate._make((*row, {})) for row in await tx.rows(SQL.candidates, ids)}
    inherited = set(await tx.column(SQL.inherited, ids))

    @cache
    def matcher(id_: int, *, by_owner: bool, by_metadata: bool) -> Matcher:
        keys = (key for key in live[id_].filter if (by_owner if key == "account" else by_metadata or key in OWN_KEYS))
        return _matcher_of(id_, {key: live[id_].filter[key] for key in keys})

    async def stands(id_: int, did: int) -> bool:
        judge = matcher(id_, by_owner=did not in inherited, by_metadata=stale[id_, did])
        states = await tx.column(SQL.states, id_, did, list(judge.metadata_keys)) if judge.metadata_keys else [{}]
        return any([judge.matching(_with(found[did], one)) async for one in tx.paced(states)])

    return {match for match in stale if match[1] in found and not await stands(*match)}


async def _live(tx: Tx, ids: set[int]) -> tuple[dict[int, Subscription], dict[int, str]]:
    """Those that make rules now, and why each of the others does not."""
    rows = await tx.rows(SQL.live, list(ids))
    why = dict.fromkeys(ids, "The subscription is inactive or has expired.")
    if (ended := await subscriptions.ended_unheard(tx, rows)) is None:
        age = partial(tx.grid.timeline.age, now=await tx.now())  # Cell 0's clock may have run while this one stood.
        ends = ((row["id"], row["created_at"], row["expires_at"]) for row in rows if row["expires_at"])
        ended = {id_: end for id_, start, end in ends if end - start <= age(start)}
        why |= dict.fromkeys(ended, UNHEARD)
    return {row["id"]: subscriptions.from_row(row) for row in rows if row["id"] not in ended}, why


async def make_rules(tx: Tx, share: Share = WHOLE) -> bool:
    """An item is a collection and a subscription. One whose rules take long to plan is left to a try of its own."""
    taken = await share.take(tx, SQL.take_due, APPLIED_AT_ONCE, width=2)
    if not (due := [(id_, did, *rest) for did, id_, *rest in taken]):
        return False
    live, why_not = await _live(tx, {row[0] for row in due})
    dropped = await _left_out(
        tx, live, {row[:2]: row[-1] for row in due if row[0] in live and row[-2] != live[row[0]].filter_version}
    )
    due, now = [row[:-2] for row in due], await tx.now()

    @cache
    def meaning(id_: int, position: int) -> tuple[Terms, Sentence]:
        return live[id_].meaning(position, tx.grid, now)

    errors = {(row[0], row[1]): why_not[row[0]] for row in due if row[0] not in live}
    made = {(row[0], row[1]): set[int](row[-1]) for row in due}
    requests: list[tuple[Match, int, RuleRequest]] = []
    served = sorted(
        (row for row in due if row[0] in live and row[:2] not in dropped), key=lambda row: live[row[0]].priority
    )
    for id_, did, scope, name, _ in served:
        for position, reading in enumerate(live[id_].readings):
            if (digest := reading.digest) in made[id_, did]:  # A removed rule must not come back.
                continue
            try:
                terms, wish = meaning(id_, position)
            except KestrelError as refusal:
                errors[id_, did] = refusal.message
                continue
            request = RuleRequest(
                Did(scope, name),
                live[id_].account,
                terms,
                wish.lifetime,
                subscription=id_,
                worded_at=live[id_].worded_at(position, tx.grid),
                actor=f"subscription {live[id_].name}",
                clause_lifetimes=wish.clause_lifetimes,
                wall_ahead=reading.wall_ahead,
            )
            requests.append(((id_, did), digest, request))
    lengthy = set()
    for part in [[one] for one in requests] if share.alone else [requests]:
        outcomes = await twins.add_unless_met(tx, [request for _, _, request in part], briefly=not share.alone)
        for (match, digest, request), outcome in zip(part, outcomes, strict=True):
            if isinstance(outcome, Lengthy):
                lengthy.add(match)
            elif isinstance(outcome, KestrelError) and not isinstance(outcome, DuplicateRule | DataIdentifierNotFound):
                errors[match] = f"{request.did}: {outcome.message}"
            else:
                made[match].add(digest)
                if share.alone and request is not requests[-1][2]:  # Each of its rules may need a whole transaction.
                    lengthy.add(match)
        if lengthy:
            break
    for match in lengthy:
        await tx.execute(SQL.note_made, *match, list(made[match]))
    await share.leave(tx, ((did, id_) for id_, did in lengthy))
    await tx.for_all(
        SQL.conclude,
        (
            (*one, errors.get(one), array_text(made[one]), one in dropped, _doublings(errors.get(one)))
            for one in made.keys() - lengthy
        ),
    )
    return len(taken) == APPLIED_AT_ONCE


def _doublings(error: str | None) -> int:
    """Of a second, in the longest wait for the next try. An outage ends unannounced, and costs such a try little."""
    return 4 if error and error.endswith(UNHEARD) else 9
