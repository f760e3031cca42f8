"""Joins two accounts' limits, so that whatever fitted the two apart fits them together."""

from collections.abc import Mapping

from kestrel.model.expressions import StoreIndex

Limits = Mapping[str, int | None]  # By expression. None is unlimited.


def joined(first: Limits, second: Limits, index: StoreIndex) -> dict[str, int | None]:
    """Every limit that covers a store must hold, so each must grow by all that the other account could have there."""
    limits: dict[str, int | None] = {}
    for expression in {*first, *second}:
        one, other = (_allowance(own, expression, index) for own in (first, second))
        limits[expression] = None if one is None or other is None else one + other
    return limits


def _allowance(limits: Limits, expression: str, index: StoreIndex) -> int | None:
    """An upper bound on what the limits allow at the expression's stores."""
    if expression in limits:
        return limits[expression]
    stores = set(index.matching(expression))
    touching = [(shared, size) for own, size in limits.items() if (shared := stores & set(index.matching(own)))]
    finite = [(shared, size) for shared, size in touching if size is not None]
    usable = set().union(*(shared for shared, _ in touching))
    if usable - set().union(*(shared for shared, _ in finite)):
        return None
    return min([sum(size for _, size in finite), *(size for shared, size in finite if shared == usable)])
