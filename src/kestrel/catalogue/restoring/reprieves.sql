-- name: threatened
SELECT did FROM erasures UNION SELECT did FROM rules WHERE erases AND NOT ended ORDER BY did;

-- name: threats
SELECT did, cause, account, CASE stage WHEN 'scheduled' THEN due END, NULL::uuid, false, stage = 'final'
FROM erasures WHERE did = ANY($1::bigint[])
UNION ALL
SELECT did, 'delete after', account, coalesce(expires_at, 'infinity'), uuid, locked, false
FROM rules WHERE did = ANY($1) AND erases AND NOT ended;

-- name: disarm
UPDATE rules SET erases = false WHERE uuid = $1;

-- name: later_ends
SELECT id, uuid, expires_at FROM rules WHERE id > $1 AND updated_at > $2 AND NOT ended ORDER BY id LIMIT $3;

-- name: prolong
UPDATE rules r SET expires_at = new.expires_at FROM unnest($1::uuid[], $2::timestamptz[]) new (uuid, expires_at)
WHERE r.uuid = new.uuid AND NOT r.ended AND NOT r.erases AND r.expires_at < coalesce(new.expires_at, 'infinity')
RETURNING r.id;

-- name: members
SELECT dataset, file FROM contents WHERE dataset = ANY($1::bigint[]) AND (dataset, file) > ($2, $3)
ORDER BY dataset, file LIMIT $4;

-- name: datasets_of
SELECT file, dataset FROM contents WHERE file = ANY($1::bigint[]);

-- name: owners
SELECT d.scope, d.name, a.id, a.name FROM names d JOIN accounts a ON a.id = d.owner WHERE d.id = ANY($1::bigint[]);
