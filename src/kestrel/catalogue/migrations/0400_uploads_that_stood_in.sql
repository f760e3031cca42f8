-- An upload's rule that stood in for a subscription's counts as stated, so that a "delete after" does not end it.
-- Earlier releases did not record which did. Its subscription names the store, and made fewer rules than it has.
UPDATE rules r SET by_upload = false
FROM subscriptions s JOIN matches m ON m.subscription = s.id
WHERE r.by_upload AND NOT r.ended AND (r.did, r.account) = (m.did, s.account)
    AND NOT m.dropped AND (m.due IS NULL OR m.made <> '{}')
    AND EXISTS (
        SELECT FROM jsonb_array_elements(s.rules) template
        WHERE upper(r.clauses -> 0 ->> 'expression') = ANY(
            regexp_split_to_array(upper(coalesce(template ->> 'sentence', template ->> 'rse_expression')), '\.*([^A-Z0-9._-]|$)')))
    AND jsonb_array_length(s.rules) > greatest(
        (SELECT count(*) FROM rules own WHERE own.did = r.did AND NOT own.ended AND own.subscription = s.id),
        (SELECT count(*) FROM events_of(r.did) WHERE kind = 'rule.added' AND actor = 'subscription ' || s.name));
