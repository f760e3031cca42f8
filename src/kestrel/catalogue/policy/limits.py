"""Sets the limits that quotas are judged by, and reports how much of them is used."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.people import accounts, offers
from kestrel.model.accounts import Account
from kestrel.model.errors import NotFound
from kestrel.model.events import Event
from kestrel.model.expressions import StoreIds, StoreIndex
from kestrel.model.units import format_size

SQL = statements_beside(__file__)


@dataclass
class Standing:
    """One account's limits, and by store what counts against them."""

    limits: dict[str, int | None] = field(default_factory=dict)
    files: Counter[int] = field(default_factory=Counter)
    bytes: Counter[int] = field(default_factory=Counter)  # Of its locks and its reservations.
    held: Counter[int] = field(default_factory=Counter)  # Bytes of the uploads and last copies that no lock pays for.
    spare: Counter[int] = field(default_factory=Counter)  # Of those, the uploads that a rule keeps elsewhere.


def total(amounts: Mapping[int, int], stores: StoreIds) -> int:
    return sum(amount for store, amount in amounts.items() if store in stores)


async def of(tx: Tx, ids: Sequence[int]) -> dict[int, dict[str, int | None]]:
    """Each account's limits, by expression."""
    found: dict[int, dict[str, int | None]] = {account: {} for account in ids}
    for account, expression, size in await tx.rows(SQL.limits, ids):
        found[account][expression] = size
    return found


async def standings(tx: Tx, ids: Sequence[int]) -> dict[int, Standing]:
    """Over all cells."""
    found = await standings_here(tx, ids)
    for other in (await tx.elsewhere(partial(standings_here, ids=ids))).values():
        for account, own in found.items():
            own.files.update(other[account].files)
            own.bytes.update(other[account].bytes)
            own.held.update(other[account].held)
            own.spare.update(other[account].spare)
    return found


async def standings_here(tx: Tx, ids: Sequence[int]) -> dict[int, Standing]:
    found = {account: Standing(own) for account, own in (await of(tx, ids)).items()}
    for account, store, files, size, held, spare in await tx.rows(SQL.usage, ids):
        found[account].files[store], found[account].bytes[store], found[account].held[store] = files, size, held
        found[account].spare[store] = spare
    return found


async def set_limits(
    tx: Tx, wanted: Mapping[tuple[str, str], int | None], index: StoreIndex | None = None, *, inherited: bool = False
) -> None:
    """Sets the bytes, or None for unlimited, of each account and expression. `index` has stores newer than the grid.

    An `inherited` expression was sound when it was given, and may name a store that has since been removed.
    """
    for expression in () if inherited else {expression for _, expression in wanted}:
        (index or tx.grid.index).refuse_switches(expression, "a limit")
        (index or tx.grid.index).checked(expression)
    known = await accounts.require(tx, {name for name, _ in wanted})
    names = {account.id: name for name, account in known.items()}
    await await_charges(tx, names, [known[name].id for (name, _), size in wanted.items() if size is not None])
    rows = [(known[name].id, expression, size) for (name, expression), size in wanted.items()]
    for account, expression, size in await tx.for_all(SQL.set, rows):
        shown = "unlimited" if size is None else format_size(size)
        tx.events.append(Event("quota.set", detail=f"{names[account]} on {expression}: {shown}"))
    if rows and not inherited:
        await offers.note_set_by_hand(tx, ((account, expression) for account, expression, _ in rows))


async def await_charges(tx: Tx, changed: Iterable[int], tightened: list[int]) -> None:
    """A charge that was judged by the old limits commits first, or is judged again."""
    if await tx.value(SQL.has_unlimited, tightened):  # Such a charge keeps the grid, and does not lock its account.
        await tx.execute(SQL.raise_grid_version)
        await tx.execute(SQL.await_planners)
    await tx.lock(Gate.ACCOUNT, changed)


async def remove(tx: Tx, name: str, expression: str) -> None:
    await remove_of(tx, await accounts.named(tx, name), expression)


async def remove_of(tx: Tx, account: Account, expression: str) -> None:
    await await_charges(tx, [account.id], [account.id])
    if not await tx.value(SQL.remove, account.id, expression):
        raise NotFound(f"Account {account.name} has no limit on {expression!r}.")
    tx.events.append(Event("quota.removed", detail=f"{account.name} on {expression}"))
    await offers.note_set_by_hand(tx, [(account.id, expression)])
