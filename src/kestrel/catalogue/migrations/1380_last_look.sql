-- Any cell may have adopted a file at a store that exists already.
ALTER TABLE stores ADD adopts boolean NOT NULL DEFAULT true;
ALTER TABLE stores ALTER adopts SET DEFAULT false;
UPDATE grid_changes SET becomes = becomes || '{"adopts": true}' WHERE relation = 'stores';

ALTER TABLE dark_files ADD modified timestamptz;
