-- An upload's rule that stood in for a subscription's counts as stated, so that a "delete after" does not end it.
-- Before 0.3 nothing recorded which did. 0400 guessed, and a miss loses data. This takes all that can have.
CREATE TEMPORARY TABLE doubtful ON COMMIT DROP AS
WITH removed (until) AS MATERIALIZED (
    -- A subscription that was removed leaves a gap among the ids, and an event, which may have been trimmed.
    SELECT CASE WHEN (SELECT count(*) FROM subscriptions) < pg_sequence_last_value('subscriptions_id_seq') THEN greatest(
        coalesce((SELECT at FROM event_batches ORDER BY tx, last_id LIMIT 1), 'infinity'),
        (SELECT max(at) FROM event_batches WHERE words ? 'subscription.removed')) END),
uploads (did, account) AS (
    SELECT did, account FROM rules WHERE by_upload AND NOT ended
    UNION SELECT did, (rule ->> 'account')::int FROM erasures, jsonb_array_elements(ended) rule WHERE rule @> '{"by_upload": true}'),
old AS MATERIALIZED (  -- The collections that 0.3 found, or all if it never ran.
    SELECT did, account, created_at FROM uploads JOIN dids d ON d.id = did
    WHERE kind <> 'file' AND created_at <= (SELECT coalesce(nullif(applied_at, (SELECT applied_at FROM migrations WHERE name = '0482_readings')), 'infinity')
        FROM migrations WHERE name = '0400_uploads_that_stood_in'))
SELECT did FROM old WHERE did IN (SELECT did FROM matches)
UNION SELECT did FROM old WHERE created_at <= (SELECT until FROM removed)
-- 0.2 forgot a match that had some of its rules and waited for others, if the subscription was off at its next try.
UNION SELECT did FROM old JOIN subscriptions s USING (account)
WHERE jsonb_array_length(s.rules) > 1 AND did >= s.first_did AND old.created_at <= greatest(s.updated_at, s.expires_at)
    AND (s.updated_at > s.created_at OR s.expires_at IS NOT NULL);

UPDATE rules SET by_upload = false WHERE by_upload AND NOT ended AND did IN (SELECT did FROM doubtful);

-- A "delete after" that has ended such a rule should have waited for it. With no giver it lapses, and the rule comes back.
WITH marked AS (
    UPDATE erasures e SET giver = CASE WHEN cause = 'delete after' THEN 0 ELSE giver END, ended = (
        SELECT jsonb_agg(rule || '{"by_upload": false}' ORDER BY n) FROM jsonb_array_elements(e.ended) WITH ORDINALITY old (rule, n))
    WHERE ended @> '[{"by_upload": true}]' AND did IN (SELECT did FROM doubtful) RETURNING account, giver)
INSERT INTO order_reviews (account) SELECT DISTINCT account FROM marked WHERE giver = 0;
