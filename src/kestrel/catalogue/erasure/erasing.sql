-- name: take_due
SELECT did, account, person, (SELECT kind FROM dids WHERE id = did) FROM erasures
WHERE stage = $1 AND due <= now() ORDER BY due LIMIT $2 FOR UPDATE SKIP LOCKED;

-- name: gates
SELECT DISTINCT c.id FROM above($1::bigint[] || ARRAY(SELECT DISTINCT dataset FROM contents WHERE file = ANY($1))) up
JOIN collections c ON c.id = up.ancestor;

-- name: restart_windows
-- A window is looked at only when it is over, so what held the erasure up meanwhile is known from the history alone.
UPDATE erasures e SET due = freed.at + $2::interval
FROM unnest($1::bigint[]) subject, LATERAL (
    SELECT max(v.at) AS at FROM above(subject || ARRAY(SELECT dataset FROM contents WHERE file = subject)) up
    JOIN events v ON v.did = up.ancestor
    WHERE v.kind IN ('rule.removed', 'rule.expired', 'rule.erased', 'content.detached')) freed
WHERE e.did = subject AND freed.at + $2::interval > now() RETURNING e.did;

-- name: erase_collections
WITH erased AS (UPDATE dids SET state = 'erased' WHERE id = ANY($1::bigint[])),
final AS (UPDATE erasures SET stage = 'final', ended = '[]' WHERE did = ANY($1)),
from_parents AS (DELETE FROM links WHERE child = ANY($1) AND parent <> ALL($1))
DELETE FROM links WHERE parent = ANY($1) RETURNING child;

-- name: next_files
SELECT file FROM contents WHERE dataset = $1 ORDER BY dataset, file LIMIT $2;

-- name: with_rules
SELECT did FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended;

-- name: yield_turn
UPDATE erasures SET due = now() WHERE did = $1;

-- name: finish
WITH collection AS (DELETE FROM collections WHERE id = ANY($1::bigint[])),
described AS (DELETE FROM metadata WHERE did = ANY($1)),
counted AS (DELETE FROM counters WHERE kind IN ('content', 'present') AND subject = ANY($1))
DELETE FROM erasures WHERE did = ANY($1);
