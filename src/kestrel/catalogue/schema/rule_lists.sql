-- The ways to the rules that a listing asks for, and to the words that rules use.

-- As `Terms.expression`.
CREATE FUNCTION expression_of(clauses jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE jsonb_array_length(clauses) WHEN 1 THEN clauses -> 0 ->> 'expression' ELSE (
    SELECT string_agg('(' || (clause ->> 'expression') || ')', '|' ORDER BY n)
    FROM jsonb_array_elements(clauses) WITH ORDINALITY each (clause, n)) END;

CREATE FUNCTION attributes_in(clauses jsonb, weight text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(weight, '') || ' ' || jsonb_path_query_array(clauses, '$[*].apart_by')::text;

CREATE TABLE rule_scopes (rule bigint PRIMARY KEY, scope text NOT NULL, kind did_kind);
CREATE INDEX rule_scopes_kind ON rule_scopes (kind, rule);
CREATE INDEX rule_scopes_scope ON rule_scopes (scope, rule);

CREATE FUNCTION note_rule_scopes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        INSERT INTO rule_scopes SELECT r.id, d.scope, d.kind FROM changed r, did(r.did) d
        ON CONFLICT (rule) DO UPDATE SET scope = excluded.scope, kind = excluded.kind;
    ELSE
        DELETE FROM rule_scopes WHERE rule = ANY(ARRAY(SELECT id FROM changed));
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER scoped AFTER INSERT ON rules REFERENCING NEW TABLE AS changed EXECUTE FUNCTION note_rule_scopes();
CREATE TRIGGER unscoped AFTER DELETE ON rules REFERENCING OLD TABLE AS changed EXECUTE FUNCTION note_rule_scopes();

-- All expressions, weights and attributes that keep copies apart, as one text. NULL if there are too many to ask.
CREATE FUNCTION words_of_rules() RETURNS text LANGUAGE sql STABLE AS $$
    WITH RECURSIVE expressions (key, words) AS (
        SELECT '00000000-0000-0000-0000-000000000000'::uuid, '' UNION ALL SELECT next.* FROM expressions, LATERAL (
            SELECT md5(expression_of(clauses))::uuid, expression_of(clauses) FROM rules
            WHERE md5(expression_of(clauses))::uuid > key ORDER BY 1 LIMIT 1) next),
    others (words) AS (
        SELECT '' UNION ALL SELECT next.* FROM others, LATERAL (
            SELECT md5(attributes_in(clauses, weight)) || attributes_in(clauses, weight) FROM rules
            WHERE (weight IS NOT NULL OR clauses @> '[{"distinct_sites": true}]')
                AND md5(attributes_in(clauses, weight)) > left(words, 32)
            ORDER BY md5(attributes_in(clauses, weight)) LIMIT 1) next)
    SELECT CASE WHEN count(*) < 20000 THEN string_agg(words, ' ') END
    FROM (SELECT words FROM expressions UNION ALL SELECT substr(words, 33) FROM others LIMIT 20000) each
    WHERE NOT EXISTS (SELECT FROM fills WHERE name IN ('rules_expression', 'rules_attributes'))
$$;

-- As `note_drift`, for a change of attributes alone. One that no rule names can put the store outside none.
CREATE FUNCTION note_relabelling() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    words text := current_setting('kestrel.words_of_rules', true);  -- One statement may change every store.
BEGIN
    PERFORM pg_advisory_xact_lock(0, 3);
    IF coalesce(words, '') = '' THEN
        words := set_config('kestrel.words_of_rules', coalesce('site ' || lower(words_of_rules()), '?'), true);
    END IF;
    INSERT INTO drifts (store, tape, attributes) SELECT OLD.id, OLD.tape, OLD.attributes WHERE words = '?' OR EXISTS (
        SELECT FROM jsonb_object_keys(OLD.attributes || NEW.attributes) key
        WHERE OLD.attributes -> key IS DISTINCT FROM NEW.attributes -> key AND strpos(words, lower(key)) > 0);
    RETURN NULL;
END $$;

CREATE TRIGGER relabelled AFTER UPDATE ON stores FOR EACH ROW
WHEN (NOT OLD.draining AND NOT NEW.draining AND NEW.tape = OLD.tape AND NEW.attributes <> OLD.attributes)
EXECUTE FUNCTION note_relabelling();

CREATE FUNCTION forget_words_of_rules() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('kestrel.words_of_rules', '', true);
    RETURN NULL;
END $$;

CREATE TRIGGER relabelling BEFORE UPDATE ON stores EXECUTE FUNCTION forget_words_of_rules();

CREATE INDEX rules_unsettled ON rules (id) WHERE announced <> 'OK';
CREATE INDEX rules_paused ON rules (id) WHERE paused;
CREATE INDEX rules_activity ON rules (hashtext(activity), id);
CREATE INDEX rules_expression ON rules ((md5(expression_of(clauses))::uuid), id);
CREATE INDEX rules_subscription ON rules (subscription, id) WHERE subscription IS NOT NULL;
CREATE INDEX rules_attributes ON rules (md5(attributes_in(clauses, weight)))
    WHERE weight IS NOT NULL OR clauses @> '[{"distinct_sites": true}]';
CREATE INDEX dids_collections_made ON dids (scope, created_at) WHERE kind <> 'file';
CREATE INDEX imported_dids_made ON imported_dids (created_at) WHERE created_at IS NOT NULL;
