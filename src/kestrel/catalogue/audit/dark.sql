-- name: sight
-- A file that was dealt with after this dump was taken is no news.
INSERT INTO dark_files AS d (store, key, path, first_dump, last_dump)
SELECT $1::int, md5(path)::uuid, path, $3::bigint, $3 FROM unnest($2::text[]) path
ON CONFLICT (store, key) DO UPDATE SET last_dump = $3, unseen = false, one_list = d.one_list AND d.state < 'deleted',
    first_dump = CASE WHEN d.state < 'deleted' AND NOT d.unseen THEN d.first_dump ELSE $3 END,
    second_dump = CASE WHEN d.state < 'deleted' THEN d.second_dump END,
    approved_at = CASE WHEN d.state < 'deleted' THEN d.approved_at END,
    state = CASE WHEN d.state < 'deleted' THEN d.state ELSE 'sighted' END
WHERE d.state < 'deleted' OR d.changed_at < $4;

-- name: confirm
-- Whoever sends a dump says when it was taken. Only a replica that was written after one of the two, and that the other
-- shows, proves that they are two lists.
WITH firsts AS MATERIALIZED (
    SELECT first.id, NOT coalesce(this.shows_until > greatest(first.latest, first.shows_until)
        OR first.shows_until > greatest(this.latest, this.shows_until), false) AS one_list
    FROM dumps first, dumps this WHERE first.store = $1 AND this.id = $3
        AND greatest(this.earliest - first.latest, first.earliest - this.latest) >= greatest($4::interval, '1 microsecond'))
UPDATE dark_files d SET second_dump = $3, one_list = (SELECT one_list FROM firsts WHERE id = d.first_dump),
    state = CASE WHEN d.state IN ('suspected', 'held') THEN 'confirmed' ELSE d.state END
WHERE d.store = $1 AND d.key = ANY(ARRAY(SELECT md5(unnest($2::text[]))::uuid)) AND NOT d.unseen AND d.state::text <> 'adopted'
    AND (SELECT d.second_dump IS NULL OR (d.one_list AND NOT one_list AND d.state < 'condemned')
         FROM firsts WHERE id = d.first_dump);

-- name: reset_unseen
UPDATE dark_files SET state = 'sighted', unseen = true, second_dump = NULL, approved_at = NULL, note = NULL
WHERE store = $1 AND state < 'deleting' AND last_dump <> $2;

-- name: forget_registered
-- A row that is locked is being looked at by an auditor, which will find the path claimed.
DELETE FROM dark_files WHERE store = $1 AND key = ANY(ARRAY(
    SELECT key FROM dark_files WHERE store = $1 AND key = ANY(ARRAY(SELECT md5(unnest($2::text[]))::uuid))
    FOR UPDATE SKIP LOCKED));

-- name: note_refusal
INSERT INTO refused_registrations SELECT id, catalogue_clock() FROM stores WHERE id = $1
ON CONFLICT (store) DO UPDATE SET at = excluded.at;

-- name: last_refusal
SELECT at FROM refused_registrations WHERE store = $1;

-- name: any_unsought
SELECT EXISTS (SELECT FROM losses WHERE outcome = 'lost' AND NOT sought);

-- name: take_unsought
UPDATE losses SET sought = true WHERE id = ANY(ARRAY(
    SELECT id FROM losses WHERE outcome = 'lost' AND NOT sought AND in_share(ARRAY[file], $2, $3)
    ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING file;

-- name: names_and_sizes
SELECT name, bytes FROM dids_of($1::bigint[]);

-- name: sight_again
WITH alike AS MATERIALIZED (
    SELECT d.store, d.key FROM unnest($1::text[], $2::bigint[]) f (name, bytes) JOIN dark_files d
        ON name_in_path(d.path) = ANY(ARRAY[name_in_path(f.name), replace(left(f.name, 200), '/', '~')])
    WHERE d.state < 'deleting' AND coalesce(d.bytes, f.bytes) = f.bytes
    ORDER BY d.store, d.key FOR UPDATE OF d)
UPDATE dark_files d SET state = 'sighted' FROM alike WHERE (d.store, d.key) = (alike.store, alike.key);

-- name: stores_to_clean
SELECT id FROM stores s
WHERE EXISTS (SELECT FROM dark_files WHERE store = s.id AND state = ANY(CASE WHEN $1 OR NOT can_delete
        THEN '{sighted,confirmed}' ELSE '{sighted,confirmed,condemned,deleting}' END::dark_state[]))
    AND NOT EXISTS (SELECT FROM dumps WHERE store = s.id AND state = 'judging');

-- name: not_probing
SELECT id FROM unnest($1::int[]) s (id) WHERE NOT EXISTS (SELECT FROM probes WHERE store = s.id AND dump IS NOT NULL);

-- name: page
SELECT key, path, first_dump, second_dump, approved_at, unseen, bytes, modified FROM dark_files
WHERE store = $1 AND state = $2 AND key > $3 ORDER BY key LIMIT $4;

-- name: hold
SELECT key, path, state, first_dump, second_dump, approved_at, unseen, bytes, modified FROM dark_files
WHERE store = $1 AND key = ANY($2::uuid[]) ORDER BY key FOR UPDATE;

-- name: dump_dates
SELECT id, greatest(latest, shows_until) FROM dumps WHERE id = ANY($1::bigint[]);

-- name: forget
DELETE FROM dark_files d USING unnest($1::int[], $2::uuid[]) old (store, key)
WHERE (d.store, d.key) = (old.store, old.key) AND d.store = ANY($1) AND d.key = ANY($2);

-- name: change
UPDATE dark_files d SET state = new.state, bytes = coalesce(new.bytes, d.bytes), note = new.note, changed_at = catalogue_now(),
    second_dump = CASE WHEN new.state <> 'suspected' THEN d.second_dump END, modified = coalesce(new.modified, d.modified),
    unseen = d.unseen OR afresh, approved_at = CASE WHEN NOT afresh THEN d.approved_at END
FROM unnest($1::int[], $2::uuid[], $3::dark_state[], $4::bigint[], $5::text[], $6::timestamptz[], $7::bool[])
    new (store, key, state, bytes, note, modified, afresh)
WHERE (d.store, d.key) = (new.store, new.key) AND d.store = ANY($1) AND d.key = ANY($2);

-- name: available
SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = $1::int AND part = 0;

-- name: review
-- One statement, so that it sees each dump whole or not at all. The other cells have $6 replicas there.
-- A path for which the store has given an error counts as dark, and is not waited for.
WITH survey AS MATERIALIZED (
    SELECT count(*) FILTER (WHERE state = 'sighted' AND note IS NULL) AS unprobed,
        count(*) FILTER (WHERE approved_at IS NULL) > greatest($3::bigint, $2::float8 * (
            SELECT coalesce(sum(files), 0) + $6::bigint FROM counters WHERE kind = 'stored' AND subject = $1::int AND part = 0)) AS too_many
    FROM dark_files WHERE store = $1 AND state < 'deleted'),
reviewed AS (
    UPDATE dark_files SET state = CASE WHEN too_many OR one_list THEN 'held' ELSE 'condemned' END::dark_state,
        note = CASE WHEN too_many THEN $4::text WHEN one_list THEN $5::text END, changed_at = catalogue_now()
    FROM survey WHERE store = $1 AND state = 'confirmed' AND unprobed <= $3
        AND NOT EXISTS (SELECT FROM dumps WHERE store = $1 AND state = 'judging')
        AND NOT EXISTS (SELECT FROM probes WHERE store = $1 AND dump IS NOT NULL)
    RETURNING note)
SELECT note, count(*) FROM reviewed WHERE note IS NOT NULL GROUP BY note;

-- name: approve
WITH held AS (SELECT count(*) AS files FROM dark_files WHERE store = $1 AND state = 'held'),
approved AS (
    UPDATE dark_files SET state = 'condemned', approved_at = catalogue_now(), changed_at = catalogue_now(), note = NULL
    WHERE store = $1 AND state = 'held' AND (SELECT files FROM held) = $2)
SELECT files FROM held;
