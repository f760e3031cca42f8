-- A drain no longer rewords rules. Its store gets heirs, which stand in for it where too few other stores stay.
ALTER TABLE stores
    ADD heirs text,  -- An expression.
    ADD heirs_at timestamptz;  -- When they were named.

-- Removed stores. Rules go on naming them, and go to their heirs.
CREATE TABLE former_stores (
    id         integer PRIMARY KEY,
    name       text NOT NULL,  -- A later store may have the same.
    tape       boolean NOT NULL,
    attributes jsonb NOT NULL,
    heirs      text,
    heirs_at   timestamptz
);

DROP TRIGGER drifted ON stores;
CREATE TRIGGER drifted AFTER UPDATE ON stores FOR EACH ROW
WHEN (OLD.draining <> NEW.draining OR CASE WHEN OLD.draining THEN NEW.heirs IS DISTINCT FROM OLD.heirs
                                           ELSE NEW.tape <> OLD.tape OR NEW.attributes <> OLD.attributes END)
EXECUTE FUNCTION note_drift();

ALTER TABLE rules
    ADD moves jsonb,  -- A list of `model.rules.Move`, or NULL. They change with the rule's row, and go where it goes.
    ADD worded_at timestamptz;  -- When its owner chose its expressions, if not at `created_at`.
CREATE INDEX rules_moved ON rules (id) WHERE moves IS NOT NULL;
CREATE INDEX rules_due ON rules (id) WHERE moves @> '[{"state": "due"}]';

-- Narrow it by rule.
CREATE VIEW moves AS
SELECT id AS rule, source, coalesce("to", '{}') AS "to", reason, coalesce(state, 'moving') AS state, since
FROM rules, jsonb_to_recordset(moves) move (source integer, "to" jsonb, reason text, state text, since timestamptz);

-- When these stores were chosen, if not before this migration. A choice that is older than a move is no part of it.
ALTER TABLE placements ADD chosen_at timestamptz;
ALTER TABLE placements ALTER chosen_at SET DEFAULT catalogue_now();

-- The stores at which some files of a rule met another rule's separate copy. It leaves them if it can.
CREATE TABLE clashes (
    rule    bigint NOT NULL,
    dataset bigint NOT NULL,  -- 0 if the rule has the same stores for all its files.
    store   integer NOT NULL,
    tried   boolean NOT NULL DEFAULT false,  -- The rule has been placed again since.
    PRIMARY KEY (rule, dataset, store)
);

UPDATE rules r SET moves = nullif(
    coalesce((SELECT jsonb_agg(jsonb_build_object('reason', 'full', 'source', store, 'since', updated_at)) FROM unnest(avoid) store), '[]')
    || coalesce((SELECT jsonb_agg(jsonb_build_object('reason', 'drain', 'source', store, 'since', began,
                                                     'state', CASE r.announced WHEN 'OK' THEN 'done' ELSE 'moving' END))
                 FROM drained_rules JOIN drains USING (store, began) WHERE rule = r.id), '[]')
    || CASE WHEN came_back IS NULL THEN '[]'
            ELSE jsonb_build_array(jsonb_build_object('reason', 'undo', 'back', came_back - 'redirected')) END
    || CASE in_parts WHEN 'moving' THEN '[{"reason": "review"}]'::jsonb
                     WHEN 'moved' THEN '[{"reason": "review", "state": "done"}]' ELSE '[]' END, '[]')
WHERE avoid <> '{}' OR came_back IS NOT NULL OR in_parts IS NOT NULL OR id IN (SELECT rule FROM drained_rules);

-- Whether a rule may still want its former locks: its erasure can be undone, or it is back and not yet met.
CREATE OR REPLACE FUNCTION may_return(rule_id uuid) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM former_rules f JOIN erasures e ON e.did = f.did
               WHERE f.rule = rule_id AND e.stage <> 'final'
                   AND e.ended @> jsonb_build_array(jsonb_build_object('uuid', rule_id)))
    OR EXISTS (SELECT FROM rules WHERE uuid = rule_id AND moves @> '[{"reason": "undo"}]');

DROP TRIGGER met_again ON rules;
DROP FUNCTION forget_return;
ALTER TABLE rules DROP avoid, DROP came_back, DROP in_parts, DROP redirected;
DROP TABLE surveys, drained_rules;
ALTER TABLE drains DROP redirects, DROP began;
