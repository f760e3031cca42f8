"""Rule ids: finding a rule by the start of its id, and telling a repeated request from a reused id."""

import re
from dataclasses import replace
from hashlib import blake2b
from typing import NamedTuple
from uuid import UUID

import msgspec

from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.directory import SHORT_ID
from kestrel.model.errors import Duplicate, InvalidObject, RuleNotFound
from kestrel.model.rules import Rule, RuleRequest
from kestrel.model.settings import KEEP_RULE_IDS

SQL = statements_beside(__file__)

FORGOTTEN_AT_ONCE = 5000


class Stated(NamedTuple):
    """What was asked under an id. Kestrel 0.1 did not record it."""

    did: int | None
    digest: int | None


def digest(request: RuleRequest) -> int:
    terms = msgspec.to_builtins(request.terms)
    del terms["tapes"]  # Nobody asks for it.
    if not terms["ignore_availability"]:  # Stored digests are older.
        del terms["ignore_availability"]
    if (terms["notify"], terms["meta"]) == ("N", None):  # Stored digests are older than these two.
        del terms["notify"], terms["meta"]
    asked = msgspec.json.encode((request.account, terms, request.sentence or request.lifetime, request.erases))
    return int.from_bytes(blake2b(asked, digest_size=8).digest(), signed=True)


def check_repeat(request: RuleRequest, did: int, stated: Stated, live: Rule | None) -> None:
    """Only the very request that made a rule is acknowledged again, whatever has become of the rule since."""
    same = live and (live.account, replace(live.terms, tapes=None)) == (request.account, request.terms)
    if stated.digest is None and live and same:
        stated = Stated(live.did, digest(request))
    if (live.did if live else stated.did) not in (did, None):
        raise InvalidObject(f"The id {request.uuid.hex} is that of a rule on other data. Choose a new one.")
    if stated.digest != digest(request):
        raise Duplicate(f"The id {request.uuid.hex} was used for a rule with other terms. Choose a new one.")


async def forget(tx: Tx) -> bool:
    """The ids of rules that ended long ago. Returns whether there may be more."""
    if (keep := tx.grid[KEEP_RULE_IDS]) is None or "stated_rules_ended" in tx.grid.filling:
        return False
    return bool(await tx.value(SQL.forget, max(keep, tries.KEPT_FOR), FORGOTTEN_AT_ONCE))


async def complete(db: Database, prefix: str) -> UUID:
    if not re.fullmatch(r"[0-9a-f]{4,32}", prefix):
        raise InvalidObject(f"{prefix!r} is not a rule's id, or its first 4 or more hex digits. See: kestrel rule list")
    bounds = UUID(prefix.ljust(32, "0")), UUID(prefix.ljust(32, "f"))

    async def look(tx: Tx) -> list[UUID]:
        return await tx.column(SQL.between, *bounds)

    each = await db.read(lambda tx: tx.in_each(look)) if len(prefix) >= SHORT_ID else {}
    if not any(each.values()):  # A cell that is away may have it, or another that starts with so few digits.
        each = await db.everywhere(lambda cell: cell.read(look))
    found: list[UUID] = sorted(set().union(*each.values()))
    if not found:
        raise RuleNotFound(f"No rule's id starts with {prefix}.")
    if len(found) > 1:
        raise InvalidObject(f"Several rules' ids start with {prefix}, such as {found[0].hex} and {found[1].hex}.")
    return found[0]
