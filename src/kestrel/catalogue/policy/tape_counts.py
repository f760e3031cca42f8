"""Gives a rule that lacks one its number of tapes, and finds the rules that have more tapes than theirs."""

from collections.abc import Collection, Iterable
from dataclasses import replace
from datetime import timedelta

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import planning
from kestrel.decisions.placing import media, moving, planner
from kestrel.model.grid import Grid
from kestrel.model.rules import Grouping, Reason, Rule, divided

SQL = statements_beside(__file__)

FIRST_REST, LONGEST_REST = timedelta(minutes=1), timedelta(hours=6)
DUE_AT_ONCE = 100


async def carry_over(tx: Tx, old: Rule, new: Rule) -> Rule:
    """For a taken rule that is to be placed again: with the number that follows from its old one.

    One that has none gets it from its choices. While those differ or are short, each goes by its own tapes,
    unless the rule gives up copies or is grouped anew. Then the most count for all.
    """
    grid, tapes = tx.grid, old.terms.tapes if tx.grid.ever_tapes else 0
    if tapes is None:
        choices, left = await _choices(tx, old), media.being_left((*old.moves, *new.moves))
        counts = {media.of_choice(grid, old.terms.copies, stores, left) for stores in choices or ()}
        whole = not old.shortfall and all(len(stores) == old.terms.copies for stores in choices or ())
        if media.given_up(old.terms, new.terms) or new.terms.grouping is not old.terms.grouping:
            unseen = media.most(grid, old.terms) + len(left & grid.tapes) if choices is None else 0
            tapes = min(old.terms.copies, max(counts, default=unseen))
        elif whole and len(counts) == 1:
            [tapes] = counts
        else:
            return await _noting_tapes_left(tx, new, grid.tapes & set(old.stores or ()).union(*choices or ()) - left)
    if new.terms.clauses != old.terms.clauses:
        staying = await _most_staying(tx, old, new, media.carried_over(grid, tapes, old.terms, new.terms))
        had = await _choices(tx, old) if tapes and media.for_added(grid, old.terms, new.terms) else ()
        tapes = max(staying, media.beside_added(grid, tapes, old.terms, new.terms, had or ()))
    return await put(tx, replace(new, terms=replace(new.terms, tapes=old.terms.tapes)), tapes)


async def _most_staying(tx: Tx, old: Rule, new: Rule, tapes: int) -> int:
    """Of those tapes. A copy that only a dropped clause allows passes to no other, unless that has new words."""
    grid = tx.grid
    if not tapes or media.replaces_words(old.terms, new.terms):
        return tapes
    staying = planning.placer_for(new, grid).with_heirs().allowed
    dropped = grid.tapes & grid.named_by(old.terms.expression) - grid.named_by(new.terms.expression) - staying

    def wanted(stores: Collection[int]) -> int:
        lacking = max(0, old.terms.copies - len(stores), new.terms.copies - len(staying.intersection(stores)))
        return len(grid.ever_tapes.intersection(stores) - dropped) + lacking

    choices = await _choices(tx, old) if dropped else ()
    return min(tapes, max(map(wanted, choices or ()), default=tapes))


async def _noting_tapes_left(tx: Tx, rule: Rule, tapes: frozenset[int]) -> Rule:
    """A choice that loses its tape and finds no other does not say what it lacks."""
    for tape in sorted(tapes and tapes - planning.placer_for(rule, tx.grid).stores.keys()):
        rule = replace(rule, moves=moving.begun(rule.moves, Reason.DRIFT, tape, await tx.now()))
    return rule


async def _choices(tx: Tx, rule: Rule) -> Collection[Collection[int]] | None:
    """Some of each sort, as far as their tapes and their lengths go. None if it has too many files to count."""
    if not (rule.each_file_alone or divided(rule.moves)):
        if rule.stores is not None:
            return [rule.stores]
        cells, tapes = await parts.of(tx, rule.did), list(tx.grid.ever_tapes)
        return [one for part in cells for one in await part.column(SQL.choices, rule.id, tapes)]
    if await planning.wider_than(tx, [rule.did], planning.MANY_UNITS):
        return None
    units = (await planning.units_beneath(tx, [rule.did]))[rule.did]
    if sum(unit.files for unit in units) > planner.MOST_COUNTED_UNASKED:
        return None
    groups = await planning.count(tx, planning.Subject(rule.did, Grouping.NONE, units, rule), any_account=True)
    return None if groups is None else [group.held for group in groups if group.files]


async def put(tx: Tx, rule: Rule, tapes: int | None) -> Rule:
    """For a taken rule."""
    if tapes != rule.terms.tapes:
        await tx.execute(SQL.put, rule.id, tapes)
    return replace(rule, terms=replace(rule.terms, tapes=tapes))


def has_extra(grid: Grid, rule: Rule, choices: Iterable[Collection[int] | None]) -> bool:
    """Whether a tape stands in for a disk in one of these."""
    tapes = rule.terms.tapes
    return tapes is not None and any(len(grid.tapes.intersection(stores or ())) > tapes for stores in choices)


async def note_extra(tx: Tx, rules: Collection[int]) -> None:
    """They are placed again at doubling intervals, until a try leaves them no extra tape."""
    if rules:
        await tx.execute(SQL.note_extra, sorted(rules), FIRST_REST)


async def doubt_extra(tx: Tx, rule: Rule) -> None:
    """For a taken rule that is being placed again. Its plan or its walk notes what is still there."""
    for part in await parts.of(tx, rule.did) if tx.grid.ever_tapes else ():
        await part.execute(SQL.doubt_extra, rule.id)


async def take_due(tx: Tx) -> list[int]:
    """The rules whose try has come."""
    return await tx.column(SQL.take_due, DUE_AT_ONCE, FIRST_REST, LONGEST_REST)


async def any_due(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_due))
