-- name: causes
-- Opens the next three statements. Takes STUCK_AFTER, the unwritable and unreadable stores, and LockStatus.STUCK.
WITH stuck AS MATERIALIZED (
    SELECT id, account, shortfall, stuck_since FROM rules WHERE stuck_since IS NOT NULL AND announced = 'STUCK'),
causes AS (
    SELECT r.id, r.account, r.stuck_since, why.* FROM stuck r, LATERAL (
        SELECT 'failing' AS cause, coalesce(blamed, store) AS store, min(error) AS example FROM tasks
        WHERE rule = r.id AND attempts > 0 AND attempts >= $1 GROUP BY 2
        UNION ALL SELECT DISTINCT 'failing', CASE WHEN store = ANY($2) THEN store ELSE sources[1] END, NULL
        FROM hindered_tasks(r.id, $2, $3)
        UNION ALL SELECT 'failing', store, NULL FROM buffered WHERE rule = r.id AND (store = ANY($2) OR failing_since IS NOT NULL)
        UNION ALL SELECT 'unplaced', NULL, r.shortfall WHERE r.shortfall IS NOT NULL
        UNION ALL SELECT 'lost', NULL, 'No good copy of some of their files is left.' FROM counters
        WHERE kind = 'rule' AND subject = r.id AND part = $4 HAVING sum(files) > 0) why)

-- name: by_cause
SELECT cause, store, count(DISTINCT id), min(stuck_since), min(example) FROM causes GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2;

-- name: spread
SELECT DISTINCT cause, store, id FROM causes c
WHERE id >> 48 <> $5::int OR EXISTS (SELECT FROM parts WHERE collection = (SELECT did FROM rules WHERE id = c.id) OFFSET 0);

-- name: with_cause
-- The cause may be in a part alone. $6 has an id to stay below for some of the homes.
SELECT id, (SELECT created_at FROM rules WHERE id = ranked.id) FROM (
    SELECT id, row_number() OVER (PARTITION BY id >> 48 ORDER BY id DESC) AS place FROM causes
    WHERE account = coalesce($5, account) AND cause = coalesce($8, cause) AND ($9::int IS NULL OR store = $9)
        AND NOT EXISTS (SELECT FROM unnest($6::bigint[]) shown WHERE shown >> 48 = id >> 48 AND shown <= id)
    GROUP BY id) ranked
WHERE place <= $7;

-- name: lost
SELECT (SELECT name FROM accounts WHERE id = subject), files, bytes FROM totals
WHERE kind = 'lost' AND files > 0 ORDER BY files DESC;

-- name: lost_beneath
WITH datasets AS MATERIALIZED (SELECT did FROM beneath($1))
SELECT count(*) FROM (
    SELECT DISTINCT l.file FROM (SELECT file FROM losses WHERE outcome <= 'lost' UNION ALL SELECT file FROM write_offs WHERE wanted) l,
        LATERAL (SELECT dataset FROM datasets_of(l.file) OFFSET 0) c
    WHERE c.dataset IN (SELECT did FROM datasets)
        AND NOT EXISTS (SELECT FROM replicas_of(l.file) WHERE state = 'available' OFFSET 0) LIMIT $2) lost;

-- name: active
SELECT r.id, busy.files::bigint FROM (
    SELECT rule, sum(files) AS files FROM (
        SELECT rule, cardinality(files) AS files FROM tasks WHERE job = 'copy'
        UNION ALL SELECT rule, size FROM pending WHERE rule IS NOT NULL) work
    GROUP BY rule ORDER BY 2 DESC, 1) busy
JOIN rules r ON r.id = busy.rule
WHERE r.ended IS NOT TRUE AND r.account = coalesce($1, r.account) ORDER BY busy.files DESC, busy.rule LIMIT $2;

-- name: of_did
WITH own AS MATERIALIZED (SELECT id, account, created_at FROM rules WHERE did = $4 AND NOT ended)
SELECT id, created_at FROM own WHERE account = coalesce($1, account) AND id < $2 ORDER BY id DESC LIMIT $3;

-- name: of_account
SELECT id, created_at FROM rules WHERE account = $1 AND id < $2 AND id >= $4 AND ended IS NOT TRUE
ORDER BY account DESC, id DESC LIMIT $3;

-- name: newest
SELECT id, created_at FROM rules WHERE id < $1 AND id >= $3 AND ended IS NOT TRUE ORDER BY id DESC LIMIT $2;

-- name: described
SELECT r.*, (SELECT scope || ':' || name FROM did(r.did)) AS did_name,
    (SELECT name FROM accounts WHERE id = r.account) AS account_name
FROM unnest($1::bigint[]) WITH ORDINALITY wanted (id, n) JOIN rules r USING (id) WHERE r.ended IS NOT TRUE ORDER BY n;

-- name: collections
-- A common pattern finds enough among the newest. A rare one costs as much as it has matches.
WITH recent AS MATERIALIZED (
    SELECT d.id FROM (SELECT id FROM collections WHERE id >= $4 AND id < $5 ORDER BY id DESC LIMIT 10 * $3::int) c,
        LATERAL (SELECT id, scope, name FROM live_did(c.id) OFFSET 0) d
    WHERE d.scope = coalesce($1, d.scope) AND d.name ILIKE $2 ORDER BY c.id DESC LIMIT $3)
SELECT d.id, d.created_at, d.scope || ':' || d.name, d.kind::text, (SELECT name FROM accounts WHERE id = d.owner),
    total.files, total.bytes
FROM unnest(CASE (SELECT count(*) FROM recent) WHEN $3 THEN ARRAY(TABLE recent) ELSE ARRAY(SELECT collections_like($1, $2, $3)) END)
    found (id)
CROSS JOIN did(found.id) d
LEFT JOIN LATERAL (
    SELECT coalesce(sum(files), 0)::bigint AS files, coalesce(sum(bytes), 0)::bigint AS bytes
    FROM counters WHERE kind = 'content' AND subject = d.id) total ON d.kind = 'dataset'
ORDER BY d.id DESC;

-- name: contents
SELECT subject, sum(files)::bigint, sum(bytes)::bigint FROM counters
WHERE kind = 'content' AND subject = ANY($1::bigint[]) GROUP BY subject;
