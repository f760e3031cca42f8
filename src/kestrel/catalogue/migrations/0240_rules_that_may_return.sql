-- Whether a rule may still want its former locks: its erasure can be undone, or it is back and not yet met.
CREATE FUNCTION may_return(rule_id uuid) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM former_rules f JOIN erasures e ON e.did = f.did
               WHERE f.rule = rule_id AND e.stage <> 'final'
                   AND e.ended @> jsonb_build_array(jsonb_build_object('uuid', rule_id)))
    OR EXISTS (SELECT FROM rules WHERE uuid = rule_id AND came_back IS NOT NULL);
