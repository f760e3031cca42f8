"""After a restore, no setting and no term of a store is laxer than in any catalogue that it replaces.

Each declares its careful side. See journal/careful-sides.md.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from typing import Any

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import differences, settings, stores
from kestrel.decisions.placing import approving
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.model.care import Value
from kestrel.model.errors import InvalidObject
from kestrel.model.settings import SETTINGS, Setting
from kestrel.model.stores import Abilities, Seal, Store, StoreKind, Sync, own_columns

Row = Mapping[str, Any]  # A store's, as JSON, with `settling` in seconds. An earlier release's lacks some columns.
Side = Callable[[Any, Any], Any]  # The backup's value comes first.

_GRANTING = "without_tls", approving.APPROVERS  # Attributes.
_SETTINGS = "SELECT key, value FROM settings"
_OBSERVED = "UPDATE stores SET redirects_plain = $2, shows = $3 WHERE name = $1"


def _both(ours: bool | None, theirs: bool | None) -> bool | None:
    return ours and theirs


def _either(ours: object, theirs: object) -> object:
    return ours or theirs or ours


def _common(ours: tuple[str, ...], theirs: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(one for one in ours if one in theirs)


def _sync(ours: Sync | None, theirs: Sync | None) -> Sync | None:
    return min(ours, theirs, key=[Sync.OFF, None, Sync.TRUSTED].index)


def _kind(ours: StoreKind | None, theirs: StoreKind | None) -> StoreKind | None:
    """One of the two was wrong, so it is believed no further than any store. A bucket can be nothing else."""
    return ours if ours in (None, StoreKind.S3) or theirs in (None, ours) else StoreKind.OTHER


def _attributes(ours: Mapping[str, str], theirs: Mapping[str, str]) -> dict[str, str]:
    """Copies are kept apart by `site`, which tells of the place as it is now."""
    kept = {key: value for key, value in ours.items() if key not in _GRANTING or theirs.get(key) == value}
    if approvers := approving.named_in(ours) & approving.named_in(theirs):
        kept.setdefault(approving.APPROVERS, ",".join(sorted(approvers)))
    if approving.is_marked(theirs) and not approving.is_marked(ours):
        kept[approving.MARK] = theirs[approving.MARK]
    return kept | ({"site": theirs["site"]} if "site" in theirs else {})


# tests/catalogue/test_careful_sides.py fails for a column that is in none of these three.
SIDES: dict[str, Side] = {
    **dict.fromkeys(("can_read", "can_write", "can_delete", "fresh_sums", "exclusive"), _both),
    **dict.fromkeys(("cache", "failed_test", "redirects_plain"), _either),
    **dict.fromkeys(("readers", "read_urls"), _common),
    "settling": max,
    "sync": _sync,
    "seal": lambda ours, theirs: theirs if theirs is Seal.COPY else ours,
    "kind": _kind,
    "attributes": _attributes,
    "shows": lambda ours, theirs: {**theirs, **ours},
}
TRIED = (*Abilities._fields, "reader_tests")  # In doubt they are forgotten, and the trials are made again.
NEUTRAL = (
    *("id", "name", "url", "tape", "capacity", "max_inbound", "max_outbound", "space_report", "token_base"),
    *("draining", "heirs", "heirs_at", "rooted_at", "reopened_at", "adopts", "unsearched"),
    *("sick_reading_since", "sick_writing_since", "sickness", "full_until", "full_with", "full_limit"),
    *("reported_capacity", "reported_at", "report_problem", "report_stamp"),
    "tls_doors",  # Only 0.6 reads it.
    # A restore takes the newest word on these.
    *("downtimes", "keys", "marker", "next_marker", "former_markers", "marked_at", "unmarked", "marker_since"),
)


async def keep(tx: Tx, newer_settings: Mapping[str, str], newer_stores: Mapping[str, Row]) -> list[str]:
    """Against one replaced catalogue. Returns what it has changed, in words."""
    held = await stores.hold(tx)
    ids = {row["id"]: held[name].id for name, row in newer_stores.items() if name in held}
    merged = [_merged(store, newer_stores[name], ids) for name, store in held.items() if name in newer_stores]
    notes = [
        f"{name} stays as careful as it was made after the backup: {change}."
        for name, change in (await _save(tx, held, merged)).items()
    ]
    notes += [
        f"{name} is newer than the backup, and was closed to deletion. If you add it again, set it to --no-delete."
        for name, row in sorted(newer_stores.items())
        if name not in held and not row["can_delete"]
    ]
    return notes + await _keep_settings(tx, newer_settings)


async def withhold(tx: Tx) -> list[str]:
    """Switches off all that grants trust, when no catalogue can say what was withdrawn. Returns that in words."""
    held, ours = await stores.hold(tx), await _stored(tx)
    blind = {key: one.side.blind for key, one in SETTINGS.items() if one.side.blind is not None}
    blind |= {one.side.switch: "" for one in SETTINGS.values() if one.side.switch}
    off = {key: text for key, text in blind.items() if ours[key] != text}
    await settings.change(tx, off)
    return [f"{key} is switched off until you set it again. It was: {ours[key]}" for key in sorted(off)] + [
        f"{name} is trusted less until you say otherwise: {change}."
        for name, change in (await _save(tx, held, [_distrusted(store) for store in held.values()])).items()
    ]


async def _stored(tx: Tx) -> dict[str, str]:
    return {key: one.default for key, one in SETTINGS.items()} | dict(map(tuple, await tx.rows(_SETTINGS)))


async def _keep_settings(tx: Tx, newer: Mapping[str, str]) -> list[str]:
    ours, changes, notes = await _stored(tx), {}, {}
    for key, one in SETTINGS.items():
        if (theirs := newer.get(key, one.default)) == ours[key]:
            continue
        if (switch := one.side.switch) and ours[switch]:
            changes[switch] = ""
            notes[switch] = f"{switch} is switched off, since what it trusts was changed after the backup."
        elif (text := _careful(one, ours[key], theirs)) != ours[key]:
            changes[key] = text
            notes[key] = f"{key} stays {text or 'empty'}, which is more careful than the backup's {ours[key]}."
    await settings.change(tx, changes, revoking=False)
    return list(notes.values())


def _careful(one: Setting[Any], ours: str, theirs: str) -> str:
    try:
        newer = Value(theirs, one.parse(theirs))
    except InvalidObject:  # The replaced catalogue may be damaged.
        return ours if one.side.blind is None else one.side.blind
    with suppress(InvalidObject):  # The two together may be too long.
        one.parse(text := one.side.merge(Value(ours, one.parse(ours)), newer))
        return text
    return theirs


def _merged(ours: Store, row: Row, ids: Mapping[int, int]) -> Store:
    """`ids` leads from the replaced catalogue's stores to ours."""
    terms = {column: value for column, value in own_columns(row.items()).items() if column in (*SIDES, *TRIED)}
    terms["settling"] = timedelta(seconds=row["settling"])
    terms["shows"] = {path: ids[id_] for path, id_ in row.get("shows", {}).items() if id_ in ids}
    try:
        theirs = replace(ours, **terms)
    except ValueError:  # It is damaged.
        return _distrusted(ours)
    store = replace(
        ours, **{column: side(getattr(ours, column), getattr(theirs, column)) for column, side in SIDES.items()}
    )
    if store.kind != ours.kind:
        store = replace(store, sync=_sync(store.sync, None))
    if is_s3(store):
        store = replace(store, seal=ours.seal)
    return store if all(getattr(ours, column) == getattr(theirs, column) for column in TRIED) else stores.untried(store)


def _distrusted(store: Store) -> Store:
    attributes = {key: value for key, value in store.attributes.items() if key not in _GRANTING}
    store = replace(store, fresh_sums=False, exclusive=store.exclusive and False, sync=_sync(store.sync, None))
    return stores.untried(replace(store, readers=(), attributes=attributes))


async def _save(tx: Tx, held: Mapping[str, Store], careful: list[Store]) -> dict[str, str]:
    """Returns the changes by store, but for the results of trials, which come back by themselves."""
    changed = [store for store in careful if store != held[store.name]]
    await stores.save(tx, {one.name: {column: getattr(one, column) for column in (*SIDES, *TRIED)} for one in changed})
    words = {}
    for store in changed:
        before = held[store.name]
        if (store.redirects_plain, store.shows) != (before.redirects_plain, before.shows):
            await tx.execute(_OBSERVED, store.name, store.redirects_plain, dict(store.shows))
        words[store.name] = differences.between(before, replace(store, **{one: getattr(before, one) for one in TRIED}))
    return {name: change for name, change in words.items() if change}
