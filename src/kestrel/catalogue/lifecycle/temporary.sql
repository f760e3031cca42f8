-- name: declare
INSERT INTO temporary_copies (file, store, rule, witness)
SELECT * FROM unnest($1::bigint[], $2::int[], $3::bigint[], $4::bigint[])
ON CONFLICT (file, store) DO UPDATE
SET rule = excluded.rule, witness = excluded.witness, left_at = excluded.left_at, incarnation = NULL;

-- name: made
UPDATE temporary_copies t SET incarnation = new.incarnation
FROM unnest($1::bigint[], $2::int[], $3::bigint[], $4::bigint[], $5::timestamptz[], $6::bigint[])
    new (file, store, rule, witness, began, incarnation)
WHERE (t.file, t.store, t.rule, t.witness) = (new.file, new.store, new.rule, new.witness)
    AND t.left_at <= new.began AND t.incarnation IS NULL;

-- name: witnesses
SELECT t.file, t.incarnation, witness, left_at, catalogue_clock()
FROM unnest($1::bigint[], $2::bigint[]) asked (file, incarnation),
    LATERAL (SELECT * FROM temporary_copies WHERE file = asked.file AND incarnation = asked.incarnation OFFSET 0) t,
    LATERAL (SELECT store FROM replicas_of(t.file) WHERE incarnation = witness AND state = 'available' OFFSET 0) tape
WHERE NOT EXISTS (SELECT FROM suspicions s WHERE (s.file, s.store) = (t.file, tape.store) OFFSET 0)
    AND NOT EXISTS (SELECT FROM probes p WHERE (p.store, p.file) = (tape.store, t.file) OFFSET 0)
    AND NOT EXISTS (SELECT FROM outages o WHERE (o.file, o.incarnation) = (t.file, witness) OFFSET 0);

-- name: forget_old
DELETE FROM temporary_copies WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM temporary_copies WHERE left_at < catalogue_now() - $1::interval FOR UPDATE SKIP LOCKED));
