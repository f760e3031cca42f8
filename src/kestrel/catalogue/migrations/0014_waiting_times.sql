-- How long the evaluator's work has waited shows an evaluator that runs and gets nowhere.
ALTER TABLE stirred ADD COLUMN since timestamptz NOT NULL DEFAULT now();
ALTER TABLE unmatched ADD COLUMN since timestamptz NOT NULL DEFAULT now();
