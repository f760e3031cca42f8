-- name: counted
SELECT from_empty, first_at, last_at FROM usage_counts WHERE kind = $1;

-- name: largest
-- With those that have nothing now, and had something since $3.
SELECT name, coalesce(max(bytes) FILTER (WHERE until = 'infinity'), 0) FROM usage_spans
WHERE kind = $1 AND store = $2 AND name > '' AND until >= $3 GROUP BY name ORDER BY 2 DESC, 1 LIMIT $4;

-- name: held
SELECT wanted.name, array_agg(coalesce(files, 0) ORDER BY day), array_agg(coalesce(bytes, 0) ORDER BY day)
FROM unnest($3::text[]) WITH ORDINALITY wanted (name, n) CROSS JOIN unnest($4::timestamptz[]) WITH ORDINALITY ends (at, day)
    LEFT JOIN LATERAL (
        SELECT since, files, bytes FROM usage_spans
        WHERE (kind, store, name) = ($1, $2, wanted.name) AND until >= at ORDER BY until LIMIT 1) span ON since < at
GROUP BY n, wanted.name ORDER BY n;

-- name: on_record
SELECT EXISTS (SELECT FROM usage_spans WHERE (kind, store, name) = ($1, '', $2)) OR CASE $1::text
    WHEN 'store' THEN EXISTS (SELECT FROM stores WHERE name = $2)
    WHEN 'account' THEN EXISTS (SELECT FROM accounts WHERE name = $2)
    ELSE EXISTS (SELECT FROM scopes WHERE name = $2) END;

-- name: accounts_at
SELECT (SELECT name FROM accounts WHERE id = subject), sum(files)::bigint, sum(bytes)::bigint FROM counters
WHERE kind IN ('usage', 'held', 'fresh') AND part = $1 GROUP BY subject HAVING sum(files) > 0;

-- name: first_day
SELECT min(day) FROM traffic_days;

-- name: from_one_source
-- This or the next opens the three after them. With an arrow in $5 the rows are named for their links.
WITH chosen AS (
    SELECT coalesce(source || $5::text || destination, activity) AS name, day, files, bytes, failed FROM traffic_days
    WHERE day = ANY($1::date[]) AND source = $2
        AND ($3::text IS NULL OR destination = $3) AND ($4::text IS NULL OR activity = $4))

-- name: from_each_source
WITH chosen AS (
    SELECT source || $5::text || destination AS name, day, files, bytes, failed FROM traffic_days
    WHERE day = ANY($1::date[]) AND source <> coalesce($2::text, '')
        AND ($3::text IS NULL OR destination = $3) AND ($4::text IS NULL OR activity = $4))

-- name: busiest
SELECT name, sum(bytes)::bigint, sum(failed)::bigint FROM chosen
GROUP BY name ORDER BY CASE WHEN $6 THEN sum(failed) END DESC, 2 DESC, 1 LIMIT $7;

-- name: carried_in_all
SELECT '', day, sum(files)::bigint, sum(bytes)::bigint, sum(failed)::bigint FROM chosen GROUP BY day;

-- name: carried_for
SELECT name, day, sum(files)::bigint, sum(bytes)::bigint, sum(failed)::bigint FROM chosen
WHERE name IN (SELECT unnest($6::text[])) IS TRUE GROUP BY name, day;

-- name: carried_on
SELECT link.source || $5::text || link.destination, carried.*
FROM unnest($2::text[], $3::text[]) link (source, destination), LATERAL (
    SELECT day, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes, sum(failed)::bigint AS failed FROM traffic_days
    WHERE day = ANY($1::date[]) AND (source, destination) = (link.source, link.destination)
        AND ($4::text IS NULL OR activity = $4) GROUP BY day) carried;
