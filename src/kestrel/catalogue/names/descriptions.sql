-- name: give_guids
SELECT give_guids($1::bigint[], $2::uuid[]);

-- name: guid
SELECT guid FROM did($1);
