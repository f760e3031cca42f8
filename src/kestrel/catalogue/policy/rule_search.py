"""Finds the rules that a listing asks for, at about the cost of those that meet its narrowest condition."""

from bisect import bisect_right
from collections.abc import Callable, Collection, Sequence
from enum import Enum
from fnmatch import fnmatchcase
from functools import partial
from itertools import chain
from typing import NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rules
from kestrel.catalogue.policy.rule_listings import Pages
from kestrel.model.cells import ID_BITS
from kestrel.model.files import DidKind
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

SCOPES = "the scopes of rules"  # The backfill.
PAGE = 1000
MOST_COUNTED = 5000
MOST_MERGED = 50  # Scopes. With more, all rules' are read in order.


class Among(Enum):
    """Each with its statement and its index."""

    UNSETTLED = SQL.unsettled, "rules_unsettled"
    PAUSED = SQL.paused, "rules_paused"


class Wanted(NamedTuple):
    account: int | None = None
    scope: str | None = None  # It may have wildcards.
    expression: str | None = None
    activity: str | None = None
    subscription: int | None = None
    among: Among | None = None
    kind: DidKind | None = None


class _Way(NamedTuple):
    """Its statement gives ids in order. It takes the one to start after, how many, and the arguments."""

    statement: str
    arguments: tuple[object, ...] = ()
    needs: str = ""  # It is no use while this is filling in.
    more: Sequence[int] = ()  # In order.

    async def ids(self, tx: Tx, after: int, most: int) -> list[int]:
        start = bisect_right(self.more, after)
        found = await tx.column(self.statement, after, most, *self.arguments)
        return sorted({*found, *self.more[start : start + most]})[:most]


async def matching(db: Database, wanted: Wanted) -> Callable[[Database], Pages]:
    """For each cell: at least those of its own rules that match, in the order of their ids.

    Invariant: a rule that is not OK has been announced so, or has work in some cell's queue that ends in that.
    A part hands such work to the home, so the parts' queues are read first, and the announcements last.
    """
    stirring: Collection[int] = ()
    if wanted.among is Among.UNSETTLED and db.grid.cells:
        stirring = {*chain(*(await db.everywhere(lambda cell: cell.read(_stirring))).values())}
    return partial(_pages, wanted=wanted, stirring=stirring)


async def _stirring(tx: Tx) -> list[int]:
    return await tx.column(SQL.stirring)


async def _pages(db: Database, wanted: Wanted, stirring: Collection[int]) -> Pages:
    after, end = db.grid.cell << ID_BITS, db.grid.cell + 1 << ID_BITS
    way, scopes = await db.read(partial(_narrowest, wanted=wanted, stirring=stirring, first=after))
    sieve = wanted.account, scopes, wanted.expression, wanted.activity, wanted.subscription
    most = min(2 * PAGE // max(len(db.grid.cells), 1) + 1, PAGE)  # No rule is sent before all cells have given some.

    async def page(tx: Tx) -> tuple[list[int], list[Rule]]:
        ids = [id_ for id_ in await way.ids(tx, after, most) if id_ < end]
        paused = wanted.among is Among.PAUSED
        return ids, list(
            map(rules.from_row, await tx.rows(SQL.sifted, ids, *sieve, paused, wanted.kind) if ids else ())
        )

    while True:
        ids, found = await db.read(page)
        yield found
        if len(ids) < most:
            return
        after, most = ids[-1], min(2 * most, PAGE)


async def _narrowest(tx: Tx, wanted: Wanted, stirring: Collection[int], first: int) -> tuple[_Way, list[str] | None]:
    """Also the scopes that match, if that is known. Where all conditions have many rules, the first one leads."""
    ways, scopes = list[_Way](), None
    if among := wanted.among:
        more = sorted({*stirring, *await _stirring(tx)}) if among is Among.UNSETTLED else ()
        ways.append(_Way(among.value[0], (), among.value[1], more))
    if wanted.subscription is not None:
        ways.append(_Way(SQL.of_subscription, (wanted.subscription,), "rules_subscription"))
    if wanted.account is not None:
        ways.append(_Way(SQL.of_account, (wanted.account,)))
    if wanted.scope is not None and SCOPES not in tx.grid.filling:
        known = await tx.column(SQL.scopes) if set(wanted.scope) & set("*?[") else [wanted.scope]
        scopes = [scope for scope in known if fnmatchcase(scope, wanted.scope)]
        ways.append(_Way(SQL.in_scopes if len(scopes) <= MOST_MERGED else SQL.in_many_scopes, (scopes,)))
    if wanted.kind is not None and not tx.grid.mixed and SCOPES not in tx.grid.filling:
        ways.append(_Way(SQL.of_kind, (wanted.kind,), "rule_scopes_kind"))
    if wanted.expression is not None:
        ways.append(_Way(SQL.with_expression, (wanted.expression,), "rules_expression"))
    if wanted.activity is not None:
        ways.append(_Way(SQL.of_activity, (wanted.activity,), "rules_activity"))
    ways = [way for way in ways if way.needs not in tx.grid.filling] or [_Way(SQL.all)]
    counts = [len(await way.ids(tx, first, MOST_COUNTED)) for way in ways] if len(ways) > 1 else [0]
    return ways[counts.index(min(counts))], scopes


async def note_scopes(tx: Tx, after: int, last: int) -> None:
    await tx.execute(SQL.note_scopes, after, last)
