-- An upload's rule that stood in for a subscription's counts as stated, so that a "delete after" does not end it.
-- Earlier releases did not record which did, and a miss loses data. So all that may have are marked: the subscription
-- has changed since, or else it may name the rule's store and made fewer rules than it has.
WITH said AS MATERIALIZED (
    -- A sentence may spell a store in up to four words, and with accents, which are not read here.
    SELECT id, rules::text ~ '[^ -~]' AS unread, ARRAY(
        SELECT translate(array_to_string(words[n : n + more], ''), '._-', '')
        FROM jsonb_array_elements(rules) template,
            regexp_split_to_array(upper(coalesce(template ->> 'sentence', template ->> 'rse_expression')), '[^A-Z0-9._-]+') words,
            generate_subscripts(words, 1) n, generate_series(0, 3) more) AS names
    FROM subscriptions)
UPDATE rules r SET by_upload = false
FROM subscriptions s JOIN said USING (id) JOIN matches m ON m.subscription = s.id
WHERE r.by_upload AND NOT r.ended AND (r.did, r.account) = (m.did, s.account)
    AND NOT m.dropped AND (m.due IS NULL OR m.made <> '{}')
    AND (s.updated_at > greatest(s.created_at, r.created_at)
        OR (said.unread OR r.updated_at > r.created_at  -- A drain may have moved it from the store that is named.
            OR translate(upper(r.clauses -> 0 ->> 'expression'), '._-', '') = ANY(said.names))
        AND jsonb_array_length(s.rules) > greatest(
            (SELECT count(*) FROM rules own WHERE own.did = r.did AND NOT own.ended AND own.subscription = s.id),
            (SELECT count(DISTINCT detail) FROM events_of(r.did)
             WHERE kind = 'rule.added' AND actor = 'subscription ' || s.name AND at >= s.created_at)));
