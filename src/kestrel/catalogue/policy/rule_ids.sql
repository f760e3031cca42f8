-- name: between
(SELECT uuid FROM rules WHERE uuid BETWEEN $1 AND $2 AND NOT ended ORDER BY uuid LIMIT 2)
UNION ALL (SELECT uuid FROM rule_requests WHERE uuid BETWEEN $1 AND $2 ORDER BY uuid LIMIT 2);

-- name: forget
-- A row that refers to another cell's rule stays, since that may live.
WITH due AS (
    SELECT uuid, EXISTS (SELECT FROM rules WHERE uuid = s.uuid OFFSET 0) OR did >> 48 <> (SELECT id FROM this_cell) AS stays
    FROM stated_rules s WHERE ended_at < catalogue_now() - $1::interval ORDER BY ended_at LIMIT $2 FOR UPDATE SKIP LOCKED),
kept AS (UPDATE stated_rules SET ended_at = NULL WHERE uuid = ANY(ARRAY(SELECT uuid FROM due WHERE stays))),
gone AS (DELETE FROM stated_rules WHERE uuid = ANY(ARRAY(SELECT uuid FROM due WHERE stays IS NOT TRUE)))
SELECT count(*) = $2 FROM due;
