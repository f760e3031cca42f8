-- name: uncounted
SELECT wall_clock() - catalogue_clock() + unreached, reached_until < catalogue_now() IS NOT TRUE FROM clock;

-- name: needed
-- Those of the cells $1 that some DID here needs, each with the revision that both should have by now.
WITH needed AS (
    SELECT id FROM unnest($1::int[]) id
    WHERE needs_cell((SELECT collection FROM parts WHERE cell = id ORDER BY cell, collection LIMIT 1), id)),
forgotten AS (DELETE FROM hearings WHERE cell NOT IN (TABLE needed))
SELECT id, coalesce((SELECT revision FROM hearings WHERE cell = id), 0) FROM needed;

-- name: note
-- Without $2, the cell is away.
WITH ended AS (
    INSERT INTO silences SELECT cell, tstzrange(at, catalogue_now()) FROM hearings
    WHERE cell = $1 AND $2::interval IS NOT NULL AND at < catalogue_now() - $4::interval
        AND (away OR $2 > uncounted + $5::interval))
INSERT INTO hearings AS h VALUES ($1, catalogue_now(), $2 IS NULL, $2, $3)
ON CONFLICT (cell) DO UPDATE SET at = CASE WHEN excluded.away THEN h.at ELSE excluded.at END, away = excluded.away,
    uncounted = coalesce($2, h.uncounted), revision = $3;

-- name: needs
SELECT cell, away, uncounted, needing FROM (
    SELECT cell, array_agg(did) AS needing FROM unnest($2::int[]) cell, unnest($1::bigint[]) did
    WHERE needs_cell(did, cell) GROUP BY cell) needed
LEFT JOIN hearings USING (cell);

-- name: subscriptions_changed
-- By a person, after the revision $1.
SELECT EXISTS (SELECT FROM grid_changes WHERE revision > $1 AND relation = 'subscriptions'
                   AND becomes -> 'updated_at' IS DISTINCT FROM was -> 'updated_at');
