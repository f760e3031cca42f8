"""Starting, reading, freeing and stopping carousels. Cell 0 keeps them, and `carousel_turns` does their work."""

import re
from collections.abc import Collection, Iterable
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.decisions.reports.carousel_end import Course, seconds_left
from kestrel.model.carousels import Carousel, Dataset, Stage
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierNotFound,
    Duplicate,
    InvalidObject,
    NotFound,
    RequestTooLarge,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.settings import HISTORY_KEEP
from kestrel.model.stores import Store
from kestrel.model.units import format_size

SQL = statements_beside(__file__)

QUEUE = "carousels"
MOST_DATASETS, MOST_FILES = 100_000, 250_000  # The second in one dataset.
MOST_LISTED = 200


class Member(NamedTuple):
    id: int
    scope: str
    name: str
    files: int
    bytes: int


class Order(NamedTuple):
    uuid: UUID
    container: Entry
    account: int
    store: str
    disk: int
    priority: int
    actor: str | None = None


async def members(tx: Tx, ids: list[int]) -> list[Member]:
    """What this cell has of the datasets beneath the one collection."""
    return [Member(*row) for row in await tx.rows(SQL.members, *ids, MOST_DATASETS + 1)]


def _whole(parts: Iterable[list[Member]]) -> list[Member]:
    found: dict[int, Member] = {}
    for one in (one for part in parts for one in part):
        other = found.get(one.id)
        found[one.id] = one._replace(files=one.files + other.files, bytes=one.bytes + other.bytes) if other else one
    return sorted(found.values(), key=lambda one: (one.scope, one.name))


def _check(order: Order, store: Store, datasets: list[Member]) -> None:
    if store.tape or not store.can_delete:
        raise UnsupportedOperation(f"A carousel needs a disk at which Kestrel may delete, and {store.name} is none.")
    if store.limit is not None and order.disk > store.limit:
        raise InvalidObject(f"{store.name} holds only {format_size(store.limit)} in all.")
    if not datasets:
        raise InvalidObject(f"{order.container.did} has no datasets.")
    if len(datasets) > MOST_DATASETS:
        raise RequestTooLarge(f"A carousel takes at most {MOST_DATASETS:,} datasets. Start one for each part.")
    if (one := max(datasets, key=lambda one: one.files)).files > MOST_FILES:
        raise RequestTooLarge(f"{one.scope}:{one.name} has over {MOST_FILES:,} files, which no carousel takes.")
    if (one := max(datasets, key=lambda one: one.bytes)).bytes > order.disk:
        size = f"{format_size(one.bytes)} ({one.bytes:,} bytes)"
        raise InvalidObject(f"{one.scope}:{one.name} has {size}, so it would never be whole on that much disk.")


async def start(tx: Tx, order: Order, parts: Iterable[list[Member]]) -> None:
    """It takes the datasets that the container has now, by name. A repeat with the same id does nothing."""
    store, datasets = tx.grid.store_named(order.store), _whole(parts)
    terms = order.container.id, store.id, order.account
    if earlier := await tx.row(SQL.terms_of, order.uuid):
        if tuple(earlier) != terms:
            raise Duplicate(f"Another carousel has the id {order.uuid.hex}.")
        return
    _check(order, store, datasets)
    id_ = await tx.value(SQL.add, order.uuid, *terms, str(order.container.did), order.disk, order.priority)
    if id_ is None:
        if (twin := await tx.value(SQL.running_like, *terms)) == order.uuid:
            return
        named = twin.hex if twin else "another"
        raise Duplicate(f"The account already has a carousel of {order.container.did} at {store.name}: {named}.")
    await tx.for_all(SQL.add_datasets, [(id_, place, *one) for place, one in enumerate(datasets)])
    detail = f"{order.uuid.hex}: {order.container.did} through {format_size(order.disk)}"
    tx.events.append(Event("carousel.started", store=store.id, detail=detail, actor=order.actor))
    tx.wakes.add(QUEUE)


async def _find(tx: Tx, prefix: str) -> asyncpg.Record:
    digits = prefix.replace("-", "").lower()
    if not re.fullmatch("[0-9a-f]{4,32}", digits):
        raise InvalidObject(f"{prefix[:100]!r} is not a carousel's id, or its first four digits or more.")
    found = await tx.rows(SQL.between, UUID(digits.ljust(32, "0")), UUID(digits.ljust(32, "f")))
    if len(found) > 1:
        raise InvalidObject(f"Several carousels' ids begin with {digits}.")
    if not found:
        raise NotFound(f"There is no carousel {digits}.")
    return found[0]


async def _take(tx: Tx, prefix: str, author: Author) -> int:
    row = await _find(tx, prefix)
    if not author.admin and row["account"] != author.account:
        raise AccessDenied(f"Only the owner of carousel {row['uuid'].hex} or an administrator may change it.")
    await tx.execute(SQL.take, row["id"])
    tx.wakes.add(QUEUE)
    return int(row["id"])


async def free(tx: Tx, prefix: str, names: Collection[Did], author: Author, *, skip: bool = False) -> None:
    """All or none. One that was freed before is left as it is. With `skip`, they need not be ready."""
    id_ = await _take(tx, prefix, author)
    found = {Did(*row[:2]): row for row in await tx.for_all(SQL.named, [(id_, *name) for name in set(names)])}
    for name in names:
        if name not in found:
            raise DataIdentifierNotFound(f"{name} is not one of this carousel's datasets.")
        if found[name]["state"] in (Stage.WAITING, Stage.RECALLING) and not skip:
            raise UnsupportedOperation(f"{name} is not ready yet. To leave it out, free it with --skip.")
    await tx.execute(SQL.free, id_, [row["position"] for row in found.values()], "It was skipped on request.")


async def stop(tx: Tx, prefix: str, author: Author) -> None:
    if await tx.value(SQL.stop, id_ := await _take(tx, prefix, author)):
        await tx.execute(SQL.free, id_, None, "Its carousel was stopped.")


async def show(tx: Tx, prefix: str) -> Carousel:
    return (await _described(tx, [(await _find(tx, prefix))["id"]]))[0]


async def latest(tx: Tx, account: int | None) -> list[Carousel]:
    """Those that run come first."""
    return await _described(tx, await tx.column(SQL.latest, account, MOST_LISTED))


async def _described(tx: Tx, ids: list[int]) -> list[Carousel]:
    described = []
    for row in await tx.rows(SQL.described, ids):
        own = dict(row)
        course, stopped, store = Course(*own.pop("course")), own.pop("stopped"), tx.grid.stores.get(own.pop("store"))
        state = ("stopped" if stopped else "done") if own["ended_at"] else "stopping" if stopped else "running"
        left = 0.0 if own["ended_at"] else None if stopped else seconds_left(course)
        described.append(Carousel(**own, store=store.name if store else None, state=state, seconds_left=left))
    return described


async def datasets(tx: Tx, prefix: str, states: Collection[Stage]) -> list[Dataset]:
    rows = await tx.rows(SQL.datasets, (await _find(tx, prefix))["id"], list(states or Stage))
    return [Dataset(did, Stage(state), *rest) for did, state, *rest in rows]


async def uuid_of_rule(tx: Tx, rule: int) -> UUID | None:
    uuid: UUID | None = await tx.value(SQL.uuid_of_rule, rule)
    return uuid


async def store_of_rule(tx: Tx, rule: UUID | None) -> int | None:
    """None unless a carousel has made it."""
    store: int | None = await tx.value(SQL.store_of_rule, rule)
    return store


async def forget_ended(tx: Tx) -> None:
    await tx.execute(SQL.forget_ended, tx.grid[HISTORY_KEEP])
