-- name: repay
DELETE FROM scratch_loans WHERE store = $1 AND (holder = $2 OR until < catalogue_now());

-- name: others
SELECT slots FROM scratch_loans WHERE store = $1;

-- name: lend
INSERT INTO scratch_loans VALUES ($1, $2, $3, catalogue_now() + $4::interval);
