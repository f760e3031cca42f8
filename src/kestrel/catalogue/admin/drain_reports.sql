-- name: drain
SELECT destination, started_at, emptied, pass - 1 AS last_pass FROM drains WHERE store = $1;

-- name: remains
-- Rules that cannot be placed come first, since only a person can help those.
SELECT m.cause, m.rule, m.files, m.bytes, m.example, m.refusal, r.uuid, (SELECT name FROM accounts WHERE id = r.account)
FROM drain_remains m LEFT JOIN rules r ON r.id = m.rule WHERE m.store = $1 AND m.pass = $2
ORDER BY m.rule <> 0, r.shortfall IS NULL, r.stuck_since IS NULL, m.files DESC, m.cause, m.rule LIMIT $3;

-- name: stuck_move
SELECT r.id FROM rules r JOIN drain_moves m ON (m.file, m.rule) = (r.did, r.id)
WHERE r.stuck_since IS NOT NULL AND r.announced = 'STUCK' AND m.store = $1 LIMIT 1;

-- name: failing_deletion
-- One that says $2 waits for the verifier. That ends by itself, unless its readings fail.
SELECT error FROM (
    SELECT error, attempts FROM tasks WHERE job = 'reap' AND store = $1 AND holder IS NULL LIMIT 1000) queued
WHERE attempts > 0 AND (error <> $2 OR EXISTS (
    SELECT FROM (SELECT attempts FROM tasks WHERE job = 'probe' AND holder IS NULL LIMIT 1000) readings WHERE attempts > 0))
LIMIT 1;

-- name: failing_archival
SELECT error FROM (SELECT error FROM tasks WHERE job = 'archive' AND store = $1 LIMIT 1000) queued
WHERE error LIKE '% written again, since %' LIMIT 1;
