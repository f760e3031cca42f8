-- The first ones give ids after $1, and $2 at most. A pair of comparisons keeps the planner from the primary key.

-- name: all
SELECT id FROM rules WHERE id > $1 ORDER BY id LIMIT $2;

-- name: unsettled
SELECT id FROM rules WHERE announced <> 'OK' AND id > $1 ORDER BY id LIMIT $2;

-- name: paused
SELECT id FROM rules WHERE paused AND id > $1 ORDER BY id LIMIT $2;

-- name: of_account
SELECT id FROM rules WHERE (account, id) > ($3, $1) AND account <= $3 ORDER BY account, id LIMIT $2;

-- name: of_subscription
SELECT id FROM rules WHERE (subscription, id) > ($3, $1) AND subscription <= $3 ORDER BY subscription, id LIMIT $2;

-- name: of_activity
SELECT id FROM rules WHERE (hashtext(activity), id) > (hashtext($3), $1) AND hashtext(activity) <= hashtext($3)
ORDER BY hashtext(activity), id LIMIT $2;

-- name: with_expression
SELECT id FROM rules
WHERE (md5(expression_of(clauses))::uuid, id) > (md5($3::text)::uuid, $1) AND md5(expression_of(clauses))::uuid <= md5($3)::uuid
ORDER BY md5(expression_of(clauses))::uuid, id LIMIT $2;

-- name: in_scopes
SELECT rule FROM unnest($3::text[]) wanted, LATERAL (
    SELECT rule FROM rule_scopes WHERE (scope, rule) > (wanted, $1) AND scope <= wanted ORDER BY scope, rule LIMIT $2) own
ORDER BY rule LIMIT $2;

-- name: in_many_scopes
SELECT rule FROM rule_scopes WHERE rule > $1 AND (scope IN (SELECT unnest($3::text[]))) IS TRUE ORDER BY rule LIMIT $2;

-- name: of_kind
SELECT rule FROM rule_scopes WHERE (kind, rule) > ($3::did_kind, $1) AND kind <= $3 ORDER BY kind, rule LIMIT $2;

-- name: scopes
-- Steps through the index from one to the next.
WITH RECURSIVE each (scope) AS (
    SELECT min(scope) FROM rule_scopes
    UNION ALL SELECT (SELECT min(scope) FROM rule_scopes WHERE scope > each.scope) FROM each WHERE scope IS NOT NULL)
SELECT scope FROM each WHERE scope IS NOT NULL;

-- name: stirring
-- The rules that may have ceased to be OK since they were last announced. It follows `progress._progress`.
SELECT unnest(rules) FROM stirred
UNION SELECT rule FROM pending WHERE rule IS NOT NULL
UNION SELECT r.id FROM (
    SELECT DISTINCT ancestor FROM above(ARRAY(
        SELECT did FROM pending WHERE rule IS NULL UNION SELECT collection FROM stirred WHERE collection IS NOT NULL))) up,
    LATERAL (SELECT id FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r
UNION SELECT item[1] FROM set_aside WHERE kind = 'rule'
UNION SELECT id FROM rules WHERE moves @> '[{"state": "due"}]'
UNION SELECT at_store.rule FROM drifts d,
    LATERAL (SELECT rule FROM store_rules WHERE store = d.store AND rule >= d.next_rule OFFSET 0) at_store
UNION SELECT id FROM rules WHERE stores IS NULL AND id >= (SELECT min(next_rule) FROM drifts)
UNION SELECT id FROM rules WHERE moves IS NOT NULL AND id >= (SELECT min(next_rule) FROM drifts);

-- name: sifted
SELECT r.* FROM unnest($1::bigint[]) wanted, LATERAL (SELECT * FROM rules WHERE id = wanted OFFSET 0) r
WHERE NOT ended AND account = coalesce($2, account)
    AND ($3::text[] IS NULL OR (SELECT scope FROM rule_scopes WHERE rule = r.id) IN (SELECT unnest($3)))
    AND ($4::text IS NULL OR expression_of(clauses) = $4) AND activity = coalesce($5, activity)
    AND ($6::bigint IS NULL OR subscription = $6) AND (NOT $7 OR paused)
    AND ($8::did_kind IS NULL OR coalesce((SELECT kind FROM rule_scopes WHERE rule = r.id), $8) = $8)
ORDER BY id;

-- name: note_scopes
-- A rule that goes meanwhile may leave its row, which leads nowhere.
INSERT INTO rule_scopes SELECT r.id, d.scope, d.kind
FROM (SELECT id, did FROM rules WHERE id > $1 AND id <= $2) r, did(r.did) d
ON CONFLICT (rule) DO UPDATE SET kind = excluded.kind WHERE rule_scopes.kind IS NULL;
