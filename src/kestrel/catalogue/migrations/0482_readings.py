"""A subscription stores what its words meant, and each match which of those rules it has had."""

import json
from contextlib import suppress
from datetime import datetime, timedelta
from hashlib import blake2b
from typing import Any, NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.migrations.frozen import sentences
from kestrel.catalogue.migrations.frozen.stores import Stores

BEFORE = """
-- For each of `rules`: its digest, its clauses and their ends. See `Reading` in model/subscriptions.py.
ALTER TABLE subscriptions ADD readings jsonb NOT NULL DEFAULT '[]'"""
AFTER = """
DROP VIEW live_subscriptions;
ALTER TABLE subscriptions DROP former_stores, DROP former_digests;
CREATE VIEW live_subscriptions AS
SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > catalogue_now(), true);
ALTER TABLE matches DROP stated"""
# Before 0.3 a finished match did not keep `made`, and in 0.1 no match did. `stated` has some rules' words instead.
FINISHED = """due IS NULL AND NOT dropped AND (SELECT created_at FROM dids WHERE id = did) <= (
    SELECT coalesce(nullif(applied_at, (SELECT applied_at FROM migrations WHERE name = '0482_readings')), 'infinity')
    FROM migrations WHERE name = '0400_uploads_that_stood_in')"""
ANY_FINISHED = f"SELECT EXISTS (SELECT FROM matches WHERE {FINISHED})"
CHANGES = """SELECT DISTINCT detail FROM event_batches b,
    LATERAL (SELECT * FROM events WHERE (tx, last_id) = (b.tx, b.last_id) OFFSET 0) e
    WHERE b.words ? 'subscription.changed' AND kind = 'subscription.changed'"""
# Each comes with the rules that show what it had: its account's live ones, and its own that the history has ending.
# One that a person has removed or changed lasted as long as anybody wants.
MATCHES = f"""SELECT did, made, stated, finished, CASE WHEN finished THEN (SELECT coalesce(jsonb_agg(had), '[]') FROM (
        SELECT clauses, NULL AS wish, locked, created_at AS began,
            CASE WHEN erases THEN created_at ELSE expires_at END AS ended
        FROM rules WHERE did = m.did AND account = $3 AND NOT ended
        UNION ALL
        SELECT NULL, min(substring(detail FROM '^(.*) for ')) FILTER (WHERE kind = 'rule.added'), true, min(at),
            CASE WHEN bool_and(kind IN ('rule.added', 'rule.expired')) THEN max(at) END
        FROM events_of(m.did)
        WHERE kind IN ('rule.added', 'rule.expired', 'rule.removed', 'rule.changed', 'rule.erased')
        GROUP BY rule
        HAVING bool_or(kind = 'rule.added' AND actor = 'subscription ' || $4 AND at >= $5) AND count(*) > 1
    ) had) END AS rules
    FROM matches m, LATERAL (SELECT {FINISHED} AS finished OFFSET 0) old
    WHERE subscription = $1 AND did > $2 AND (finished OR cardinality(stated) > 0) ORDER BY did LIMIT 1000"""
NOTE_MADE = """UPDATE matches m SET made = new.made::bigint[] FROM unnest($2::bigint[], $3::text[]) new (did, made)
    WHERE (m.subscription, m.did) = ($1, new.did)"""
# A template's fields and their defaults, in the order in which a digest covers them.
FIELDS: dict[str, Any] = {
    "sentence": None, "copies": None, "rse_expression": None, "lifetime": None, "grouping": "DATASET", "weight": None,
    "source_replica_expression": None, "activity": "User Subscriptions", "priority": 3, "locked": False,
    "purge_replicas": False, "comment": None,
}  # fmt: skip
SAME_END = timedelta(hours=1)


class Reading(NamedTuple):
    template: dict[str, Any]
    digest: int
    clauses: list[dict[str, Any]]
    ends: list[sentences.End]

    def asks(self, wish: str) -> bool:
        if self.template.get("copies") == "*":
            wish = f"0 {wish.partition(' ')[2]}"
        return wish.replace("&*", "") == _wish(self.clauses).replace("&*", "")

    def is_met_by(self, rule: dict[str, Any]) -> bool:
        if self.template.get("locked") and not rule["locked"]:
            return False
        if not rule["ended"]:
            return True
        began, ended = datetime.fromisoformat(rule["began"]), datetime.fromisoformat(rule["ended"])
        ends = (began + timedelta(0, end) if isinstance(end, int | float) else end for end in self.ends)
        return all(end and end <= ended + SAME_END for end in ends)


async def upgrade(connection: asyncpg.Connection) -> None:
    await connection.execute(BEFORE)
    stores = [dict(row) for row in await connection.fetch("SELECT id, name, tape, attributes FROM stores")]
    changes = [row[0] for row in await connection.fetch(CHANGES)] if await connection.fetchval(ANY_FINISHED) else []
    for row in await connection.fetch("SELECT * FROM subscriptions"):
        # The stores that have been removed since come first, since the words were given among them.
        gone = {one["name"]: one for one in row["former_stores"]}
        grids = Stores((gone | {one["name"]: one for one in stores}).values()), Stores(stores)
        readings = [_read(template, grids, row["former_digests"]) for template in row["rules"]]
        stored = [{"digest": one.digest, "clauses": one.clauses, "ends": one.ends} for one in readings]
        await connection.execute(
            "UPDATE subscriptions SET rules = $2, readings = $3 WHERE id = $1",
            row["id"],
            [one.template for one in readings],
            msgspec.to_builtins(stored),
        )
        former = [_read(template, grids, {}) for template in _former_templates(row["name"], changes)]
        await _note_made(connection, row, readings, former)
    await connection.execute(AFTER)


def _read(stored: dict[str, Any], grids: tuple[Stores, ...], former_digests: dict[str, int]) -> Reading:
    template = {key: stored[key] for key, default in FIELDS.items() if stored.get(key, default) != default}
    if "lifetime" in template:
        template["lifetime"] = float(template["lifetime"])
    digest = int.from_bytes(blake2b(msgspec.json.encode(template), digest_size=8).digest(), signed=True)
    digest = former_digests.get(str(digest), digest)
    if "sentence" not in template:
        clause = {"copies": 0 if stored["copies"] == "*" else stored["copies"], "expression": stored["rse_expression"]}
        return Reading(template, digest, [clause], [template.get("lifetime") or None])
    for grid in grids:
        with suppress(sentences.Unreadable):
            parts = sentences.read(stored["sentence"], grid, or_binds_first=stored.get("or_binds_first", False))
            return Reading(template, digest, [clause for clause, _ in parts], [end for _, end in parts])
    return Reading(template, digest, [], [])


def _former_templates(name: str, changes: list[str]) -> list[dict[str, Any]]:
    """A change reads "NAME: FILTER -> RULES", unless it was cut short."""
    found: list[dict[str, Any]] = []
    for text in (one.removeprefix(f"{name}: ") for one in changes if one.startswith(f"{name}: {{")):
        with suppress(ValueError):
            found += json.loads(text[json.JSONDecoder().raw_decode(text)[1] :].removeprefix(" -> "))
    return list({json.dumps(one): one for one in found}.values())


def _wish(clauses: list[dict[str, Any]]) -> str:
    """As the history words it."""
    words = []
    for clause in clauses:
        key = clause.get("apart_by", "site")
        apart = " at different sites" if key == "site" else f" each with a different {key}"
        words.append(f"{clause['copies']} of {clause['expression']}{apart * clause.get('distinct_sites', False)}")
    return ", ".join(words)


async def _note_made(
    connection: asyncpg.Connection, subscription: asyncpg.Record, present: list[Reading], former: list[Reading]
) -> None:
    """Where nothing shows that a rule was made, `subscription apply` may make it: a spare one is the lesser harm."""
    id_, account, name, since = (subscription[key] for key in ("id", "account", "name", "created_at"))
    never_changed = subscription["updated_at"] == since
    readings = present if never_changed else [*present, *former]

    def has_had(match: asyncpg.Record, reading: Reading) -> bool:
        if like := [rule for rule in match["rules"] or () if reading.asks(rule["wish"] or _wish(rule["clauses"]))]:
            return any(map(reading.is_met_by, like))
        return any(map(reading.asks, filter(None, match["stated"]))) or (match["finished"] and never_changed)

    after = 0
    while page := await connection.fetch(MATCHES, id_, after, account, name, since):
        made = [{*match["made"], *(one.digest for one in readings if has_had(match, one))} for match in page]
        texts = [f"{{{','.join(map(str, digests))}}}" for digests in made]
        await connection.execute(NOTE_MADE, id_, [match["did"] for match in page], texts)
        after = page[-1]["did"]
