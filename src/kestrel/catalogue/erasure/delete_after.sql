-- name: take_on
SELECT * FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended AND erases ORDER BY id FOR NO KEY UPDATE;

-- name: among
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND erases ORDER BY order_serial;

-- name: disarm
UPDATE rules SET erases = false WHERE id = ANY($1::bigint[]);

-- name: add_ended
UPDATE erasures e SET ended = e.ended || new.ended::jsonb
FROM unnest($1::bigint[], $2::text[]) new (did, ended) WHERE e.did = new.did AND e.did = ANY($1) AND stage <> 'final';

