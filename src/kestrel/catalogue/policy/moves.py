"""The record of rules' moves, and what a rule that moves must know of the others.

Lock order: a rule's row, then the turn among rules that move.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import rule_rows
from kestrel.decisions.placing import company
from kestrel.decisions.placing.company import Seat
from kestrel.model.rules import Moves, MoveState, Reason, Rule

SQL = statements_beside(__file__)

MOST_UNITS, MOST_PAIRS = 20_000, 50_000  # Whose other rules are looked up at once, and units with such a rule.
MOST_RULES = 100  # Each of so many on one dataset reads all the others.
DUE_AT_ONCE = 1000
TURN = 100  # Among the singletons.

Clashes = dict[int, dict[int, bool]]  # By dataset, or 0 for all, and store: whether the rule has tried to leave since.


def as_text(moves: Moves) -> str | None:
    return msgspec.json.encode(moves).decode() if moves else None


async def take(tx: Tx, ids: Collection[int]) -> list[Rule]:
    return list(map(rule_rows.from_row, await tx.rows(SQL.take, list(ids)) if ids else ()))


async def put(tx: Tx, moves: Mapping[int, Moves]) -> None:
    """For taken rules."""
    await tx.for_all(SQL.put, [(id_, as_text(own)) for id_, own in sorted(moves.items())])


async def change(tx: Tx, ids: Collection[int], anew: Callable[[Rule], Moves]) -> None:
    """Takes the rules, and gives each the record that follows from what it is then."""
    changed = {rule.id: moves for rule in await take(tx, ids) if (moves := anew(rule)) != rule.moves}
    await put(tx, changed)
    tx.stirred.update(changed)


async def lacks_stores(tx: Tx, rule: Rule) -> bool:
    """Whether a rule that a drain is moving has too few, for all its data or for some dataset."""
    if not rule.has_move(Reason.DRAIN, MoveState.MOVING):
        return False
    if rule.stores is not None:
        return len(rule.stores) < rule.terms.copies
    return any(
        [await part.value(SQL.lacks_stores, rule.id, rule.terms.copies) for part in await parts.of(tx, rule.did)]
    )


async def due(tx: Tx, step: str) -> list[tuple[int, int]]:
    """Some rules that are to be placed again, each with a store that it is leaving, but for those set aside."""
    return [(rule, store) for rule, store in await tx.rows(SQL.due, step, DUE_AT_ONCE, tx.grid.cell)]


async def take_turn(tx: Tx) -> None:
    """Rules that leave stores at once would else all choose the same other, none seeing the rest."""
    await tx.lock(Gate.SINGLETON, [TURN])


async def others(
    tx: Tx, rule: int, copies_of: Collection[int], empty: Collection[int] = ()
) -> dict[int, list[Seat]] | None:
    """For each of these datasets or files, the stores that other rules have chosen. None if there are too many.

    The many rules on an `empty` one are read anyway, since no lock could show later what was separate.
    """
    if len(copies_of) > MOST_UNITS:
        return None
    seats: dict[int, list[Seat]] = defaultdict(list)
    for home, own in (await parts.by_home(tx, copies_of, int)).items():
        if (found := await _others(home, rule, own, empty)) is None:
            return None
        seats |= found
    return seats


async def _others(tx: Tx, rule: int, copies_of: list[int], empty: Collection[int]) -> dict[int, list[Seat]] | None:
    for has_turn in False, True:
        rows = await tx.rows(SQL.chosen, copies_of, rule, MOST_PAIRS + 1)
        if (
            len(rows) > MOST_PAIRS
            or max(Counter(row["did"] for row in rows if row["did"] not in empty).values(), default=0) > MOST_RULES
        ):
            return None
        found = await by_id(tx, {row["rule"] for row in rows})
        staying = ((len(set(stores or ()) - tx.grid.closed), found.get(id_)) for _, id_, stores, _ in rows)
        if has_turn or all(not other or count >= other.terms.copies for count, other in staying):
            break
        await take_turn(tx)
    parties = {id_: company.party_of(other, tx.grid) for id_, other in found.items()}
    seats = defaultdict(list)
    for did, id_, stores, chosen_at in rows:
        if stores and id_ in parties:
            seats[did].append(Seat(id_, parties[id_], frozenset(stores), chosen_at=chosen_at))
    return seats


async def by_id(tx: Tx, ids: Collection[int], *, moved: bool = False) -> dict[int, Rule]:
    """The live ones. With `moved`, only those that have a record."""
    rows = await tx.rows(SQL.by_id, list(ids), moved) if ids else ()
    return {row["id"]: rule_rows.from_row(row) for row in rows}


async def clashes(tx: Tx, rules: Collection[int], datasets: Collection[int]) -> dict[int, Clashes]:
    """By rule."""
    found: dict[int, Clashes] = defaultdict(lambda: defaultdict(dict))
    for rule, dataset, store, tried in await tx.rows(SQL.clashes, list(rules), [0, *datasets]) if rules else ():
        found[rule][dataset][store] = tried
    return found


async def try_clashes(tx: Tx, rule: int) -> dict[int, list[int]]:
    """For a taken rule that is being placed again: the stores to leave if it can, by dataset."""
    return dict(map(tuple, await tx.rows(SQL.try_clashes, rule)))


async def note_clashes(tx: Tx, rows: Iterable[tuple[int, int, int]]) -> None:
    """Each is a taken rule, a dataset or 0, and a store."""
    await tx.for_all(SQL.note_clashes, sorted(rows))


async def forget_clashes(tx: Tx, rules: Collection[int]) -> None:
    if rules:
        await tx.execute(SQL.forget_clashes, list(rules))


async def forget_clashes_at(tx: Tx, rows: Iterable[tuple[int, int]]) -> None:
    """Each is a taken rule and a store."""
    await tx.for_all(SQL.forget_clashes_at, sorted(rows))
