"""Applies subscriptions.

A collection is queued in the transaction that makes it or changes its metadata, also while there is no subscription,
since the first may be committing. The evaluator turns that into a match, and the match into rules, so no crash
loses one. The rules of a match that are refused are tried again, and so are those of a subscription that is inactive.
"""

import asyncio
import json
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import cache, lru_cache

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import metadata
from kestrel.catalogue.policy import subscriptions, twins
from kestrel.model.errors import DataIdentifierNotFound, DuplicateRule, KestrelError
from kestrel.model.filters import Candidate, Filter, Matcher
from kestrel.model.names import Did
from kestrel.model.rules import RuleRequest, Terms
from kestrel.model.sentences import Sentence

SQL = statements_beside(__file__)

MATCHED_AT_ONCE = 1000
MOST_MATCHES = 10_000  # After so many, a transaction takes no further collection.
APPLIED_AT_ONCE = 50
# Seconds by which a match stands back in the queue, so that one that comes alone passes a crowd. Neither is a wait.
STAGGER = 0.05  # For each that came with it. It is well above what a match takes to serve.
EXISTING_BEHIND = 600.0

Match = tuple[int, int]  # A subscription and a collection.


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


async def match_new(tx: Tx) -> bool:
    if not (offered := await tx.rows(SQL.take_offered, MATCHED_AT_ONCE)):
        return False
    live = {row["id"]: row for row in await tx.rows(SQL.filters)}
    matcher = await asyncio.to_thread(_matcher_of_all, tuple((id_, row["filter"]) for id_, row in live.items()))
    candidates = await _candidates(tx, [row["did"] for row in offered])
    matches: dict[Match, bool] = {}
    passed = []
    for offer, did, anew in offered:
        for id_ in matcher.matching(candidates[did]) if did in candidates else ():
            if anew or did >= live[id_]["first_did"]:
                matches[id_, did] = anew or matches.get((id_, did), False)
        passed.append(offer)
        if len(matches) >= MOST_MATCHES:
            break
    ahead: Counter[tuple[int, str]] = Counter()  # By the subscription's account and the collection's.
    rows = []
    for id_, did in sorted(matches, key=lambda match: (live[match[0]]["priority"], match[1])):
        crowd = live[id_]["account"], candidates[did].account
        rows.append((id_, did, matches[id_, did], ahead[crowd] * STAGGER))
        ahead[crowd] += 1
    await tx.for_all(SQL.match, sorted(rows))
    await tx.execute(SQL.pass_offered, passed)
    return len(passed) < len(offered) or len(offered) == MATCHED_AT_ONCE


async def match_existing(tx: Tx) -> bool:
    if not (row := await tx.row(SQL.take_retroactive)):
        return False
    matcher = _matcher([(row["id"], json.dumps(row["filter"]))])
    ids = await tx.column(SQL.collections_from, row["next_did"], MATCHED_AT_ONCE)
    candidates = await _candidates(tx, ids)
    matched = (did for did, one in candidates.items() if matcher.matching(one))
    await tx.for_all(SQL.match, [(row["id"], did, False, EXISTING_BEHIND) for did in matched])
    await tx.execute(SQL.advance, row["id"], ids[-1] + 1 if len(ids) == MATCHED_AT_ONCE else None)
    return True


async def _candidates(tx: Tx, ids: Sequence[int]) -> dict[int, Candidate]:
    if not ids:
        return {}
    values = await metadata.of(tx, ids)
    return {row["id"]: Candidate._make((*row, values[row["id"]])) for row in await tx.rows(SQL.candidates, ids)}


async def make_rules(tx: Tx) -> bool:
    if not (due := await tx.rows(SQL.take_due, APPLIED_AT_ONCE)):
        return False
    live = {row["id"]: subscriptions.from_row(row) for row in await tx.rows(SQL.live, list({row[0] for row in due}))}
    now = await tx.now()

    @cache
    def meaning(id_: int, position: int) -> tuple[Terms, Sentence]:
        return live[id_].rules[position].meaning(tx.grid, now)

    errors: dict[Match, str] = {}
    others = {row[0] for row in due} - live.keys()
    inactive = set(await tx.column(SQL.unexpired, others) if others else ())
    errors |= {(row[0], row[1]): "The subscription is inactive." for row in due if row[0] in inactive}
    made = {(row[0], row[1]): set[int](row["made"]) for row in due if row[0] in live or row[0] in inactive}
    requests: list[tuple[Match, int, RuleRequest]] = []
    for id_, did, scope, name, _ in sorted((r for r in due if r[0] in live), key=lambda row: live[row[0]].priority):
        for position, template in enumerate(live[id_].rules):
            if template.digest in made[id_, did]:  # Its rule may have been removed since, and must not come back.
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
                actor=f"subscription {live[id_].name}",
                clause_lifetimes=wish.clause_lifetimes,
            )
            requests.append(((id_, did), template.digest, request))
    outcomes = await twins.add_unless_met(tx, [request for _, _, request in requests])
    for (match, digest, request), outcome in zip(requests, outcomes, strict=True):
        if isinstance(outcome, KestrelError) and not isinstance(outcome, DuplicateRule | DataIdentifierNotFound):
            errors[match] = f"{request.did}: {outcome.message}"
        else:
            made[match].add(digest)
    await tx.for_all(
        SQL.conclude,
        ((*match, errors.get(match), array_text(made[match] if match in errors else ())) for match in made),
    )
    await tx.for_all(SQL.forget, ((row[0], row[1]) for row in due if (row[0], row[1]) not in made))
    return len(due) == APPLIED_AT_ONCE
