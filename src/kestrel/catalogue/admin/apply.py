"""Makes the catalogue agree with a grid file."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from kestrel.catalogue.admin import handover, inheritances
from kestrel.catalogue.copies import space
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings, stores
from kestrel.catalogue.people import access, accounts, offers, scopes
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import ROOT, Membership
from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.grid import Grid
from kestrel.model.grid_file import IN_USE, KEPT, GridFile
from kestrel.model.settings import DELETION_PAUSED, OIDC_GROUPS, SAFEGUARDS
from kestrel.model.stores import Store
from kestrel.model.units import format_size, parse_limit


class Difference(NamedTuple):
    kind: str  # Such as store.added or quota.set.
    detail: str


async def apply(tx: Tx, grid: GridFile, *, dry_run: bool = False) -> list[Difference]:
    """It removes no store or account. Run it as a long transaction if it has many new passwords."""
    await tx.flush()
    await tx.execute("SAVEPOINT applying")
    index = await _apply_stores(tx, grid)
    async with access.keeping_an_administrator(tx):
        await accounts.save(tx, {name: entry.changes() for name, entry in grid.accounts.items()})
        people = await access.as_stored(tx, (one.identity for one in _memberships(grid)))
        if retired := await handover.retired_among(tx, [*grid.accounts, *people.values()]):
            raise InvalidObject(
                f"{retired[0]} has been retired, and this grid file would give back their rights. Take them out of it, "
                "or make their account active first. Nothing was changed."
            )
        await inheritances.check(tx, grid)
        await _refuse_chance_sharing(tx, grid)
        await access.add_members(tx, _memberships(grid), dry_run=dry_run)
        await access.remove_members(tx, await _unlisted_members(tx, grid, people))
        await scopes.assign(tx, dict.fromkeys(await _unlisted_scopes(tx, grid), ROOT) | _scope_owners(grid))
        await limits.set_limits(tx, _limits(grid), index)
        for name, expression in (unlisted := await _unlisted_limits(tx, grid)):
            await limits.remove(tx, name, expression)
        wanted = {key: text for key, text in grid.settings.items() if tx.grid.settings.get(key) != text}
        kept = _safeguards_among(wanted, tx.grid)
        await settings.change(tx, {key: text for key, text in wanted.items() if key not in kept})
        if OIDC_GROUPS.key in wanted:  # The file's entries are no later than its limits.
            known, by_hand = await accounts.require(tx, grid.accounts), [*_limits(grid), *unlisted]
            await offers.note_set_by_hand(tx, ((known[name].id, expression) for name, expression in by_hand))
    found = [Difference(event.kind, event.detail or "") for event in tx.events]
    found += [Difference(KEPT, f"{key} stays {tx.grid.settings[key]}. {why}") for key, why in kept.items()]
    if dry_run:
        await tx.flush()
        await tx.execute("ROLLBACK TO SAVEPOINT applying")
    return found


async def data_concerned(tx: Tx, grid: GridFile) -> list[Difference]:
    """The stores with data that would get another URL, or lose an attribute's value. It waits for no cell."""
    effects: list[tuple[Store, str]] = []
    for old in (one for one in tx.grid.stores.values() if one.name in grid.stores):
        new = grid.stores[old.name].changes(old)
        if new.get("url", old.url).rstrip("/") != old.url.rstrip("/"):
            effects.append((old, "All of it must be at the new URL, or it counts as missing."))
        if lost := [f"{key}={value}" for key, value in old.attributes.items() if new["attributes"].get(key) != value]:
            effects.append((old, f"Rules that chose it for {' or '.join(lost)} will move their copies, or be stuck."))
    each = await tx.in_each(lambda there: space.written(there, {one.id for one, _ in effects})) if effects else {}
    about = "at least " * (len(each) < len(tx.grid.cells))
    return [
        Difference(IN_USE, f"{store.name} holds {about}{format_size(size)}. {effect}")
        for store, effect in effects
        if (size := sum(sizes.get(store.id, 0) for sizes in each.values())) or about
    ]


def _safeguards_among(wanted: Mapping[str, str], grid: Grid) -> dict[str, str]:
    """A file may be older than a pause, a restore or an import, so it lifts nothing that they set. With the reasons."""
    kept = dict.fromkeys(sorted(SAFEGUARDS & wanted.keys()), "Only Kestrel sets it.")
    if grid[DELETION_PAUSED] and not DELETION_PAUSED.parse(wanted.get(DELETION_PAUSED.key, "true")):
        kept[DELETION_PAUSED.key] = "Resume by hand: kestrel deletion resume"
    return kept


async def _apply_stores(tx: Tx, grid: GridFile) -> StoreIndex:
    old = await stores.hold(tx)
    changes: dict[str, dict[str, Any]] = {}
    for name, entry in grid.stores.items():
        if name not in old and entry.url is None:
            raise InvalidObject(f"The new store {name} has no url. Only `kestrel up --grid` starts stand-in stores.")
        try:
            changes[name] = entry.changes(old.get(name))
        except InvalidObject as error:
            raise InvalidObject(f"Store {name}: {error.message}") from None
    return StoreIndex((await stores.save(tx, changes)).values())


def _memberships(grid: GridFile) -> list[Membership]:
    own = [
        Membership(name, name, entry.password) for name, entry in grid.accounts.items() if entry.password is not None
    ]
    return own + [Membership(member, name) for name, entry in grid.accounts.items() for member in entry.members or ()]


async def _unlisted_members(tx: Tx, grid: GridFile, stored: dict[str, str]) -> list[tuple[str, str]]:
    """The person who has the account's name need not be listed."""
    stated = {name: entry.members for name, entry in grid.accounts.items() if entry.members is not None}
    listed = {name: {name, *(stored[one] for one in members)} for name, members in stated.items()}
    present = await access.memberships_of(tx, list(listed))
    return [(one.identity, one.account) for one in present if one.identity not in listed[one.account]]


async def _refuse_chance_sharing(tx: Tx, grid: GridFile) -> None:
    """People choose the names of the accounts that groups give them. The file may mean someone else by that name."""
    names = [name for name, entry in grid.accounts.items() if entry.password is not None and entry.members is None]
    present = await access.memberships_of(tx, names)
    entered = {one.account for one in present if one.identity == one.account}
    for one in present:
        if one.by_group and one.account not in entered:
            raise InvalidObject(
                f"A group has given the account {one.account} to {one.identity}. If that is the same person, list "
                "them in its `members`. If not, choose another name, or say `members = []`. Nothing was changed."
            )


async def _unlisted_scopes(tx: Tx, grid: GridFile) -> list[str]:
    listed = {name: set(entry.scopes) for name, entry in grid.accounts.items() if entry.scopes is not None}
    owners = await scopes.everything(tx)
    return [scope for scope, name in owners.items() if name in listed and scope not in listed[name]]


async def _unlisted_limits(tx: Tx, grid: GridFile) -> list[tuple[str, str]]:
    listed = {name: entry.quotas for name, entry in grid.accounts.items() if entry.quotas is not None}
    known = await accounts.require(tx, listed)
    present = await limits.of(tx, [account.id for account in known.values()])
    return [
        (name, expression)
        for name, quotas in listed.items()
        for expression in sorted(present[known[name].id].keys() - quotas.keys())
    ]


def _scope_owners(grid: GridFile) -> dict[str, str]:
    owners: dict[str, str] = {}
    for name, entry in grid.accounts.items():
        for scope in entry.scopes or ():
            if owners.setdefault(scope, name) != name:
                raise InvalidObject(f"The grid file gives the scope {scope} to both {owners[scope]} and {name}.")
    return owners


def _limits(grid: GridFile) -> dict[tuple[str, str], int | None]:
    found = {}
    for name, entry in grid.accounts.items():
        for expression, size in (entry.quotas or {}).items():
            try:
                found[name, expression] = parse_limit(size)
            except InvalidObject as error:
                raise InvalidObject(f"Quota of {name} on {expression}: {error.message}") from None
    return found
