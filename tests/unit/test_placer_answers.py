"""Whatever the grid and the unit, a placer gives stores or a refusal."""

import random

import pytest

from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Move, Reason, Terms
from kestrel.model.stores import Store
from tests.support.simulated_links import MOMENT
from tests.unit.test_placement import UNLIMITED

IDS = range(1, 8)


def named(ids):
    return "|".join(f"S{n}" for n in ids)


def a_store(chance, n):
    drain = {"draining": True, "heirs": named(chance.sample(IDS, 3))} if chance.random() < 0.3 else {}
    return Store(n, f"S{n}", f"https://127.0.0.1:1/{n}/", tape=chance.random() < 0.35, **drain)


@pytest.mark.parametrize("seed", range(3))
def test_with_drains_both_media_and_other_rules_copies(seed):
    chance, at_heirs = random.Random(seed), 0
    for _ in range(1000):
        grid = Grid(a_store(chance, n) for n in IDS)
        own, copies = chance.sample(IDS, chance.randint(2, 4)), chance.randint(1, 2)
        current = chance.sample(own, copies)
        barred = {n for n in IDS if n not in current and chance.random() < 0.4}
        present, clashed = ([n for n in current if chance.random() < share] for share in (0.7, 0.2))
        unit = Unit(1, 1, 1, dict.fromkeys(present, 1), current, barred=barred, clashed=clashed, placed=True)
        moves = tuple(Move(chance.choice(list(Reason)), n) for n in own if chance.random() < 0.2)
        placer = Placer(Terms((Clause(copies, named(own)),)), grid, chance, MOMENT, moves=moves)
        try:
            chosen = placer.place(unit, UNLIMITED)
        except InsufficientTargetRSEs:
            continue
        assert len(set(chosen)) == copies and barred.isdisjoint(chosen) and grid.closed.isdisjoint(chosen)
        at_heirs += not set(chosen) <= set(own)
    assert at_heirs > 20
