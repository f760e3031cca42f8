"""Stating, changing and ending rules. Each takes one short transaction; the evaluator makes the locks."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Retry, Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.names import parts
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import pending, quotas, rule_homes
from kestrel.catalogue.policy.rule_rows import columns_of as columns_of
from kestrel.catalogue.policy.rule_rows import from_row as from_row
from kestrel.catalogue.policy.rule_rows import get as get
from kestrel.catalogue.policy.rule_terms import check_has_files as check_has_files
from kestrel.catalogue.policy.rule_terms import check_lifetime as check_lifetime
from kestrel.catalogue.policy.rule_terms import check_terms as check_terms
from kestrel.catalogue.policy.stating import judging, reading, repeats, writing
from kestrel.catalogue.policy.stating.judging import Accepted as Accepted
from kestrel.catalogue.policy.stating.repeats import twin_of as twin_of
from kestrel.catalogue.policy.stating.repeats import unlike_others as unlike_others
from kestrel.catalogue.policy.stating.writing import note_dates as note_dates
from kestrel.catalogue.policy.stating.writing import set_clause_lifetimes as set_clause_lifetimes
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.quota.budget import Budget
from kestrel.model.errors import (
    AccessDenied,
    KestrelError,
    Lengthy,
    RuleNotFound,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import File
from kestrel.model.rules import Rule, RuleRequest
from kestrel.model.sentences import Sentence

SQL = statements_beside(__file__)

EXPIRY_QUEUE = "expiry"


class Due(NamedTuple):
    ids: list[int]
    put_off: int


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
    manner = reading.Manner(dry_run, briefly, anyhow, reworded, draining)
    if not (batch := await reading.read(tx, rule_homes.with_marks(tx, requests), manner, left)):
        return [Lengthy("It has parts in other cells.") for _ in requests]
    judge = judging.Judge(tx, batch, manner)
    outcomes = [await judge.decide(*one) async for one in tx.paced(zip(batch.requests, batch.keys, strict=True))]
    if dry_run:
        await quotas.confirm_tried(tx, ((request.account, plan) for request, _, plan in judge.accepted))
    elif judge.accepted:
        await repeats.make_way(tx, judge.displaced)
        await writing.write(tx, batch, judge.accepted, manner)
    return outcomes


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
