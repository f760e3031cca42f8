"""Changes to the cluster's settings."""

from collections.abc import Callable, Mapping
from datetime import timedelta
from typing import TypeVar

import msgspec

from kestrel.catalogue.db import acknowledged
from kestrel.catalogue.db.database import DEADLINE
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger, stores
from kestrel.decisions.stores.store_kinds import longest_overrun
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.links import LinkTerms
from kestrel.model.settings import (
    ACTIVITY_ACCOUNTS,
    ACTIVITY_WEIGHTS,
    DELETE_TOKEN_LIFE,
    DELETION_DOUBT,
    DELETION_PAUSED,
    ERASURE_WINDOW,
    FORMER_API,
    LINKS,
    OIDC_AUDIENCE,
    OIDC_ISSUER,
    OIDC_SCOPE,
    OIDC_TRUST,
    PAUSED_ACTIVITIES,
    PREDECESSOR,
    RESTORED_AT,
    RESUME_AFTER,
    SCRATCH,
    X509_AUTHORITIES,
    X509_PORT,
    Doubt,
    Setting,
    check_setting,
)
from kestrel.model.units import format_duration

T = TypeVar("T")

NOTE_TOKEN_LIFE = """
    WITH over AS (DELETE FROM former_token_lives WHERE until < catalogue_now())
    INSERT INTO former_token_lives SELECT $1, catalogue_now() + $2
    WHERE has_dids() OR EXISTS (SELECT FROM cells)"""
DROP_ISSUERS = "SELECT revoke_sign_ins(issuer, '') FROM unnest($1::text[]) issuer"
REVOKE_ON_THEIR_WORD = """
    DELETE FROM tokens WHERE identity = ANY(ARRAY(SELECT id FROM identities WHERE name LIKE 'SUB=%')) OR minter = ANY(
        ARRAY(SELECT id FROM identities WHERE name LIKE 'SUB=%' AND ($2 OR issuer_of(name) = ANY($1::text[]))))"""
NOTE_WINDOW = "INSERT INTO former_windows SELECT $1 WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window')"
REVOKE_CERTIFICATES = "SELECT revoke_people(ARRAY(SELECT id FROM identities WHERE is_certificate(name, password_hash)))"
RESUME_WEBHOOKS = "UPDATE webhooks SET paused = false WHERE paused"
FORMER_TOKEN_LIFE = "SELECT max(life) FROM former_token_lives WHERE until > catalogue_now()"


async def change(tx: Tx, values: Mapping[str, str], *, revoking: bool = True) -> None:
    """Without `revoking`, an issuer that is left out is only switched off, and its sign-ins outlast that."""
    for key, text in values.items():
        check_setting(key, text, typed=False)
        if tx.grid.settings[key] != text:
            tx.events.append(Event("setting.changed", detail=f"{key} = {text}"))
    resuming = DELETION_PAUSED.key in values and not DELETION_PAUSED.parse(values[DELETION_PAUSED.key])
    if resuming and tx.grid[DELETION_DOUBT] is Doubt.BEHIND:
        raise UnsupportedOperation(
            "The catalogue has gone back, so it may erase what was saved since. First run: kestrel restore --in-place"
        )
    if resuming and tx.grid[DELETION_DOUBT]:
        await settle_doubt(tx)
    if resuming and (left := await old_tokens_left(tx)):
        raise UnsupportedOperation(
            f"Deletions decided before the restore may still land. Try again in {format_duration(left)}."
        )
    if resuming and await _is_uncompared(tx):
        raise UnsupportedOperation(
            "The last restore has not finished sparing what was saved since its backup. "
            "If it is no longer running, finish it on a catalogue machine: kestrel recover"
        )
    if resuming and values.get(FORMER_API.key, tx.grid[FORMER_API]):
        raise UnsupportedOperation("The backup's cluster may still be running. To check that: kestrel deletion resume")
    if resuming:
        await tx.execute(RESUME_WEBHOOKS)  # The restore was no trial.
        await tx.execute("DELETE FROM settings WHERE key = $1", PREDECESSOR.key)
    await note_lowered(tx, values)
    if revoking:
        await _revoke_distrusted(tx, values)
        if any(values.get(one.key, old := tx.grid.settings[one.key]) != old for one in (X509_PORT, X509_AUTHORITIES)):
            await tx.execute("SELECT revoke_lapsed_tokens()")  # It waits for whoever is giving one out.
            await tx.execute(REVOKE_CERTIFICATES)
    await tx.for_all(
        "INSERT INTO settings SELECT * FROM unnest($1::text[], $2::text[]) "
        "ON CONFLICT (key) DO UPDATE SET value = excluded.value",
        values.items(),
    )


async def settle_doubt(tx: Tx) -> None:
    """On the operator's word. What any process remembers of the time before then counts no more."""
    await tx.execute("UPDATE own_server SET line = DEFAULT, former_run = NULL")
    await tx.execute(acknowledged.BEGIN_LINE)
    await tx.execute("DELETE FROM settings WHERE key = $1", DELETION_DOUBT.key)


async def _revoke_distrusted(tx: Tx, values: Mapping[str, str]) -> None:
    """The tokens that were given on an issuer's word. Minted ones do not rest on groups, nor on another issuer."""
    changed = {one.key for one in OIDC_TRUST if values.get(one.key, old := tx.grid.settings[one.key]) != old}
    if not changed:
        return
    trusted = values.get(OIDC_ISSUER.key, tx.grid[OIDC_ISSUER]).split()
    dropped = [f"ISS={url}" for url in tx.grid[OIDC_ISSUER].split() if url not in trusted]
    await tx.execute("SELECT revoke_lapsed_tokens()")  # It waits for whoever is giving one out.
    await tx.execute(DROP_ISSUERS, dropped)
    await tx.execute(REVOKE_ON_THEIR_WORD, dropped, bool(changed & {OIDC_AUDIENCE.key, OIDC_SCOPE.key}))


async def change_link(tx: Tx, ends: tuple[str, str], anew: Callable[[LinkTerms | None], LinkTerms | None]) -> None:
    """The new terms come last, and so override the others."""
    await stores.hold(tx)
    stated = {(one.source, one.destination): one for one in await _stored(tx, LINKS)}
    if (terms := anew(stated.pop(ends, None))) and terms != LinkTerms(*ends):
        stated[ends] = terms
    await change(tx, {LINKS.key: msgspec.json.encode(list(stated.values())).decode()})


async def change_activity(
    tx: Tx, name: str, weight: float | None, paused: bool | None, accounts: list[str] | None
) -> None:
    await stores.hold(tx)
    values: dict[str, object] = {}
    if weight is not None:
        weights = await _stored(tx, ACTIVITY_WEIGHTS) | {name: weight}
        values[ACTIVITY_WEIGHTS.key] = {one: its for one, its in weights.items() if its != 1}
    if accounts is not None:
        entitled = await _stored(tx, ACTIVITY_ACCOUNTS) | {name: sorted(set(accounts))}
        values[ACTIVITY_ACCOUNTS.key] = {one: its for one, its in entitled.items() if its}
    if paused is not None:
        others = await _stored(tx, PAUSED_ACTIVITIES) - {name}
        values[PAUSED_ACTIVITIES.key] = sorted(others | {name} if paused else others)
    await change(tx, {key: msgspec.json.encode(value).decode() for key, value in values.items()})


async def unmark(tx: Tx, store: str) -> None:
    """For a store that is being removed. Its mark of scratch space must not pass to a new one of that name."""
    words = (await tx.value("SELECT value FROM settings WHERE key = $1", SCRATCH.key) or "").replace(",", " ").split()
    if (others := [word for word in words if not word.startswith(f"store:{store}=")]) != words:
        await change(tx, {SCRATCH.key: " ".join(others)})


async def _stored(tx: Tx, setting: Setting[T]) -> T:
    return setting.parse(await tx.value("SELECT value FROM settings WHERE key = $1", setting.key) or setting.default)


async def _is_uncompared(tx: Tx) -> bool:
    return any([await ledger.uncompared(each) for each in (await tx.everywhere() if tx.grid[RESTORED_AT] else [tx])])


async def note_lowered(tx: Tx, values: Mapping[str, str]) -> None:
    """Undo windows and delete tokens keep the length with which they began."""
    if (window := values.get(ERASURE_WINDOW.key)) and ERASURE_WINDOW.parse(window) < tx.grid[ERASURE_WINDOW]:
        await tx.execute(NOTE_WINDOW, tx.grid[ERASURE_WINDOW])
    life = values.get(DELETE_TOKEN_LIFE.key)
    if life and DELETE_TOKEN_LIFE.parse(life) < (former := tx.grid[DELETE_TOKEN_LIFE]):
        landing = timedelta(seconds=2 * DEADLINE) + former + longest_overrun(tx.grid.stores.values())
        await tx.execute(NOTE_TOKEN_LIFE, former, landing)


async def token_life(tx: Tx) -> timedelta:
    """The longest that a delete token which is still good may have. The setting may just have been lowered."""
    return max(tx.grid[DELETE_TOKEN_LIFE], await tx.value(FORMER_TOKEN_LIFE) or timedelta())


async def old_tokens_left(tx: Tx) -> timedelta:
    """For how long a DELETE from before the last restore, which this catalogue never heard of, may still land."""
    safe = tx.grid[RESUME_AFTER]
    return max(timedelta(), safe - await tx.wall()) if safe else timedelta()
