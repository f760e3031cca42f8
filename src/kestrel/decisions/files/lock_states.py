"""The state of a part of a rule: of one lock, or of some files at one store. It may be better than the whole's."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from kestrel.model.rules import RuleState

Place = tuple[int, int]  # A rule and a store.
_WORSE = (RuleState.OK, RuleState.REPLICATING, RuleState.STUCK)


class LockView(NamedTuple):
    rule: int
    file: int
    store: int  # Negative for a copy that could not be placed.
    met: bool
    lost: bool
    failing: bool

    @property
    def state(self) -> RuleState:
        if self.met:
            return RuleState.OK
        return RuleState.STUCK if self.store < 0 or self.lost or self.failing else RuleState.REPLICATING


def worst(states: Iterable[RuleState]) -> RuleState:
    return max(states, key=_WORSE.index, default=RuleState.OK)


def of_files(files: Collection[int], locks: Iterable[LockView], places: Iterable[Place]) -> dict[Place, RuleState]:
    held: dict[tuple[int, int], dict[int, RuleState]] = defaultdict(dict)
    for lock in locks:
        held[lock.rule, lock.file][lock.store] = lock.state
    return {(rule, store): worst(_of_file(held[rule, file], store) for file in files) for rule, store in places}


def _of_file(locks: dict[int, RuleState], store: int) -> RuleState:
    """A file with no lock at the store has yet to be evaluated, could not be placed, or lies with another dataset."""
    if not locks:
        return RuleState.REPLICATING
    return locks.get(store) or worst(locks.values())
