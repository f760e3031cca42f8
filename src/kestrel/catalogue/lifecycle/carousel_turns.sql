-- name: running
SELECT did, id FROM carousels WHERE ended_at IS NULL;

-- name: active
SELECT position, state, dataset, rule, occupies, note, (SELECT store FROM carousels WHERE id = $1) AS store,
    EXISTS (SELECT FROM carousel_datasets WHERE carousel = $1 AND state = 'waiting') AS others_wait
FROM carousel_datasets WHERE carousel = $1 AND state IN ('recalling', 'ready', 'freed', 'leaving') ORDER BY position;

-- name: take
SELECT * FROM carousels WHERE id = $1 AND ended_at IS NULL FOR NO KEY UPDATE;

-- name: ruled
SELECT position, dataset, rule, state, occupies, note FROM carousel_datasets
WHERE carousel = $1 AND position = ANY($2::int[]) AND state IN ('recalling', 'ready', 'freed');

-- name: change
UPDATE carousel_datasets d SET state = new.state, occupies = new.occupies, note = new.note,
    ready_at = coalesce(ready_at, CASE new.state WHEN 'ready' THEN catalogue_now() END),
    freed_at = coalesce(freed_at, CASE new.state WHEN 'leaving' THEN catalogue_now() END)
FROM unnest($1::bigint[], $2::int[], $3::text[], $4::bigint[], $5::text[]) new (carousel, position, state, occupies, note)
WHERE (d.carousel, d.position) = (new.carousel, new.position);

-- name: remains
-- The bytes of a dataset that are yet to leave the store: not what another rule or a cache keeps, nor a last copy
-- that no rule is taking elsewhere.
-- While the ended rule $3 has its locks, a copy may still begin.
-- And those among them that may stay for as long as another rule is stuck, or none is met: see `sparing.spare`.
WITH ours AS MATERIALIZED (SELECT id FROM rules WHERE uuid = $3 AND ended)
SELECT coalesce(sum(size), 0)::bigint, coalesce(sum(size) FILTER (WHERE own IS NOT TRUE AND (
        SELECT bool_or(store < 0) OR NOT bool_or(store = ANY(holders)) FROM locks_of(m.file))), 0)::bigint
FROM members($1) m,
    LATERAL (SELECT bool_or(rule = ANY(ARRAY(SELECT id FROM ours))) AS own, bool_or(rule <> ALL(ARRAY(SELECT id FROM ours))) AS other
             FROM locks_of(m.file) WHERE store = $2) locked,
    LATERAL (SELECT CASE WHEN other THEN 0 WHEN own THEN 1
        WHEN NOT bool_or(state = 'available' AND store <> $2) AND NOT EXISTS (SELECT FROM locks_of(m.file) l WHERE l.store <> $2) THEN 0
        ELSE count(*) FILTER (WHERE store = $2 AND (cached_at > 'epoch') IS NOT TRUE) END AS copies,
        array_agg(store) FILTER (WHERE state = 'available') AS holders FROM replicas_of(m.file)) here,
    LATERAL (SELECT bytes * copies AS size FROM did(m.file) WHERE copies > 0 OFFSET 0) sized;

-- name: shrink
UPDATE carousel_datasets SET occupies = $3, note = $4, state = CASE WHEN $3::bigint = 0 THEN 'gone' ELSE state END
WHERE (carousel, position) = ($1, $2) AND state = 'leaving';

-- name: next
SELECT * FROM carousel_datasets WHERE carousel = $1 AND state = 'waiting' ORDER BY position LIMIT 1;

-- name: end
UPDATE carousels SET ended_at = catalogue_now(), error = NULL WHERE id = $1
    AND NOT EXISTS (SELECT FROM carousel_datasets WHERE carousel = $1 AND state IN ('recalling', 'ready', 'freed', 'leaving'))
RETURNING true;

-- name: occupied
SELECT coalesce(sum(occupies), 0)::bigint FROM carousel_datasets
WHERE carousel = $1 AND state IN ('recalling', 'ready', 'freed', 'leaving');

-- name: resting
SELECT failed_at BETWEEN catalogue_now() - $2::interval AND catalogue_now() FROM carousels WHERE id = $1;

-- name: resize
UPDATE carousel_datasets SET files = $3, bytes = $4 WHERE (carousel, position) = ($1, $2) AND (files, bytes) <> ($3, $4);

-- name: unkept
SELECT count(*) FROM members($1) m
WHERE NOT EXISTS (SELECT FROM locks_of(m.file) WHERE store > 0 AND store <> $2 AND NOT leaving OFFSET 0);

-- name: unsettled
SELECT EXISTS (SELECT FROM above(ARRAY[$1::bigint]) a, LATERAL (SELECT FROM pending WHERE did = a.ancestor LIMIT 1) p);

-- name: is_active
SELECT status = 'active' FROM accounts WHERE id = $1;

-- name: begin
WITH cleared AS (UPDATE carousels SET error = NULL, failed_at = NULL WHERE id = $1 AND error IS NOT NULL)
UPDATE carousel_datasets SET state = 'recalling', rule = $3, occupies = bytes, began_at = catalogue_now()
WHERE (carousel, position) = ($1, $2);

-- name: skip
UPDATE carousel_datasets SET state = 'gone', note = $3, freed_at = catalogue_now() WHERE (carousel, position) = ($1, $2);

-- name: note_refusal
UPDATE carousels SET error = $2, failed_at = catalogue_now() WHERE id = $1 AND ended_at IS NULL;
