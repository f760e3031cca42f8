-- name: note_shortfalls
UPDATE rules r SET shortfall = new.reason FROM unnest($1::bigint[], $2::text[]) new (id, reason)
WHERE r.id = new.id AND r.shortfall IS DISTINCT FROM new.reason AND r.ended IS NOT TRUE;
