-- name: take
SELECT * FROM rules WHERE id = $1 AND ended IS NOT TRUE FOR NO KEY UPDATE;

-- name: set_terms
UPDATE rules SET account = $2, clauses = $3::text::jsonb, grouping = $4, weight = $5, source_expression = $6,
    activity = $7, priority = $8, locked = $9, purge = $10, comment = $11, notify = $12, meta = $13, updated_at = catalogue_now(),
    erases = erases AND account = $2,
    clause_ends = CASE WHEN cardinality(clause_ends) = jsonb_array_length($3::text::jsonb) THEN clause_ends END,
    by_upload = by_upload AND clauses = $3::text::jsonb, worded_at = CASE WHEN $14 THEN catalogue_now() ELSE worded_at END
WHERE id = $1;

-- name: take_with_clause_due
SELECT *, least(catalogue_now(), wall_now() - wall_ahead) AS now FROM rules
WHERE earliest(clause_ends) <= catalogue_now() AND coalesce(earliest(clause_ends) + wall_ahead <= wall_now(), true)
    AND clause_ends IS NOT NULL AND NOT locked AND NOT ended
    AND id >> 48 = $1::int AND in_share(ARRAY[id], $2, $3)
    AND NOT EXISTS (SELECT FROM hearings WHERE away AND needs_cell(did, cell))
ORDER BY earliest(clause_ends) LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED;

-- name: keep_clause_ends
UPDATE rules SET clause_ends = CASE WHEN earliest($2) IS NOT NULL THEN $2::timestamptz[] END WHERE id = $1;

-- name: set_stores
UPDATE rules SET stores = $2, moves = $3::text::jsonb, shortfall = $4, updated_at = catalogue_now() WHERE id = $1;

-- name: set_paused
UPDATE rules SET paused = $2, updated_at = catalogue_now() WHERE id = $1;

-- name: shortfall
SELECT shortfall FROM rules WHERE id = $1;

-- name: locks_of
SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'rule' AND subject = $1;

-- name: kind
SELECT kind FROM did($1);
