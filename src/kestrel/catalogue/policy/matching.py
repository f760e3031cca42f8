"""Applies subscriptions.

A collection is queued in the transaction that makes it or changes its metadata, also while there is no subscription,
since the first may be committing. It is matched with its metadata of then, and of now. The evaluator turns that into a
match, and the match into rules, so no crash loses one. The rules of a match that are refused are tried again, and so
are those of a subscription that is inactive or has expired. A match is never deleted: it knows which rules were given.
"""

import asyncio
import json
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cache, lru_cache

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import metadata
from kestrel.catalogue.policy import subscriptions, twins
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.model.errors import DataIdentifierNotFound, DuplicateRule, KestrelError, Lengthy
from kestrel.model.filters import Candidate, Filter, Matcher
from kestrel.model.names import Did
from kestrel.model.rules import RuleRequest, Terms
from kestrel.model.sentences import Sentence
from kestrel.model.subscriptions import Subscription

SQL = statements_beside(__file__)

MATCHED_AT_ONCE = 1000
MOST_MATCHES = 10_000  # After so many, a transaction takes no further collection.
MATCHING_TIME = 2.0  # Seconds, after which it takes none either.
MOST_NOTED = 10_000_000  # Characters of the metadata that its matches remember. Likewise.
VALUES_AT_ONCE = 200  # Of metadata. As the catalogue spells numbers, one can have 100 kB.
APPLIED_AT_ONCE = 50
# Seconds by which a match stands back in the queue, so that one that comes alone passes a crowd. Neither is a wait.
STAGGER = 0.05  # For each that came with it. It is well above what a match takes to serve.
EXISTING_BEHIND = 600.0

Match = tuple[int, int]  # A subscription and a collection.
Offer = tuple[int, int | None]  # A collection, and its row in the queue.
Note = dict[str, list[object] | None]  # One of a match's `taken_as`. By key: its value, none if unset, None if unknown.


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


def _matcher_of(wanted: Mapping[str, object]) -> Matcher:
    return _matcher([(0, json.dumps(wanted))])


async def match_new(tx: Tx, share: Share = WHOLE) -> bool:
    if not (offered := await share.take(tx, SQL.take_offered, MATCHED_AT_ONCE)):
        return False
    since = {row["id"]: row["since"] for row in offered}
    anew = {row["did"] for row in offered if row["anew"]}
    only_for = {row["id"]: set(row["only_for"]) for row in offered if row["only_for"]}
    named = list(set[int]().union(*only_for.values()))
    live = {row["id"]: row for row in await tx.rows(SQL.filters, min(since.values()), named)}

    def was_live(id_: int, then: datetime) -> bool:
        end = live[id_]["expires_at"]
        active = live[id_]["active"] or ((until := live[id_]["active_until"]) and then <= until)
        return bool(active) and (not end or then <= end)

    def is_for(id_: int, did: int, offer: int | None) -> bool:
        if offer in only_for:
            return id_ in only_for[offer]
        if any(span.lower <= offer < span.upper for span in live[id_]["passed_over"]):
            return False
        return (did in anew or did >= live[id_]["first_did"]) and was_live(id_, since[offer])

    matcher = await asyncio.to_thread(_matcher_of_all, tuple((id_, row["filter"]) for id_, row in live.items()))
    matches: dict[Match, list[str]] = defaultdict(list)
    accounts: dict[int, str] = {}
    passed, noted = [], 0
    async for (did, offer), states in _candidates(tx, [(row["did"], row["id"]) for row in offered], matcher):
        passed.append(offer)
        for candidate in states:
            accounts[did] = candidate.account
            for id_ in (id_ for id_ in matcher.matching(candidate) if is_for(id_, did, offer)):
                matches[id_, did].insert(0, note := json.dumps(_note(candidate, matcher.keys_of[id_])))
                noted += len(note)
        if len(matches) >= MOST_MATCHES or noted >= MOST_NOTED:
            break
    ahead: Counter[tuple[int, str]] = Counter()  # By the subscription's account and the collection's.
    rows = []
    for id_, did in sorted(matches, key=lambda match: (live[match[0]]["priority"], match[1])):
        crowd = live[id_]["account"], accounts[did]
        taken_as = f"[{','.join(dict.fromkeys(matches[id_, did]))}]"
        rows.append((id_, did, ahead[crowd] * STAGGER, live[id_]["filter_version"], taken_as))
        ahead[crowd] += 1
    await tx.for_all(SQL.match, sorted(rows))
    if again := [row for row in rows if row[1] in anew]:  # Only now, since `match` locks the rows in order.
        await tx.for_all(SQL.begin_anew, (row[:3] for row in again))
        await tx.for_all(SQL.match, again)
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
        page = await tx.column(SQL.collections_from, row["next_did"], MATCHED_AT_ONCE)
        ids = [did for did, _ in await share.take_from(tx, [(did, row["id"]) for did in page])]
    matcher, matched, seen = _matcher_of(subscription.filter), dict[int, str](), 0
    async for (did, _), states in _candidates(tx, [(id_, None) for id_ in ids], matcher):
        seen += 1
        if any(map(matcher.matching, states)):
            matched[did] = json.dumps([_note(states[0], matcher.metadata_keys)])
    digests = list(map(subscription.digest, subscription.rules))
    await tx.execute(SQL.reopen, row["id"], list(matched), digests, EXISTING_BEHIND)
    await tx.for_all(
        SQL.match, [(row["id"], did, EXISTING_BEHIND, row["filter_version"], matched[did]) for did in matched]
    )
    if not share.alone:
        next_page = page[-1] + 1 if len(page) == MATCHED_AT_ONCE else None
        await tx.execute(SQL.advance, row["id"], ids[seen] if seen < len(ids) else next_page)
    return True


def _note(candidate: Candidate, keys: Iterable[str]) -> Note:
    return {key: [candidate.metadata[key]] if key in candidate.metadata else [] for key in keys}


async def _taken_by(tx: Tx, subscription: Subscription, ids: Sequence[int]) -> dict[int, bool]:
    """Whether it takes each of its waiting matches, as that is or as it was taken. For as many as there is time.

    One that stands is matched again, so that it remembers the values of the keys that the filter has gained.
    """

    @cache
    def without(*unknown: str) -> Matcher:
        return _matcher_of({key: value for key, value in subscription.filter.items() if key not in unknown})

    def takes(candidate: Candidate, note: Note) -> bool:
        then = candidate._replace(metadata={key: value for key in note for value in note[key] or ()})
        return bool(without(*(key for key in note if note[key] is None)).matching(then))

    matcher, verdicts = without(), {}
    async for (did, _), states in _candidates(tx, [(id_, None) for id_ in ids], matcher):
        notes: list[Note] = [{}, *await tx.value(SQL.taken_as, subscription.id, did)]  # The first leaves it as it is.
        ways = ((now, _note(now, matcher.metadata_keys) | note) for now in states for note in notes)
        if taken_as := [note for now, note in ways if takes(now, note)]:
            await tx.for_all(SQL.match, [(subscription.id, did, 0, subscription.filter_version, json.dumps(taken_as))])
        verdicts[did] = bool(taken_as)
    return verdicts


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


async def _still_taken(tx: Tx, live: Mapping[int, Subscription], versions: Mapping[Match, int]) -> dict[Match, bool]:
    """Whether each match stands under today's filter. One is left out if there was no time to tell."""
    stale, verdicts = defaultdict(list), {}
    for (id_, did), version in versions.items():
        if id_ in live and version != live[id_].filter_version:
            stale[id_].append(did)
        else:
            verdicts[id_, did] = True
    for id_, ids in stale.items():
        verdicts |= {(id_, did): taken for did, taken in (await _taken_by(tx, live[id_], ids)).items()}
    return verdicts


async def make_rules(tx: Tx, share: Share = WHOLE) -> bool:
    """An item is a collection and a subscription. One whose rules take long to plan is left to a try of its own."""
    taken = await share.take(tx, SQL.take_due, APPLIED_AT_ONCE, width=2)
    if not (due := [(id_, did, *rest) for did, id_, *rest in taken]):
        return False
    live = {row["id"]: subscriptions.from_row(row) for row in await tx.rows(SQL.live, list({row[0] for row in due}))}
    standing = await _still_taken(tx, live, {(row[0], row[1]): row[-1] for row in due})
    due, now = [row[:-1] for row in due if row[:2] in standing], await tx.now()

    @cache
    def meaning(id_: int, position: int) -> tuple[Terms, Sentence]:
        return live[id_].meaning(live[id_].rules[position], tx.grid, now)

    errors = {(row[0], row[1]): "The subscription is inactive or has expired." for row in due if row[0] not in live}
    made = {(row[0], row[1]): set[int](row[-1]) for row in due}
    requests: list[tuple[Match, int, RuleRequest]] = []
    served = sorted((row for row in due if row[0] in live and standing[row[:2]]), key=lambda row: live[row[0]].priority)
    for id_, did, scope, name, stated, _ in served:
        for position, template in enumerate(live[id_].rules):
            if (digest := live[id_].digest(template)) in made[id_, did]:  # A removed rule must not come back.
                continue
            try:
                terms, wish = meaning(id_, position)
            except KestrelError as refusal:
                errors[id_, did] = refusal.message
                continue
            if terms.wish in stated:  # Likewise, but an earlier version made it.
                made[id_, did].add(digest)
                continue
            request = RuleRequest(
                Did(scope, name),
                live[id_].account,
                terms,
                wish.lifetime,
                subscription=id_,
                actor=f"subscription {live[id_].name}",
                clause_lifetimes=wish.clause_lifetimes,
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
        ((*one, errors.get(one), array_text(made[one]), not standing[one]) for one in made.keys() - lengthy),
    )
    return len(taken) == APPLIED_AT_ONCE
