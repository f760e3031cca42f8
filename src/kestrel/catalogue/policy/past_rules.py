"""Reads from a DID's events which rules it has had. Their words are all that is left of a rule that has ended."""

import re
from datetime import datetime
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.rules import Clause, Terms

EVENTS = """SELECT rule, kind, detail, at FROM events_of($1)
    WHERE kind IN ('rule.added', 'rule.changed', 'rule.removed', 'rule.expired', 'rule.erased') ORDER BY id"""
_CLAUSE = re.compile(r"(\d+) of (.*?)(?: at different sites| each with a different .*)?", re.DOTALL)  # `Clause.wish`.


class Past(NamedTuple):
    id: UUID
    account: str
    expression: str
    stated_at: datetime
    at: datetime


async def of(tx: Tx, did: int) -> list[Past]:
    """Each as it was stated, and again as it was when it ended."""
    latest: dict[UUID, Past] = {}
    found = []
    for id_, kind, detail, at in await tx.rows(EVENTS, did):
        if kind == "rule.added":
            wish, _, account = detail.rpartition(" for ")
            latest[id_] = Past(id_, account, _expression(wish), at, at)
        if id_ not in latest:
            continue
        if kind != "rule.changed":
            found.append(latest[id_]._replace(at=at))
        elif detail.startswith("copies "):
            latest[id_] = latest[id_]._replace(expression=_expression(detail.partition(" -> ")[2]))
    return found


def _expression(text: str) -> str:
    """Of the wish with which the text begins. No expression has a comma."""
    clauses = []
    for part in text.split(", "):
        if not (clause := _CLAUSE.fullmatch(part)):
            break
        clauses.append(Clause(int(clause[1]), clause[2]))
    return Terms(tuple(clauses)).expression
