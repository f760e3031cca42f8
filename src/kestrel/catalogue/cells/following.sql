-- name: revision
SELECT revision FROM this_cell;

-- name: place
SELECT revision, mark FROM this_cell;

-- name: parted_from
SELECT $2 <> CASE WHEN revision = $1 THEN mark ELSE (SELECT follows FROM grid_changes WHERE revision = $1 + 1 LIMIT 1) END
FROM this_cell;

-- name: changes
-- Whole revisions, from that one on, up to the one in which the changes reach the number $2.
SELECT revision, relation, to_jsonb(c)::text FROM grid_changes c
WHERE revision BETWEEN $1 AND (
    SELECT max(revision) FROM (SELECT revision FROM grid_changes WHERE revision >= $1 ORDER BY revision LIMIT $2) page)
ORDER BY revision, step;

-- name: begin
-- It takes turns with any other follower.
SELECT set_config('kestrel.following', 'on', true) FROM grid_version FOR UPDATE;

-- name: end
SELECT set_config('kestrel.following', '', true);

-- name: enter
SELECT enter_revision($1);

-- name: mark
UPDATE this_cell SET mark = $1;

-- name: trim
DELETE FROM grid_changes WHERE revision <= $1 AND at < catalogue_now() - $2::interval;

-- name: forget_reports
UPDATE stores SET reported_capacity = NULL, reported_at = NULL, report_problem = NULL WHERE id = ANY($1::int[]);

-- name: begin_pass
UPDATE drains SET after_file = 0, pass = pass + 2, pass_from = catalogue_now(), emptied = false WHERE store = $1;

-- name: begin_walk
UPDATE subscriptions SET first_did = CASE WHEN retroactive THEN 0 ELSE first_did END,
    next_did = CASE WHEN retroactive THEN 0 ELSE first_did END WHERE id = $1;

-- name: date_heirs
-- As in cell 0: by the clock, with the grid held. So they come after earlier heirs, and after each rule that lacked them.
UPDATE stores SET heirs_at = catalogue_clock() WHERE id = $1;

-- name: keep_date_of_heirs
UPDATE former_stores SET heirs_at = $2 WHERE id = $1;
