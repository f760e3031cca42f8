"""Adds and changes stores."""

import json
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import replace
from datetime import UTC, datetime
from itertools import pairwise
from typing import Any

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.grid import differences
from kestrel.decisions.stores import downtimes
from kestrel.decisions.stores.store_habits import habits_of, is_known_to_move, is_s3, may_go_plain
from kestrel.decisions.stores.store_kinds import may_hold
from kestrel.model import read_urls, readers
from kestrel.model.audit import DUMPS_FOLDER, is_data_path
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.expressions import SWITCHES, attributes_of
from kestrel.model.names import check_store_word
from kestrel.model.stores import (
    COMPUTED_ATTRIBUTES,
    NO_REPORT,
    Abilities,
    Downtime,
    Seal,
    Store,
    StoreKind,
    Sync,
    own_columns,
)
from kestrel.model.urls import place_of
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

_URL = re.compile(r"(?:https|davs)://([A-Za-z0-9.-]+|\[[0-9a-fA-F:]+\])(?::(\d{1,5}))?((?:/[A-Za-z0-9._~+=-]*)*)")
_LOOPBACK = re.compile(r"http://(localhost|127(\.\d{1,3}){3}|\[::1\])[:/]")
_REPORT_URL = re.compile(r"https://[A-Za-z0-9.:\[\]-]+/[!-~]{1,1000}")


async def hold(tx: Tx) -> dict[str, Store]:
    """The stores by name, as they are now. Nobody else changes the grid until this transaction ends."""
    await tx.execute(SQL.hold)
    return {row["name"]: Store(**own_columns(row.items()), timeline=tx.grid.timeline) for row in await tx.rows(SQL.all)}


async def keep(tx: Tx, store: Store) -> None:
    """For listing what was found at a store, which may be closed. It is not removed until this transaction ends."""
    await tx.lock(Gate.STORE, [store.id], shared=True)
    if not await tx.value(SQL.unchanged, store.id, store.url, store.tape):
        raise UnsupportedOperation(f"{store.name} was removed, or changed its address or medium, meanwhile.")


async def change(tx: Tx, name: str, **fields: Any) -> Store:
    tx.grid.store_named(name)
    return (await save(tx, {name: fields}))[name]


async def change_attributes(tx: Tx, name: str, values: Mapping[str, str | None]) -> None:
    """None removes an attribute."""
    tx.grid.store_named(name)
    merged = {**(await hold(tx))[name].attributes, **values}
    await change(tx, name, attributes={key: value for key, value in merged.items() if value is not None})


async def schedule_downtime(tx: Tx, name: str, start: datetime | None, end: datetime | None) -> Downtime:
    """With no start, it begins now."""
    tx.grid.store_named(name)
    store, now = (await hold(tx))[name], await tx.wall()
    new = Downtime((start or now).astimezone(UTC), end and end.astimezone(UTC))
    if new.over(max(new.start, now)):
        raise InvalidObject("A downtime must end in the future, and after it starts. Nothing was changed.")
    await set_downtimes(tx, store, downtimes.schedule(store.downtimes, new, now))
    return new


async def cancel_downtimes(tx: Tx, name: str, start: datetime | None) -> None:
    """The one that starts at that time, or else all."""
    tx.grid.store_named(name)
    store = (await hold(tx))[name]
    await set_downtimes(tx, store, tuple(one for one in store.downtimes if start and one.start != start))


async def set_downtimes(tx: Tx, store: Store, planned: tuple[Downtime, ...]) -> None:
    await change(tx, store.name, downtimes=planned)
    await tx.execute(SQL.note_reopening, store.id, store.last_reopened(clock.now()))


async def stand_in_urls(tx: Tx) -> set[str]:
    return set(await tx.column(SQL.stand_in_urls))


async def note_stand_ins(tx: Tx, by_url: Mapping[str, StoreKind]) -> None:
    """The launcher runs stand-ins at these URLs. What was never stated of a stand-in, it says now."""
    await tx.execute(SQL.note_stand_ins, list(by_url))
    known = (await hold(tx)).values()
    await save(tx, {one.name: {"kind": by_url[one.url]} for one in known if one.kind is None and one.url in by_url})
    await save(tx, {one.name: {"exclusive": True} for one in known if one.exclusive is None and one.url in by_url})


async def note_test(tx: Tx, tested: Store, failure: str | None) -> None:
    """A test of a store that has since been removed, moved or given another kind says nothing of it."""
    now = (await hold(tx)).get(tested.name)
    if now and now.dialect == tested.dialect:
        await save(tx, {tested.name: {"failed_test": failure}})
        if not failure:
            await note_redirects(tx, tested, plain=False)


async def note_abilities(tx: Tx, tried: Store, found: Abilities) -> None:
    if (now := (await hold(tx)).get(tried.name)) and now.dialect == tried.dialect:
        await save(tx, {tried.name: found._asdict()})


async def note_reader(tx: Tx, tried: Store, url: str, problem: str) -> None:
    if (now := (await hold(tx)).get(tried.name)) and now.dialect == tried.dialect:
        await save(tx, {tried.name: {"reader_tests": {**now.reader_tests, url: problem}}})


async def contents(tx: Tx, ids: Iterable[int]) -> dict[int, tuple[int, int]]:
    """The number and bytes of each store's replicas, in any state."""
    return {store: (files, size) for store, files, size in await tx.rows(SQL.contents, list(ids))}


async def save(tx: Tx, changes: Mapping[str, Mapping[str, Any]]) -> dict[str, Store]:
    """Sets fields of `Store` on the named stores, adding those that are new. Returns all stores.

    Invariant: no store's root lies within another's, or a copy at one could be the witness for deleting itself.
    """
    old = await hold(tx)
    for name, fields in changes.items():
        if fields.get("keys") and fields.get("kind", name in old and old[name].kind) != StoreKind.S3:
            raise InvalidObject(f"Store {name}: only a store of the kind s3 has keys.")
    stores = old | {
        name: _checked(replace(old.get(name) or Store(0, name, ""), **fields)) for name, fields in changes.items()
    }
    stores |= {name: untried(stores[name]) for name in changes if _is_another(old.get(name), stores[name])}
    moved = [name for name in changes if name in old and old[name].url not in ("", stores[name].url)]
    stores |= {name: replace(stores[name], exclusive=changes[name].get("exclusive")) for name in moved}
    _refuse_overlaps(stores.values())
    _refuse_hiding_switches(old.values(), [stores[name] for name in changes])
    for name, id_ in await tx.for_all(SQL.add, [(name, stores[name].url) for name in changes if name not in old]):
        stores[name] = replace(stores[name], id=id_)
    changed = [stores[name] for name in changes if stores[name] != old.get(name)]
    for store in changed:
        if before := old.get(store.name):
            await _refuse_change_of_medium(tx, before, store)
        detail = f"{store.name}: {differences.between(before, store)}" if before else f"{store.name} at {store.url}"
        tx.events.append(Event("store.changed" if before else "store.added", store=store.id, detail=detail))
    resourced = [s for s in changed if s.name not in old or old[s.name].report_source != s.report_source]
    await tx.for_all(SQL.save_space_report, [(store.id, store.space_report) for store in resourced])
    await tx.for_all(SQL.save_read_urls, [(store.id, " ".join(store.read_urls)) for store in changed])
    await tx.for_all(SQL.save, map(_columns, changed))
    await tx.for_all(SQL.save_dialect, [(store.id, store.token_base, store.failed_test) for store in changed])
    await tx.for_all(SQL.save_readers, [(s.id, " ".join(s.readers), json.dumps(s.reader_tests)) for s in changed])
    await tx.for_all(SQL.save_keys, [(store.id, store.keys and store.keys.packed()) for store in changed])
    await tx.for_all(SQL.save_sealing, map(_sealing, changed))
    mended = (one for one in changed if one.redirects_plain and (may_go_plain(one) or _is_another(old[one.name], one)))
    await tx.for_all(SQL.save_redirects, [(store.id, False) for store in mended])
    doubts = _unsearched(stores.values(), {store.id for store in changed}, {store.id for store in old.values()})
    await tx.for_all(SQL.save_unsearched, doubts)
    return stores


def _unsearched(stores: Collection[Store], changed: set[int], known: set[int]) -> Iterator[tuple[int, str]]:
    """A new store is in doubt with each earlier one. A mark or a site that settles a doubt does so for good."""
    by_id = {store.id: store for store in stores}
    for store in stores:
        ids = {*store.unsearched} if store.id in known else {id_ for id_ in by_id if id_ < store.id}
        others = (by_id[id_] for id_ in (ids & by_id.keys() if store.id in changed else ids & changed))
        ids -= {other.id for other in others if not (may_hold(other, store) or may_hold(store, other))}
        if len(ids) != len(store.unsearched):
            yield store.id, " ".join(map(str, sorted(ids)))


async def note_searched(tx: Tx, pairs: Iterable[tuple[Store, Store]]) -> None:
    """The search has told the first of each pair from the second, unless either has moved since."""
    now, apart = await hold(tx), defaultdict[str, set[int]](set)
    for store, other in pairs:
        if all(
            one.name in now and (now[one.name].id, now[one.name].url) == (one.id, one.url) for one in (store, other)
        ):
            apart[store.name].add(other.id)
    left = {now[name].id: [str(id_) for id_ in now[name].unsearched if id_ not in ids] for name, ids in apart.items()}
    await tx.for_all(SQL.save_unsearched, [(id_, " ".join(ids)) for id_, ids in left.items()])


async def note_redirects(tx: Tx, met: Store, *, plain: bool) -> None:
    """Whether it sends readers to plain http."""
    now = (await hold(tx)).get(met.name)
    if now and now.dialect == met.dialect and now.redirects_plain != plain and not may_go_plain(now):
        await tx.for_all(SQL.save_redirects, [(now.id, plain)])
        detail = f"{now.name}: it {'redirects' if plain else 'no longer redirects'} to plain http"
        tx.events.append(Event("store.changed", store=now.id, detail=detail))


async def switch_off_twins(tx: Tx, twins: Iterable[tuple[Store, Store]]) -> None:
    """The first of each pair was found on the storage of the second. One that has moved since is left alone.

    Only the later of two gives way, whatever two surveys say. It is still read, since it may have confirmed uploads,
    and its operator may open it for deletion once it drains.
    """
    now = await hold(tx)
    for twin, other in twins:
        unmoved = all(now.get(store.name, store).url == store.url for store in (twin, other))
        kept = now.get(other.name)
        gives_way = kept and kept.in_use and kept.id < twin.id
        if unmoved and gives_way and await tx.value(SQL.switch_off, twin.id):
            detail = f"It shows the same storage as {other.name}, so it is closed for writing and deleting."
            tx.events.append(Event("store.overlapping", store=twin.id, detail=detail))


def _refuse_hiding_switches(old: Collection[Store], changed: Iterable[Store]) -> None:
    """The first attribute of a switch's name would give every rule that names the switch other stores."""
    for store in changed:
        for key in SWITCHES.keys() & attributes_of(store):
            if not any(key in attributes_of(one) for one in old):
                raise InvalidObject(
                    f"Store {store.name}: {key} is a switch, not an attribute. See `kestrel store set --help`."
                )


def _is_another(old: Store | None, new: Store) -> bool:
    return not old or old.dialect != new.dialect


def untried(store: Store) -> Store:
    store = replace(store, reader_tests={})
    return replace(store, **Abilities(moves_safely=is_known_to_move(store))._asdict())


def _sealing(store: Store) -> tuple[object, ...]:
    found = store.moves_safely, " ".join(store.moving_servers), store.move_problem, store.syncs
    return store.id, store.seal, store.fresh_sums, *found, store.sync, store.syncs_on_request, store.sync_problem


def _columns(store: Store) -> tuple[object, ...]:
    return (
        *(store.id, store.url, store.tape, json.dumps(store.attributes), store.capacity, store.cache, store.settling),
        *(store.max_inbound, store.max_outbound, store.can_read, store.can_write, store.can_delete, store.draining),
        *(_as_array(store.downtimes), store.kind, store.exclusive),
    )


def _as_array(planned: Iterable[Downtime]) -> str:
    pairs = (f"{{{start.isoformat()},{end.isoformat() if end else 'NULL'}}}" for start, end in planned)
    return f"{{{','.join(pairs)}}}"


def _checked(store: Store) -> Store:
    for word in (store.name, *store.attributes):
        check_store_word(word)
    if computed := [key for key in COMPUTED_ATTRIBUTES if key in store.attributes]:
        raise InvalidObject(f"Store {store.name}: the attribute {computed[0]!r} follows from its name or its type.")
    store = replace(store, read_urls=read_urls.checked(store.name, store.read_urls))
    urls = readers.checked_urls(store.name, store.readers)
    tests = {url: found for url, found in store.reader_tests.items() if url in urls}
    store = replace(store, readers=urls, reader_tests=tests)
    store = replace(store, space_report=_checked_report(store))
    if not store.url and not (store.can_read or store.can_write or store.can_delete):
        return store  # Rucio's client adds a store first and its address afterwards.
    plain = is_s3(store) and _LOOPBACK.match(store.url)
    address = _URL.fullmatch(store.url.replace("http", "https", 1) if plain else store.url)
    if not address or int(address[2] or 0) > 65535 or {".", ".."} & set(address[3].split("/")):
        raise InvalidObject(f"Store {store.name} needs a URL of the form https://HOST:PORT/PATH/.")
    if store.token_base:
        store = replace(store, token_base=store.token_base.rstrip("/") + "/")
        if not (address[3] + "/").startswith(str(store.token_base)):
            raise InvalidObject(f"The token base of {store.name} must be its URL's path, or a folder above that.")
    if store.sync is Sync.TRUSTED and habits_of(store).syncing_query is None:
        raise InvalidObject(f"Store {store.name}: only dCache and EOS can be trusted to sync what they pull.")
    if is_s3(store):
        _check_bucket(store, address[3])
    url = ("http:" if plain else "https:") + store.url.partition(":")[2].rstrip("/") + "/"
    return replace(store, url=url, keys=store.keys if is_s3(store) else None)


def _check_bucket(store: Store, path: str) -> None:
    if not path.strip("/") or "//" in path.rstrip("/"):
        raise InvalidObject(f"Store {store.name} needs a URL of the form https://HOST/BUCKET/, or a folder in that.")
    if not store.keys:
        raise InvalidObject(f"The S3 store {store.name} needs its keys. Give them with --keys FILE.")
    if (
        store.tape
        or store.token_base
        or store.fresh_sums
        or store.seal is Seal.COPY
        or store.space_report not in (None, NO_REPORT)
    ):
        raise UnsupportedOperation(
            f"Store {store.name}: at S3, Kestrel does not support tape, a token base, fresh sums, a space report, "
            "or sealing by a copy."
        )


def _checked_report(store: Store) -> str | None:
    if not (url := store.space_report) or url == NO_REPORT:
        return url or None
    if not _REPORT_URL.fullmatch(url) or not place_of(url).host:
        raise InvalidObject(f"Store {store.name}: its space report must be an https URL, or {NO_REPORT!r}.")
    place, root = "".join(place_of(url)), "".join(place_of(store.url)).rstrip("/") + "/"
    if store.url and place.startswith(root) and is_data_path(place.removeprefix(root)):
        raise InvalidObject(
            f"Store {store.name}: a space report there would be cleaned up as a dark file. Put it in {DUMPS_FOLDER}/."
        )
    return url


def _refuse_overlaps(stores: Iterable[Store]) -> None:
    roots = sorted(("".join(place_of(store.url)), store.name) for store in stores if store.url)
    for (outer, first), (inner, second) in pairwise(roots):
        if inner.startswith(outer):
            raise InvalidObject(f"Stores {first} and {second} overlap at {inner}: one copy would count as two.")


async def _refuse_change_of_medium(tx: Tx, old: Store, new: Store) -> None:
    if old.tape == new.tape:
        return
    if replicas := sum([(await contents(each, [old.id]))[old.id][0] for each in await tx.everywhere()]):
        raise UnsupportedOperation(
            f"{old.name} holds {replicas:,} replicas, so it cannot change between disk and tape."
        )
