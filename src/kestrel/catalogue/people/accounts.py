"""Finds, adds and changes accounts."""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import Any

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.grid import differences
from kestrel.model.accounts import ROOT, Account, checked_account
from kestrel.model.errors import AccountNotFound, Duplicate, UnsupportedOperation
from kestrel.model.events import Event

SQL = statements_beside(__file__)


async def find(tx: Tx, names: Iterable[str]) -> dict[str, Account]:
    """Those that exist. A deleted account keeps its name, and is among them."""
    return {row["name"]: _account(row) for row in await tx.rows(SQL.named, list(names))}


async def require(tx: Tx, names: Iterable[str]) -> dict[str, Account]:
    wanted = list(names)
    found = await find(tx, wanted)
    for name in wanted:
        if name not in found or found[name].status == "deleted":
            raise AccountNotFound(f"There is no account {name!r}.")
    return found


async def named(tx: Tx, name: str) -> Account:
    return (await require(tx, [name]))[name]


async def names_of(tx: Tx, ids: Iterable[int]) -> dict[int, str]:
    return {row["id"]: row["name"] for row in await tx.rows(SQL.names, list(set(ids)))}


async def everyone(tx: Tx) -> list[Account]:
    return [_account(row) for row in await tx.rows(SQL.all)]


async def hold(tx: Tx) -> None:
    """Nobody else changes an account until this transaction ends. Readers and `add` are not held up."""
    await tx.execute(SQL.hold)


async def hold_names(tx: Tx) -> None:
    """Like `hold`, and a name that is free stays so."""
    await tx.execute(SQL.hold_names)


async def add(tx: Tx, name: str, kind: str, email: str | None) -> None:
    """It has no rights and no members yet, so it waits for no change of another account."""
    if found := (await find(tx, [name])).get(name):
        raise Duplicate(f"The account {name} exists already, and is {found.status}.")
    await _write(tx, {name: {"kind": kind, "email": email}}, {})


async def change(tx: Tx, name: str, **fields: Any) -> None:
    await named(tx, name)
    await save(tx, {name: fields})


async def save(tx: Tx, changes: Mapping[str, Mapping[str, Any]]) -> None:
    """Sets fields of `Account` on the named accounts, adding those that are new."""
    await hold(tx)
    await _write(tx, changes, await find(tx, changes))


async def _write(tx: Tx, changes: Mapping[str, Mapping[str, Any]], old: Mapping[str, Account]) -> None:
    added, changed = [], []
    for name, fields in changes.items():
        account = replace(old.get(name) or Account(0, checked_account(name)), **fields)
        if name == ROOT and not (account.admin and account.status == "active"):
            raise UnsupportedOperation("The account root stays an active administrator, so that nobody is locked out.")
        columns = (name, account.kind, account.status, account.admin, account.email, account.share)
        if name not in old:
            added.append(columns)
            tx.events.append(Event("account.added", detail=name + (", an administrator" if account.admin else "")))
        elif account != old[name]:
            changed.append(columns)
            tx.events.append(Event("account.changed", detail=f"{name}: {differences.between(old[name], account)}"))
    if len(await tx.for_all(SQL.add, added)) < len(added):
        raise Retry("an account's name was taken meanwhile")
    await tx.for_all(SQL.save, changed)


async def labels(tx: Tx, account: int) -> dict[str, str]:
    return {row["key"]: row["value"] for row in await tx.rows(SQL.labels, account)}


async def set_label(tx: Tx, name: str, key: str, value: str | None) -> None:
    """None removes it."""
    account = await named(tx, name)
    if value is None:
        await tx.execute(SQL.remove_label, account.id, key)
    else:
        await tx.execute(SQL.set_label, account.id, key, value)
    tx.events.append(Event("account.changed", detail=f"{name}: {key} -> {value}"))


def _account(row: asyncpg.Record) -> Account:
    # The column has single precision, so 0.1 would otherwise never equal what was saved.
    return replace(Account(**dict(row.items())), share=float(f"{row['share']:.6g}"))
