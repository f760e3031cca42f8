-- name: close
-- Setting the revision makes each connection that is open look again.
UPDATE this_cell SET restored_with = $1, restored_to = $2, revision = revision;

-- name: close_now
UPDATE this_cell SET restored_with = ARRAY[id], restored_to = wall_clock(), revision = revision
WHERE restored_with IS NULL;

-- name: closure
SELECT restored_with, restored_to FROM this_cell WHERE restored_with IS NOT NULL;

-- name: open
-- The mending has made a revision, and all the orders that it has brought here are of earlier ones.
WITH noted AS (
    UPDATE restores SET first_serial = revision << 32 FROM this_cell WHERE restored_with IS NOT NULL AND NOT compared),
-- These may have reached their homes since the backup.
unsummed AS (DELETE FROM read_batches USING this_cell WHERE restored_with IS NOT NULL),
travelling AS (DELETE FROM travelling_reads USING this_cell WHERE restored_with IS NOT NULL)
UPDATE this_cell SET restored_with = NULL, restored_to = NULL WHERE restored_with IS NOT NULL;

-- name: note_places
UPDATE cells c SET servers = new.servers, database = new.database, system = new.system
FROM unnest($1::int[], $2::text[], $3::text[], $4::text[]) new (id, servers, database, system)
WHERE c.id = new.id AND (c.servers, c.database, c.system) <> (new.servers, new.database, new.system);

-- name: last_ids
-- For each cell's first id, the highest of its DIDs and of its rules that are here.
SELECT (SELECT coalesce(max(id), 0) FROM last_ids(first + 1, first + (1::bigint << 48) - 1, 1)),
    (SELECT coalesce(max(id), 0) FROM rules WHERE id > first AND id < first + (1::bigint << 48))
FROM unnest($1::bigint[]) WITH ORDINALITY each (first, n) ORDER BY n;

-- name: pass_ids
SELECT setval(sequence, used)
FROM (VALUES (pg_get_serial_sequence('dids', 'id'), $1::bigint), (pg_get_serial_sequence('rules', 'id'), $2::bigint)) each (sequence, used)
WHERE used >= nextval(sequence);

-- name: early_names
SELECT file, scope, name FROM early_paths WHERE file > $1 ORDER BY file LIMIT $2;

-- name: names
SELECT page.id, d.scope, d.name
FROM this_cell here, page_of_ids($1::bigint + 1, (here.id + 1::bigint << 48) - 1, $2) page, did(page.id) d ORDER BY page.id;

-- name: rule_ids
SELECT uuid FROM stated_rules WHERE uuid > $1 ORDER BY uuid LIMIT $2;

-- name: leave_gap
DELETE FROM grid_changes;
SELECT enter_revision(greatest(revision, next_serial() >> 32) + 1000) FROM this_cell;
SELECT setval(pg_get_serial_sequence(name, 'id'), greatest(used, nextval(pg_get_serial_sequence(name, 'id'))))
FROM (VALUES ('accounts', (SELECT max(id) FROM accounts)), ('subscriptions', (SELECT max(id) FROM subscriptions)),
    ('stores', greatest((SELECT max(id) FROM stores), (SELECT max(id) FROM former_stores)))) each (name, used);

-- name: add_cells
INSERT INTO cells SELECT * FROM unnest($1::int[], $2::text[], $3::text[], $4::text[], $5::bool[], $6::bool[]);

-- name: drop_decided
-- Requests whose rules have come back from another cell's part.
DELETE FROM rule_requests q WHERE EXISTS (SELECT FROM rules WHERE uuid = q.uuid OFFSET 0)
    OR EXISTS (SELECT FROM stated_rules WHERE uuid = q.uuid OFFSET 0);
