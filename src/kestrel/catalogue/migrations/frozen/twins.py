"""Makes one identity of each certificate's spellings, and finds its own accounts."""

import asyncpg

from kestrel.catalogue.migrations.frozen.subjects import respelt

# A user name that looks like the new spelling keeps it.
MERGE = """
WITH renamed AS (SELECT * FROM unnest($1::text[], $2::text[]) n (was, name)),
twins AS (
    SELECT old.id AS old, new.id AS new FROM renamed r JOIN identities old ON old.name = r.was
    JOIN identities new ON new.name = r.name AND new.password_hash IS NULL),
joined AS (
    INSERT INTO memberships AS m (identity, account, preferred, alone)
    SELECT new, account, bool_or(preferred), bool_or(alone) FROM twins JOIN memberships ON identity = old GROUP BY 1, 2
    ON CONFLICT (identity, account) DO UPDATE SET preferred = m.preferred OR excluded.preferred,
        alone = m.alone OR excluded.alone)
SELECT old, new FROM twins
"""
KEEP_TOKENS = """
UPDATE tokens SET identity = coalesce(($2::int[])[array_position($1::int[], identity)], identity),
    minter = coalesce(($2::int[])[array_position($1::int[], minter)], minter)
WHERE identity = ANY($1) OR minter = ANY($1)
"""
LEAVERS = """
INSERT INTO leavers SELECT n.name, l.account FROM unnest($1::text[], $2::text[]) n (was, name)
JOIN leavers l ON l.name = n.was ON CONFLICT DO NOTHING
"""
# The order in which they joined is not known. If in doubt, closing the account shuts them out.
ALONE = """
UPDATE memberships m SET alone = true FROM identities i
WHERE i.id = m.identity AND is_certificate(i.name, i.password_hash) AND NOT EXISTS (
    SELECT FROM memberships o JOIN identities other ON other.id = o.identity
    WHERE o.account = m.account AND o.alone AND is_certificate(other.name, other.password_hash))
"""


async def merge(connection: asyncpg.Connection) -> None:
    leavers = await _respellings(connection, "SELECT DISTINCT name FROM leavers WHERE is_certificate(name, NULL)")
    await connection.execute(LEAVERS, list(leavers), list(leavers.values()))
    subjects = "SELECT name FROM identities WHERE is_certificate(name, password_hash)"
    if not await connection.fetch(f"{subjects} LIMIT 1"):
        return
    await connection.execute("UPDATE access_version SET version = gen_random_uuid()")  # Nobody signs in meanwhile.
    new = await _respellings(connection, subjects)
    await connection.execute(
        "INSERT INTO identities (name) SELECT unnest($1::text[]) ON CONFLICT DO NOTHING", list(new.values())
    )
    twins = await connection.fetch(MERGE, list(new), list(new.values()))
    old = [row["old"] for row in twins]
    await connection.execute(KEEP_TOKENS, old, [row["new"] for row in twins])
    await connection.execute("DELETE FROM identities WHERE id = ANY($1::int[])", old)
    await connection.execute(f"{ALONE}; SELECT revoke_lapsed_tokens()")


async def _respellings(connection: asyncpg.Connection, names: str) -> dict[str, str]:
    return {name: new for (name,) in await connection.fetch(names) if (new := respelt(name)) != name}
