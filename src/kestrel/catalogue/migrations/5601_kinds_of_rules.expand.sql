ALTER TABLE rule_scopes ADD kind did_kind;

CREATE OR REPLACE FUNCTION note_rule_scopes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        INSERT INTO rule_scopes SELECT r.id, d.scope, d.kind FROM changed r, did(r.did) d
        ON CONFLICT (rule) DO UPDATE SET scope = excluded.scope, kind = excluded.kind;
    ELSE
        DELETE FROM rule_scopes WHERE rule = ANY(ARRAY(SELECT id FROM changed));
    END IF;
    RETURN NULL;
END $$;

SELECT index_later('rule_scopes_kind', 'rule_scopes', '(kind, rule)');
