-- name: schedule
-- Asking again does not restart a window, unless it may take other files: in another owner's name, or by newer rights.
-- Nor does the window of an order that was withdrawn go on.
INSERT INTO erasures AS e (did, account, giver, person, cause, stage, due)
VALUES ($1, $2, $3, $4, $5, 'scheduled', catalogue_now() + $6)
ON CONFLICT (did) DO UPDATE SET account = $2, giver = $3, person = $4, cause = $5, serial = excluded.serial, displaced = NULL,
    (stage, due) = (
        SELECT CASE WHEN goes_on THEN e.stage ELSE excluded.stage END, CASE WHEN goes_on THEN e.due ELSE excluded.due END
        FROM (SELECT e.stage = 'window' AND e.account = $2 AND NOT EXISTS (
            SELECT FROM rights_given WHERE account IN (e.account, e.giver) AND serial > e.serial)
            AND NOT EXISTS (SELECT FROM withdrawn_orders WHERE did = e.did AND serial = e.serial) AS goes_on) same)
WHERE e.stage <> 'final' RETURNING catalogue_now() + $6;

-- name: begin
-- Of the rules that 0.2 ended, only `asked_at` has told when.
UPDATE erasures e SET asked_at = catalogue_now(),
    ended = (SELECT coalesce(jsonb_agg(jsonb_build_object('ended_at', e.asked_at) || rule ORDER BY n), '[]')
             FROM jsonb_array_elements(e.ended) WITH ORDINALITY old (rule, n)) || new.ended::jsonb
FROM unnest($1::bigint[], $2::text[]) new (did, ended) WHERE e.did = new.did AND e.did = ANY($1);

-- name: wait
-- The longer it has waited, the less often it is looked at.
UPDATE erasures SET stage = 'waiting', due = catalogue_now() + least(interval '0.5 s' + (catalogue_now() - asked_at) / 20, '10 min')
WHERE did = ANY($1::bigint[]);

-- name: open_window
UPDATE erasures SET stage = 'window', window_from = catalogue_now(), timed_at = catalogue_now(), due = catalogue_now() + $2
WHERE did = ANY($1::bigint[]) AND stage <> 'window' RETURNING did, catalogue_now() + $2;

-- name: note_request
INSERT INTO erasure_requests VALUES ($1) ON CONFLICT DO NOTHING RETURNING true;

-- name: cancel
DELETE FROM erasures e WHERE did = ANY($1::bigint[]) AND stage <> 'final'
RETURNING did, ended, asked_at, (SELECT ARRAY[scope, name] FROM names WHERE id = e.did), displaced::text;

-- name: put_back
INSERT INTO erasures SELECT (jsonb_populate_record(NULL::erasures, displaced::jsonb)).* FROM unnest($1::text[]) displaced
RETURNING did;

-- name: was_erased
SELECT state = 'erased' FROM dids WHERE (scope, name) = ($1, $2) AND state <> 'abandoned';

-- name: expiry
SELECT did, CASE stage WHEN 'scheduled' THEN due ELSE asked_at END FROM erasures WHERE did = ANY($1::bigint[]);

-- name: of_account
SELECT did FROM erasures WHERE account = $1 AND did > $2 AND did >> 48 = $4::int ORDER BY account, did LIMIT $3;

-- name: of_all
SELECT did FROM erasures WHERE $1::int IS NULL AND did > $2 AND did >> 48 = $4::int ORDER BY did LIMIT $3;

-- name: erasing_rules
SELECT uuid, account, did FROM rules
WHERE erases AND NOT ended AND (account, did) > (greatest($1::int, $2::int), $3) AND account <= coalesce($1, 2147483647)
    AND did >> 48 = $5::int
ORDER BY account, did FETCH FIRST $4 ROWS WITH TIES;

-- name: by_rules
SELECT d.scope || ':' || d.name, d.kind::text, a.name, r.expires_at, r.uuid
FROM rules r JOIN dids d ON d.id = r.did JOIN accounts a ON a.id = r.account
WHERE r.uuid = ANY($1::uuid[]) AND r.expires_at IS NOT NULL ORDER BY r.expires_at;

-- name: of_dids
SELECT d.id, d.scope || ':' || d.name AS did, d.kind, a.name AS account, e.cause, e.stage, e.ended,
    CASE e.stage WHEN 'window' THEN window_end(e, $2) ELSE e.due END AS due
FROM erasures e JOIN dids d ON d.id = e.did JOIN accounts a ON a.id = e.account
WHERE e.did = ANY($1::bigint[]) ORDER BY d.id;

-- name: take_rules
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE ORDER BY id FOR NO KEY UPDATE;

-- name: size
SELECT coalesce(sum(files), 0)::bigint, coalesce(sum(bytes), 0)::bigint FROM (
    SELECT files, bytes FROM counters WHERE kind = 'content' AND subject = $1
    UNION ALL SELECT 1, bytes FROM dids WHERE id = $1 AND kind = 'file') parts;

-- name: take_of_account
SELECT did FROM erasures WHERE account = $1 AND stage <> 'final' AND did >> 48 = $3::int
ORDER BY account, did LIMIT $2 FOR UPDATE;
