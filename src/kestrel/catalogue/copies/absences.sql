-- name: note
INSERT INTO absences AS a (file, incarnation) SELECT * FROM unnest($1::bigint[], $2::bigint[])
ON CONFLICT (file, incarnation) DO UPDATE SET seen_at = now(),
    since = CASE WHEN now() BETWEEN a.since AND a.seen_at + (a.seen_at - a.since) / 2 + $3::interval
        THEN a.since ELSE now() END
RETURNING file, incarnation, seen_at - since;

-- name: forget_old
DELETE FROM absences WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM absences WHERE seen_at < now() - interval '1 day' ORDER BY seen_at LIMIT $1
    FOR UPDATE SKIP LOCKED);
