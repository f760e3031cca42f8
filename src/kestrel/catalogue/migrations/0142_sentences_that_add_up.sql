-- In 0.1 a sentence's clauses always added up, and none borrowed another's medium. A catalogue that comes straight
-- from 0.1 has its subscriptions reworded to say so: each later clause gets "plus" before it, and "anywhere" after its number.
UPDATE subscriptions SET rules = (
    SELECT jsonb_agg(coalesce(jsonb_set(rule, '{sentence}', to_jsonb(regexp_replace(
        rule ->> 'sentence',
        '(?:\s*[,;]\s*|\s+(?:and|plus)\s+)(?:(?:and|plus)\s+)?(?:keep\s+)?'
        '(one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|an?|another|\d+)'
        '(\s+(?:copy|copies|replicas?))?(?:\s+anywhere)?(?=\s|[,;.]|$)',
        ', plus \1\2 anywhere', 'gi'))), rule) ORDER BY position)
    FROM jsonb_array_elements(rules) WITH ORDINALITY listed (rule, position))
WHERE rules <> '[]' AND now() = (SELECT applied_at FROM migrations WHERE name = '0008_orders');
