-- In 0.1 a sentence's clauses always added up, none borrowed another's medium, and a lifetime was for them all, wherever
-- it stood. A catalogue that comes straight from 0.1 has its subscriptions reworded to say so: each later clause gets
-- "plus" before it and "anywhere" after its number, and the lifetime goes last, after a comma.
CREATE FUNCTION reworded_sentence(said text) RETURNS text LANGUAGE plpgsql STRICT AS $$
DECLARE
    joint text := '(?:\s*[,;]\s*|\s+(?:and|plus)\s+)(?:(?:and|plus)\s+)?';
    counting text := 'one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|an?|another';
    span text := 'for\s+((?:(?:' || counting || ')\s+|\d+(?:\.\d+)?\s*)'
        '(?:ms|s|sec|seconds?|min|minutes?|h|hours?|d|days?|w|weeks?|months?|y|years?))(?=\s|[,;]|$)';
    whole text := regexp_replace(said, '^\s+|\s*\.?\s*$', '', 'g');
    lifetime text := (regexp_match(whole, '(?:^|[\s,;])' || span, 'i'))[1];
BEGIN
    -- Words that may be part of a place's name stay where they are, since no rule must gain an end.
    IF lifetime IS NULL OR EXISTS (
        SELECT FROM stores, LATERAL (SELECT name UNION SELECT value FROM jsonb_each_text(attributes)) place (words)
        WHERE strpos(translate(lower(words), ' _-', ''), regexp_replace(lower('for' || lifetime), '\s', '', 'g')) > 0
    ) THEN
        lifetime := NULL;
    ELSE
        said := regexp_replace(whole,
            '^(?:keep\s+)?' || span || joint || '|(?:' || joint || '(?:keep\s+)?|\s+)' || span, '', 'i');
    END IF;
    RETURN regexp_replace(regexp_replace(said, '^(\s*(?:keep\s+)?)another(?=\s)', '\1one', 'i'),
        joint || '(?:keep\s+)?(' || counting || '|\d+)(\s+(?:copy|copies|replicas?))?(?:\s+anywhere)?(?=\s|[,;.]|$)',
        ', plus \1\2 anywhere', 'gi') || coalesce(', for ' || regexp_replace(lifetime, '^another', 'one', 'i'), '');
END $$;

UPDATE subscriptions SET rules = (
    SELECT jsonb_agg(
        coalesce(jsonb_set(rule, '{sentence}', to_jsonb(reworded_sentence(rule ->> 'sentence'))), rule) ORDER BY position)
    FROM jsonb_array_elements(rules) WITH ORDINALITY listed (rule, position))
WHERE rules <> '[]' AND now() = (SELECT applied_at FROM migrations WHERE name = '0008_orders');

DROP FUNCTION reworded_sentence;
