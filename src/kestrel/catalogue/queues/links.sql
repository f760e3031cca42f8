-- name: trip
INSERT INTO broken_links (source, destination, error, of_recall) VALUES ($1, $2, $3, $4)
ON CONFLICT (source, destination) DO UPDATE SET failed_at = catalogue_now(), error = $3, of_recall = $4, on_trial = false;

-- name: put_on_trial
UPDATE broken_links SET on_trial = true WHERE (source, destination) IN (SELECT * FROM unnest($1::int[], $2::int[]));

-- name: reset
DELETE FROM broken_links WHERE (source, destination) IN (SELECT * FROM unnest($1::int[], $2::int[]))
RETURNING source, destination;

-- name: stall
INSERT INTO stalled_links SELECT * FROM unnest($1::int[], $2::int[], $3::smallint[])
ON CONFLICT (source, destination) DO UPDATE SET stall = excluded.stall;

-- name: end_stall
DELETE FROM stalled_links WHERE (source, destination) IN (SELECT * FROM unnest($1::int[], $2::int[]));

-- name: hold_caps
WITH held AS (
    INSERT INTO link_caps AS c SELECT md5(name)::uuid, catalogue_clock() FROM unnest($1::text[]) name
    ON CONFLICT (cap) DO UPDATE SET free_at = c.free_at RETURNING cap, free_at - catalogue_clock() AS owed)
SELECT name, greatest(extract(epoch FROM owed)::float8, 0)
FROM unnest($1::text[]) name JOIN held ON cap = md5(name)::uuid;

-- name: save_caps
WITH unused AS (
    DELETE FROM link_caps WHERE cap = ANY(ARRAY(
        SELECT cap FROM link_caps WHERE free_at < catalogue_now() - interval '1 day'
            AND cap NOT IN (SELECT md5(name)::uuid FROM unnest($1::text[]) name) FOR UPDATE SKIP LOCKED)))
UPDATE link_caps SET free_at = catalogue_clock() + make_interval(secs => least(owed, 1e9))
FROM unnest($1::text[], $2::float8[]) new (name, owed) WHERE cap = md5(name)::uuid;
