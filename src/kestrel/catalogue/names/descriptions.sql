-- name: give_guids
SELECT give_guids($1::bigint[], $2::uuid[]);

-- name: guids
SELECT id, guid FROM dids_of($1::bigint[]);
