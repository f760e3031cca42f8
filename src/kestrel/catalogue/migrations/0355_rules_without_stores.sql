-- The rules that may lack a store. One with no files shows that in no other way.
CREATE INDEX rules_open ON rules (md5(clauses::text), id) WHERE NOT ended
    AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1);
