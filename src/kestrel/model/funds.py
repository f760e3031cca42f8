"""The amounts that all cells draw on: accounts' limits, and stores' capacities."""

from collections import Counter, defaultdict
from typing import Any, NamedTuple

import msgspec

from kestrel.model.grid import Grid
from kestrel.model.stores import Store

Key = tuple[int, str]  # A payer and an expression.


class Fund(msgspec.Struct, frozen=True):
    payer: int  # An account, or minus a store.
    expression: str
    stores: tuple[int, ...] | None = None  # None for all.
    whole: int | None = None  # None if unlimited, or gone.

    @classmethod
    def of_limit(cls, grid: Grid, account: int, expression: str, size: int | None) -> "Fund":
        stores = None if expression == "*" else tuple(sorted(grid.index.matching(expression)))
        return cls(account, expression, stores, size)

    @classmethod
    def of_store(cls, store: Store) -> "Fund":
        return cls(-store.id, "", None, store.limit)

    @property
    def key(self) -> Key:
        return self.payer, self.expression


class Balance(NamedTuple):
    """One cell's part in a fund."""

    drawn: int
    locked: int  # Of those bytes, all but the uploads and last copies that no lock pays for.
    allowance: int | None

    @property
    def unused(self) -> int:
        return (self.allowance or 0) - self.drawn


class Claim(NamedTuple):
    """On what terms a charge may commit though the cells together have drawn more than the whole."""

    excess: float = 0  # By so much, and only for held bytes.
    others_had: int | None = None  # Or by any amount, as long as the other cells have no more than this.


class Spending:
    """What a transaction takes from funds in one of several cells."""

    def __init__(self) -> None:
        self.gains: dict[int, Counter[int]] = defaultdict(Counter)  # Bytes, by payer and store.
        self.claims: dict[Fund, Claim] = {}  # What is gained without one cannot be refused.
        self.limits: dict[int, dict[str, int | None]] = {}  # By account, those on which its charges were planned.

    def grown(self) -> list[dict[str, Any]]:
        gained = {payer: own for payer, gains in self.gains.items() if (own := +gains)}
        return [
            {"payer": payer, "stores": list(own), "added": sum(own.values())}
            for payer in {*gained, *self.limits}
            for own in [gained.get(payer, Counter())]
        ]

    def claimed(self) -> list[Fund]:
        """Room is claimed before it is known whether any will be taken."""
        return [fund for fund in self.claims if fund.payer > 0 or +self.gains[fund.payer]]


class Uncounted(Exception):
    """The work needs these accounts' use in all cells, and has read one's. It is run again with that."""

    def __init__(self, *accounts: int) -> None:
        super().__init__("quota must be counted in all cells")
        self.accounts = accounts
