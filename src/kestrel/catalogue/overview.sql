-- name: stuck
SELECT 'failing', s.name, count(DISTINCT r.id), min(coalesce(r.stuck_since, t.since)), min(t.error)
FROM tasks t JOIN rules r ON r.id = t.rule JOIN stores s ON s.id = coalesce(t.blamed, t.store)
WHERE t.attempts > 0 AND t.attempts >= $1 AND r.ended IS NOT TRUE GROUP BY s.name
UNION ALL
SELECT 'unplaced', NULL, count(*), min(coalesce(stuck_since, updated_at)), min(shortfall)
FROM rules WHERE shortfall IS NOT NULL AND ended IS NOT TRUE HAVING count(*) > 0
UNION ALL
SELECT 'lost', NULL, count(*), min(stuck_since), 'No good copy of some of their files is left.'
FROM rules r WHERE stuck_since IS NOT NULL AND ended IS NOT TRUE
    AND (SELECT sum(files) FROM counters WHERE kind = 'rule' AND subject = r.id AND part = $2) > 0
HAVING count(*) > 0
ORDER BY 3 DESC, 2;

-- name: lost
SELECT (SELECT name FROM accounts WHERE id = subject), files, bytes FROM totals
WHERE kind = 'lost' AND files > 0 ORDER BY files DESC;

-- name: active
SELECT r.id FROM (
    SELECT rule, sum(files) AS files FROM (
        SELECT rule, cardinality(files) AS files FROM tasks WHERE job = 'copy'
        UNION ALL SELECT rule, size FROM pending WHERE rule IS NOT NULL) work
    GROUP BY rule ORDER BY 2 DESC, 1) busy
JOIN rules r ON r.id = busy.rule
WHERE r.ended IS NOT TRUE AND r.account = coalesce($1, r.account) ORDER BY busy.files DESC, busy.rule LIMIT $2;

-- name: stuck_rules
WITH stuck AS MATERIALIZED (SELECT id, account, shortfall FROM rules WHERE stuck_since IS NOT NULL AND announced = 'STUCK')
SELECT id FROM stuck r WHERE account = coalesce($1, account) AND id < $2 AND CASE $4::text
    WHEN 'failing' THEN EXISTS (
        SELECT FROM tasks WHERE rule = r.id AND attempts > 0 AND attempts >= $6
            AND ($5::int IS NULL OR coalesce(blamed, store) = $5))
    WHEN 'unplaced' THEN shortfall IS NOT NULL
    WHEN 'lost' THEN (SELECT sum(files) FROM counters WHERE kind = 'rule' AND subject = r.id AND part = $7) > 0
    ELSE true END
ORDER BY id DESC LIMIT $3;

-- name: of_did
WITH own AS MATERIALIZED (SELECT id, account FROM rules WHERE did = $4 AND NOT ended)
SELECT id FROM own WHERE account = coalesce($1, account) AND id < $2 ORDER BY id DESC LIMIT $3;

-- name: of_account
SELECT id FROM rules WHERE account = $1 AND id < $2 AND ended IS NOT TRUE ORDER BY account DESC, id DESC LIMIT $3;

-- name: newest
SELECT id FROM rules WHERE id < $1 AND ended IS NOT TRUE ORDER BY id DESC LIMIT $2;

-- name: described
SELECT r.*, (SELECT scope || ':' || name FROM dids WHERE id = r.did) AS did_name,
    (SELECT name FROM accounts WHERE id = r.account) AS account_name
FROM unnest($1::bigint[]) WITH ORDINALITY wanted (id, n) JOIN rules r USING (id) WHERE r.ended IS NOT TRUE ORDER BY n;

-- name: collections
SELECT d.scope || ':' || d.name, d.kind::text, (SELECT name FROM accounts WHERE id = d.owner), total.files, total.bytes
FROM (SELECT d.* FROM collections c, LATERAL (SELECT * FROM names WHERE id = c.id OFFSET 0) d
      WHERE d.scope = coalesce($1, d.scope) AND d.name ILIKE $2 ORDER BY c.id DESC LIMIT $3) d
LEFT JOIN LATERAL (
    SELECT coalesce(sum(files), 0)::bigint AS files, coalesce(sum(bytes), 0)::bigint AS bytes
    FROM counters WHERE kind = 'content' AND subject = d.id) total ON d.kind = 'dataset'
ORDER BY d.id DESC;
