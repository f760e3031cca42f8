"""Gives the rules that version 0.2 ended the record of their stores that later erasures keep.

It is worked out from the copies that were kept for an undo, and so must be done before a drain takes those.
"""

from collections import Counter
from functools import cache

import msgspec

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions import plans
from kestrel.decisions.returning import shared_out
from kestrel.model.erasure import EndedRule
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping

SQL = statements_beside(__file__)

FILES_A_STEP = 2000


async def any_left(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_left))


async def record(tx: Tx, share: Share = WHOLE) -> bool:
    """Does a page of one dataset's files. Returns whether there may be more."""
    if not (taken := await share.take(tx, SQL.take, width=2)):
        return False
    did, dataset, after = taken[0]
    erasure = await tx.row(SQL.erasure, did)
    ended = [one for one in msgspec.convert(erasure["ended"], list[EndedRule]) if one.unrecorded] if erasure else []
    ids = await tx.column(SQL.members, dataset, after, FILES_A_STEP) if ended else []
    await (
        tx.execute(SQL.advance, did, dataset, ids[-1])
        if len(ids) == FILES_A_STEP
        else tx.execute(SQL.end, did, dataset)
    )
    if not (erasure and (found := (await files.look(tx, ids)).values())):
        return True
    live = set(await tx.column(SQL.live, {lock.rule for file in found for lock in file.locks}))
    stores_of = cache(lambda unlocked: shared_out([one.terms for one in ended], unlocked, tx.grid))
    had = {
        file.id: stores_of(frozenset(file.holders) - {lock.store for lock in file.locks if lock.rule in live})
        for file in found
    }
    for n, rule in enumerate(ended):
        own = {id_: array_text(sorted(stores[n])) for id_, stores in had.items() if stores[n]}
        if not own:
            continue
        await tx.execute(SQL.note_locks, did, rule.uuid, list(own), list(own.values()))
        [(mostly, _)] = Counter(own.values()).most_common(1)
        grouping = plans.unit_of(DidKind(erasure["kind"]), rule.terms.grouping)
        if grouping is Grouping.ALL and not rule.stores:
            await tx.execute(SQL.note_stores, did, rule.uuid, mostly)
        elif grouping is Grouping.DATASET and not after:
            await tx.execute(SQL.note_placement, did, rule.uuid, dataset, mostly)
    return True
