-- With the parent in it, the planner could read this whole index for each look-up by parent, if all links had one parent.
DROP INDEX links_child;
CREATE INDEX links_child ON links (child);

-- Work that is for every rule, from which a container's rules learn that they are not settled.
CREATE INDEX pending_for_all ON pending (did) WHERE rule IS NULL;

-- The announcer takes whole rows.
WITH long AS (DELETE FROM stirred WHERE cardinality(rules) > 1000 RETURNING id, rules, since)
INSERT INTO stirred (rules, since)
SELECT array_agg(rule), since FROM long, unnest(rules) WITH ORDINALITY named (rule, n) GROUP BY id, since, (n - 1) / 1000;
