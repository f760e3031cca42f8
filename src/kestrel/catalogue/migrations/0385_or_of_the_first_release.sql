-- In 0.1 an "or" always joined just the places beside it. No wording says that today, so a catalogue that comes straight
-- from 0.1 has it noted beside each such sentence.
UPDATE subscriptions SET rules = (
    SELECT jsonb_agg(CASE WHEN rule ->> 'sentence' ~* '\mor\M' THEN rule || '{"or_binds_first": true}' ELSE rule END ORDER BY position)
    FROM jsonb_array_elements(rules) WITH ORDINALITY listed (rule, position))
WHERE rules <> '[]' AND now() = (SELECT applied_at FROM migrations WHERE name = '0008_orders');
