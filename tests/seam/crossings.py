"""Finds the statements and transactions that could not run if the hub and a shard were two databases."""

from functools import reduce
from operator import or_

from tests.seam.tables import Use


def needs(use, sides):
    """The tables for which it must run at the hub, and those for which it must run at a shard."""
    return (use.read & sides["hub"]) | (use.written & sides["mirrored"]), use.read & sides["shard"]


def crossings(code, schema, sides):
    """By name, with the tables of each side. A crossing is named where it arises, and not again in each caller.

    So a caller is judged by the rest of what it does. A transaction that only reads may ask each side in turn.
    """
    uses = {name: schema.use(text) for name, text in code.statements.items()}
    found = {name: needs(use, sides) for name, use in uses.items() if all(needs(use, sides))}
    for name in sorted(code.transactions, key=lambda name: (len(code.reached_from(name) | {name}), name)):
        use = reduce(or_, (uses[one] for one in code.reached_from(name, not_through=found) if one in uses), Use())
        if use.written and all(needs(use, sides)):
            found[name] = needs(use, sides)
    return {name.removeprefix("catalogue."): tables for name, tables in found.items()}
