-- name: threatened
SELECT did FROM erasures UNION SELECT did FROM rules WHERE erases AND NOT ended ORDER BY did;

-- name: threats
SELECT did, cause, account, CASE stage WHEN 'scheduled' THEN due END, NULL::uuid, false, stage = 'final', serial, false
FROM erasures WHERE did = ANY($1::bigint[])
UNION ALL
SELECT did, cause, account, CASE WHEN NOT begun THEN due END, NULL, false,
    (SELECT stage = 'final' FROM erasures WHERE did = q.did), serial, true FROM queued_orders q WHERE did = ANY($1)
UNION ALL
SELECT did, 'delete after', account, coalesce(expires_at, 'infinity'), uuid, locked, false, order_serial, false
FROM rules WHERE did = ANY($1) AND erases AND NOT ended;

-- name: disarm
UPDATE rules SET erases = false WHERE uuid = $1;

-- name: later_ends
SELECT id, uuid, expires_at, clauses::text, clause_ends::text, locked, by_upload, purge, paused FROM rules
WHERE id > $1 AND updated_at > $2 AND NOT ended ORDER BY id LIMIT $3;

-- name: prolong
-- NULL is the latest end. A rule that still erases keeps its date. A clause is known by what it says, since one that
-- ends leaves the list. If none says the same now, it may have become any that is new.
UPDATE rules SET expires_at = later.expires_at, clause_ends = later.clause_ends, locked = later.locked, by_upload = later.by_upload,
    purge = later.purge, paused = later.paused
FROM (
    SELECT r.id, r.locked OR new.locked AS locked, r.by_upload AND new.by_upload AS by_upload,
        r.purge AND new.purge AS purge, r.paused OR new.paused AS paused, whole.expires_at, (
        SELECT array_agg(ends ORDER BY n) FROM unnest(r.clause_ends) WITH ORDINALITY old (was, n),
            LATERAL (SELECT coalesce(max(until) FILTER (WHERE clause = r.clauses -> n::int - 1),
                                     max(until) FILTER (WHERE NOT r.clauses @> jsonb_build_array(clause)), was) AS became
                     FROM (SELECT clause, coalesce((new.clause_ends::timestamptz[])[m], new.expires_at, 'infinity') AS until
                           FROM jsonb_array_elements(new.clauses::jsonb) WITH ORDINALITY its (clause, m)
                           WHERE m = n OR r.clauses <> new.clauses::jsonb) newer) matched,
            LATERAL (SELECT CASE WHEN was >= became THEN was
                                 WHEN was < became AND became < coalesce(whole.expires_at, 'infinity') THEN became END AS ends) its
        HAVING count(ends) > 0) AS clause_ends
    FROM unnest($1::uuid[], $2::timestamptz[], $3::text[], $4::text[], $5::bool[], $6::bool[], $7::bool[], $8::bool[])
        new (uuid, expires_at, clauses, clause_ends, locked, by_upload, purge, paused)
    JOIN rules r USING (uuid),
        LATERAL (SELECT CASE WHEN r.erases OR r.expires_at IS NULL OR r.expires_at > new.expires_at THEN r.expires_at
                             ELSE new.expires_at END AS expires_at) whole
    WHERE NOT r.ended AND r.did >> 48 = (SELECT id FROM this_cell)) later
WHERE rules.id = later.id AND (rules.expires_at, rules.clause_ends, rules.locked, rules.by_upload, rules.purge, rules.paused)
    IS DISTINCT FROM (later.expires_at, later.clause_ends, later.locked, later.by_upload, later.purge, later.paused)
RETURNING rules.id;

-- name: datasets_of
SELECT file, dataset FROM datasets_of_all($1::bigint[]);

-- name: owners
SELECT d.scope, d.name, a.id, a.name FROM live_dids($1::bigint[]) d JOIN accounts a ON a.id = d.owner;
