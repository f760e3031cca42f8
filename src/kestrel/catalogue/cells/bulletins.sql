-- name: post
WITH posted AS (
    INSERT INTO bulletins SELECT $1::int, wall_now(), $2, $4 FROM set_config('synchronous_commit', 'off', true)
    ON CONFLICT (cell) DO UPDATE SET posted_at = excluded.posted_at, news = excluded.news, head = excluded.head)
SELECT coalesce(sum(busy), 0), coalesce(sum((led -> $1::text -> 0)::float8), 0), coalesce(sum((led -> $1::text -> 1)::float8), 0)
FROM workers WHERE role = 'api' AND seen_at > (SELECT catalogue_now() - make_interval(secs => $3));

-- name: recent
SELECT cell, news, age FROM bulletins, LATERAL (SELECT (SELECT wall_clock()) - posted_at) since (age)
WHERE age BETWEEN '0' AND make_interval(secs => $1);

-- name: last_head
SELECT head FROM bulletins WHERE cell = $1;

-- name: note_led
UPDATE workers SET led = $2 FROM set_config('synchronous_commit', 'off', true) WHERE id = $1;
