-- Version 0.1 did not note which rules a waiting match had made. The history has what each of them asked for.
ALTER TABLE matches ADD stated text[] NOT NULL DEFAULT '{}';

UPDATE matches m SET stated = ARRAY(
    SELECT substring(detail FROM '^(.*) for ') FROM events_of(m.did)
    WHERE kind = 'rule.added' AND actor = 'subscription ' || (SELECT name FROM subscriptions WHERE id = m.subscription)
        AND at < (SELECT applied_at FROM migrations WHERE name = '0013_sentences'))
WHERE due IS NOT NULL AND error IS NOT NULL;
