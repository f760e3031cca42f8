"""Finds the rules that a store has left, because its attributes changed or it began to drain.
So too those that a drain has moved or left stuck, when it names other heirs or is cancelled.

A trigger records each such change, unless no rule names the attribute.
The evaluator sweeps the store's rules in pages and re-places those that it concerns.
Until the sweep has passed one of them, and while that is set aside, it is not reported OK.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy.rule_rows import moves_of
from kestrel.decisions.placing.placement import weight_of
from kestrel.model.expressions import StoreIndex
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Moves, Reason, divided, granted

SQL = statements_beside(__file__)

ANNOUNCER = 1  # Among the singletons.
PAGE = 5000
STEP = "Placing a rule after a change to a store"  # An item is a rule and the store.


class Drift:
    def __init__(self, grid: Grid, store: int, tape: bool, attributes: Mapping[str, str]) -> None:
        self._grid, self._now = grid, grid.stores[store]
        self._before = replace(self._now, tape=tape, attributes=attributes)
        names = {self._now.name, self._now.name.removesuffix(self._now.former_suffix)}
        self._indexes = [StoreIndex([replace(self._before, name=name)]) for name in names]
        self._spellings: dict[str, int] = {}  # Of its place, by attribute.

    def concerns(
        self, clauses: Iterable[Clause], weight: str | None, stores: Sequence[int] | None, moves: Moves
    ) -> bool:
        if any(move.reason is Reason.DRAIN and move.source == self._now.id for move in moves):
            return True
        if stores is not None and self._now.id not in stores and not divided(moves):
            return False
        return any(self._left(clause, weight, moves) for clause in clauses)

    def _left(self, clause: Clause, weight: str | None, moves: Moves) -> bool:
        now, heir = self._now, self._now.id in granted(moves, clause)
        return (heir or any(index.matching(clause.expression) for index in self._indexes)) and (
            now.draining
            or bool(now.shows)
            or not (heir or now.id in self._grid.index.matching(clause.expression))
            or weight_of(now, weight) is None
            or clause.place_of(now) != clause.place_of(self._before)
            or (clause.distinct_sites and self._has_two_spellings(clause))
        )

    def _has_two_spellings(self, clause: Clause) -> bool:
        """Its place has. Up to version 0.5 they were two places, and a rule may have taken both."""
        if clause.apart_by not in self._spellings:
            there = (one for one in self._grid.stores.values() if clause.place_of(one) == clause.place_of(self._now))
            self._spellings[clause.apart_by] = len(set(map(clause.spelt_at, there)))
        return self._spellings[clause.apart_by] > 1


def clauses_of(column: Iterable[Mapping[str, Any]]) -> Iterable[Clause]:
    return (Clause(**one) for one in column)


class Page(NamedTuple):
    change: asyncpg.Record
    store: int
    rules: list[int]  # Those that it concerns, and whose home is here.
    others: list[int]  # Those of other homes.
    next_rule: int | None  # None if it is the last.


async def _rules_from(tx: Tx, change: asyncpg.Record, most: int | None) -> dict[int, bool]:
    """In order, each with whether the change concerns it."""
    _, first, *before = change
    drift = Drift(tx.grid, *before)
    return {
        rule: not ended and drift.concerns(clauses_of(clauses), weight, stores, moves_of(moves))
        for rule, ended, clauses, weight, stores, moves in await tx.rows(SQL.rules_at, change["store"], first, most)
    }


async def next_pages(tx: Tx) -> list[Page]:
    """One page for each of a few changes, so that a long sweep does not hold up another."""
    pages = []
    for change in await tx.rows(SQL.oldest):
        found = await _rules_from(tx, change, PAGE)
        own = [rule for rule, concerned in found.items() if concerned and parts.is_home(tx, rule)]
        others = [rule for rule, concerned in found.items() if concerned and not parts.is_home(tx, rule)]
        pages.append(Page(change, change["store"], own, others, max(found) + 1 if len(found) == PAGE else None))
    return pages


async def pass_page(tx: Tx, page: Page) -> None:
    """Call it once the page's rules have been re-placed, or set aside.

    Every rule that may have seemed pending for it is looked at again: those of other homes too, those stated since,
    and those that it no longer concerns because it was taken back.
    """
    await tx.lock(Gate.SINGLETON, [ANNOUNCER])
    if page.next_rule is None:
        await tx.execute(SQL.finish, page.change["id"])
    else:
        await tx.execute(SQL.advance, page.change["id"], page.next_rule)
    found = await _rules_from(tx, page.change, page.next_rule and PAGE)
    foreign = [rule for rule in found if not parts.is_home(tx, rule)]  # Only their homes know what was announced.
    tx.stirred.update(page.rules, page.others, foreign, filter(found.get, found))
    tx.stirred.update(await tx.column(SQL.not_ok, list(found)))
