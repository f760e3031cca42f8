-- name: threatened
SELECT did FROM erasures UNION SELECT did FROM rules WHERE erases AND NOT ended ORDER BY did;

-- name: threats
SELECT did, cause, account, CASE stage WHEN 'scheduled' THEN due END, NULL::uuid, false, stage = 'final', serial,
    displaced IS NOT NULL
FROM erasures WHERE did = ANY($1::bigint[])
UNION ALL
SELECT did, 'delete after', account, coalesce(expires_at, 'infinity'), uuid, locked, false, order_serial, false
FROM rules WHERE did = ANY($1) AND erases AND NOT ended;

-- name: disarm
UPDATE rules SET erases = false WHERE uuid = $1;

-- name: later_ends
SELECT id, uuid, expires_at, clauses::text, clause_ends::text, locked FROM rules
WHERE id > $1 AND updated_at > $2 AND NOT ended ORDER BY id LIMIT $3;

-- name: prolong
-- NULL is the latest end. A rule that still erases keeps its date, and only the same clauses are compared.
UPDATE rules SET expires_at = later.expires_at, clause_ends = later.clause_ends, locked = later.locked
FROM (
    SELECT r.id, r.locked OR new.locked AS locked,
        CASE WHEN r.erases OR r.expires_at IS NULL OR r.expires_at > new.expires_at THEN r.expires_at
             ELSE new.expires_at END AS expires_at,
        CASE WHEN r.clauses <> new.clauses::jsonb THEN r.clause_ends ELSE (
            SELECT array_agg(CASE WHEN was > became THEN was WHEN was <= became THEN became END ORDER BY n)
            FROM unnest(r.clause_ends, new.clause_ends::timestamptz[]) WITH ORDINALITY ends (was, became, n)
            HAVING count(was - became) > 0) END AS clause_ends
    FROM unnest($1::uuid[], $2::timestamptz[], $3::text[], $4::text[], $5::bool[])
        new (uuid, expires_at, clauses, clause_ends, locked)
    JOIN rules r USING (uuid) WHERE NOT r.ended AND r.did >> 48 = (SELECT id FROM this_cell)) later
WHERE rules.id = later.id
    AND (rules.expires_at, rules.clause_ends, rules.locked) IS DISTINCT FROM (later.expires_at, later.clause_ends, later.locked)
RETURNING rules.id;

-- name: datasets_of
SELECT file, dataset FROM contents WHERE file = ANY($1::bigint[]);

-- name: owners
SELECT d.scope, d.name, a.id, a.name FROM names d JOIN accounts a ON a.id = d.owner WHERE d.id = ANY($1::bigint[]);
