"""Keeps a grid file that is older than a retirement from taking away what the heir got."""

from collections.abc import Collection, Mapping

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts, scopes
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import ROOT, Account
from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import GridFile
from kestrel.model.units import parse_limit

NOTE = """UPDATE handovers SET unfiled = coalesce(unfiled, '[]') || $3::text::jsonb
    WHERE id = (SELECT max(id) FROM handovers WHERE leaver = $1 AND heir = $2)"""
UNFILED = "SELECT id, heir, unfiled FROM handovers WHERE unfiled <> '[]' ORDER BY id"
KEEP = "UPDATE handovers SET unfiled = $2::text::jsonb WHERE id = $1"


class Scope(msgspec.Struct, tag=True):
    name: str


class Quota(msgspec.Struct, tag=True):
    expression: str
    before: int | None  # 0 if there was none.


async def note(tx: Tx, leaver: Account, heir: Account, owned: Collection[str], grown: Collection[str]) -> None:
    """Before the heir's limits change."""
    before = (await limits.of(tx, [heir.id]))[heir.id]
    if gains := [*map(Scope, owned), *(Quota(where, before.get(where, 0)) for where in grown)]:
        await tx.execute(NOTE, leaver.id, heir.id, msgspec.json.encode(gains).decode())


async def check(tx: Tx, grid: GridFile) -> None:
    """Once a file has allowed for a gain, later ones may do with it as they like."""
    placed = {scope for entry in grid.accounts.values() for scope in entry.scopes or ()}
    rows = await tx.rows(UNFILED)
    names = await accounts.names_of(tx, (heir for _, heir, _ in rows))
    for id_, heir, unfiled in rows:
        if not (entry := grid.accounts.get(names[heir])):
            continue
        owned, present = await scopes.of_account(tx, heir), (await limits.of(tx, [heir]))[heir]
        left = []
        for gain in msgspec.convert(unfiled, list[Scope | Quota]):
            if isinstance(gain, Scope) and entry.scopes is not None:
                if gain.name in owned and gain.name not in placed and names[heir] != ROOT:
                    raise _refusal(
                        names[heir], f"the scope {gain.name}", "List it under the account that is to have it"
                    )
            elif isinstance(gain, Quota) and entry.quotas is not None:
                if _undoes(entry.quotas, gain, present):
                    advice = "Give the new size there, or first change it with `kestrel quota`"
                    raise _refusal(names[heir], f"quota on {gain.expression}", advice)
            else:
                left.append(gain)
        await tx.execute(KEEP, id_, msgspec.json.encode(left).decode())


def _undoes(listed: Mapping[str, str], gain: Quota, present: Mapping[str, int | None]) -> bool:
    size = parse_limit(listed[gain.expression]) if gain.expression in listed else 0
    return size in (0, gain.before) and size != present.get(gain.expression, 0)


def _refusal(heir: str, what: str, advice: str) -> InvalidObject:
    return InvalidObject(
        f"{heir} has inherited {what}, and this grid file would take that away. {advice}. Nothing was changed."
    )
