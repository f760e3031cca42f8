-- A lifetime for each clause of a rule, and subscriptions that remember each rule that they made.

-- Beside `clauses`, if some end before their rule does. NULL for a clause that lasts as long as the rule.
ALTER TABLE rules ADD COLUMN clause_ends timestamptz[];

CREATE FUNCTION earliest(timestamptz[]) RETURNS timestamptz LANGUAGE sql IMMUTABLE STRICT
RETURN (SELECT min(moment) FROM unnest($1) moment);

CREATE INDEX rules_clause_end ON rules (earliest(clause_ends)) WHERE clause_ends IS NOT NULL AND NOT locked AND NOT ended;

-- While some of a match's rules are refused: the digests of the templates whose rules were made.
ALTER TABLE matches ADD COLUMN made bigint[] NOT NULL DEFAULT '{}';

-- The order in which matches that are due are served. Those that come in a crowd stand further back.
ALTER TABLE matches ADD COLUMN turn timestamptz NOT NULL DEFAULT now();
CREATE INDEX matches_turn ON matches (turn) WHERE due IS NOT NULL;

CREATE INDEX subscriptions_catching_up ON subscriptions (next_did) WHERE next_did IS NOT NULL;
