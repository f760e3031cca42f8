-- name: forget_outdated
DELETE FROM absences a USING unnest($1::bigint[], $2::bigint[], $3::timestamptz[]) good (file, incarnation, at)
WHERE (a.file, a.incarnation) = (good.file, good.incarnation) AND a.file = ANY($1)
    AND good.at BETWEEN a.seen_at AND catalogue_now();

-- name: note
INSERT INTO absences AS a (file, incarnation) SELECT * FROM unnest($1::bigint[], $2::bigint[])
ON CONFLICT (file, incarnation) DO UPDATE SET seen_at = catalogue_now(),
    since = CASE WHEN catalogue_now() BETWEEN a.since AND a.seen_at + (a.seen_at - a.since) / 2 + $3::interval
        THEN a.since + greatest(catalogue_now() - a.seen_at - $4::interval, '0') ELSE catalogue_now() END
RETURNING file, incarnation, seen_at - since;

-- name: forget_old
DELETE FROM absences WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM absences WHERE seen_at < catalogue_now() - interval '1 day' ORDER BY seen_at LIMIT $1
    FOR UPDATE SKIP LOCKED);
