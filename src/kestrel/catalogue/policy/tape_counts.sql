-- name: choices
SELECT min(stores) FROM placements WHERE rule = $1
GROUP BY cardinality(stores), ARRAY(SELECT store FROM unnest(stores) store WHERE store = ANY($2::int[]) ORDER BY 1);

-- name: put
UPDATE rules SET tapes = $2, updated_at = catalogue_now() WHERE id = $1;

-- name: note_extra
INSERT INTO extra_tapes (rule, due) SELECT unnest($1::bigint[]), catalogue_now() + $2::interval
ON CONFLICT (rule) DO UPDATE SET seen = true WHERE NOT extra_tapes.seen;

-- name: doubt_extra
UPDATE extra_tapes SET seen = false WHERE rule = $1 AND seen;

-- name: any_due
SELECT true FROM extra_tapes WHERE due <= catalogue_now() ORDER BY due LIMIT 1;

-- name: take_due
-- A walk that is under way may yet see an extra tape.
WITH due AS MATERIALIZED (
    SELECT rule, seen AND EXISTS (SELECT FROM rules r WHERE r.id = x.rule AND NOT ended) AS seen,
        EXISTS (SELECT FROM pending p WHERE p.rule = x.rule) AS walking
    FROM extra_tapes x WHERE due <= catalogue_now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED),
dropped AS (DELETE FROM extra_tapes WHERE rule = ANY(ARRAY(SELECT rule FROM due WHERE NOT (seen OR walking)))),
put_off AS (
    UPDATE extra_tapes SET due = catalogue_now() + least(greatest(catalogue_now() - since, $2::interval), $3::interval)
    WHERE rule = ANY(ARRAY(SELECT rule FROM due WHERE seen OR walking)))
SELECT rule FROM due WHERE seen AND NOT walking;
