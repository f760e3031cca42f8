-- Where each rule that an erasure has ended had a file locked. A rule that comes back takes those locks again.
-- The rule is known by its public id, which stays the same however often it is ended and stated again.
CREATE TABLE former_locks (file bigint, rule uuid, stores integer[] NOT NULL, PRIMARY KEY (file, rule));
CREATE INDEX former_locks_rule ON former_locks (rule);

-- The rules that may have such rows, and when to see whether those are still wanted.
CREATE TABLE former_rules (rule uuid PRIMARY KEY, did bigint NOT NULL, due timestamptz NOT NULL DEFAULT now() + '1 day');
CREATE INDEX former_rules_due ON former_rules (due);

-- The public id of a rule that an erasure has ended. Its row gives up `uuid` if the rule comes back.
ALTER TABLE rules ADD was uuid;
CREATE INDEX rules_was ON rules (was) WHERE was IS NOT NULL;
