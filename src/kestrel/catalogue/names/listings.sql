-- name: describe
SELECT d.id, d.scope, d.name, upper(d.kind::text), a.name,
    d.created_at, (SELECT created_at FROM made_in_rucio(d.id)), c.open, c.monotonic, d.adler32, d.md5, d.guid,
    CASE d.kind WHEN 'file' THEN 1 ELSE coalesce(total.files, 0) END, coalesce(d.bytes, total.bytes, 0)
FROM dids_of($1::bigint[]) d JOIN accounts a ON a.id = d.owner LEFT JOIN collections c ON c.id = d.id,
    LATERAL (SELECT sum(files)::bigint AS files, sum(bytes)::bigint AS bytes
             FROM beneath(d.id) b JOIN counters ON kind = 'content' AND subject = b.did WHERE d.kind <> 'file') total;

-- name: files
SELECT d.id, d.scope, d.name, upper(d.kind::text), d.bytes, d.adler32, d.md5
FROM page_of_members($1, $2::bigint + 1, $3) c
CROSS JOIN did(c.file) d ORDER BY d.id;

-- name: children
-- Those that were born in cell $2.
SELECT d.id, d.scope, d.name, upper(d.kind::text), d.bytes, d.adler32, d.md5
FROM (SELECT child FROM links WHERE parent = $1 AND child > greatest($3, ($2::bigint << 48) - 1) AND child < ($2 + 1) << 48
      ORDER BY child LIMIT $4) l
CROSS JOIN did(l.child) d ORDER BY d.id;

-- name: parents
-- Oldest first. Ids do not tell that if there are several cells, as $2 says.
SELECT d.id, d.scope, d.name, upper(d.kind::text), d.bytes, d.adler32, d.md5
FROM (SELECT dataset FROM datasets_of($1) UNION ALL SELECT parent FROM links WHERE child = $1) p (id)
CROSS JOIN did(p.id) d ORDER BY CASE WHEN $2 THEN d.created_at END, d.id;

-- name: parents_of_each
SELECT wanted, ARRAY(
    SELECT d.id FROM (SELECT dataset FROM datasets_of(wanted) UNION ALL SELECT parent FROM links WHERE child = wanted) p (id)
    CROSS JOIN live_did(p.id) d ORDER BY CASE WHEN $2 THEN d.created_at END, d.id)
FROM unnest($1::bigint[]) wanted;

-- name: presence
-- One statement, so that a dataset is never shown complete on totals from two moments.
-- One that is at no store has a row with none, since its other parts may be at some.
SELECT d.id, d.scope, d.name, here.part, here.files, here.bytes, whole.files, whole.bytes
FROM (SELECT DISTINCT b.did FROM unnest($1::bigint[]) top, beneath(top) b) wanted CROSS JOIN did(wanted.did) d
    LEFT JOIN LATERAL (
        SELECT part, files, bytes FROM totals WHERE kind = 'present' AND subject = d.id AND files > 0 OFFSET 0) here ON true,
    LATERAL (SELECT files, bytes FROM totals WHERE kind = 'content' AND subject = d.id OFFSET 0) whole
ORDER BY d.id, here.part;

-- name: presence_at
SELECT d.id, d.scope, d.name, $1::int, here.files, here.bytes, whole.files, whole.bytes
FROM (SELECT subject, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters
      WHERE kind = 'present' AND part = $1 AND part > 0 AND subject > $2
      GROUP BY subject HAVING sum(files) > 0 ORDER BY subject LIMIT $3) here
CROSS JOIN did(here.subject) d,
    LATERAL (SELECT files, bytes FROM totals WHERE kind = 'content' AND subject = d.id OFFSET 0) whole
ORDER BY d.id;

-- name: datasets_with
SELECT DISTINCT d.scope, d.name FROM ids_with_guid($1) found CROSS JOIN live_did(found.id) f
LEFT JOIN datasets_of(f.id) c ON true LEFT JOIN did(c.dataset) d ON true ORDER BY 1, 2;
