-- Any cell may have adopted a file at a store that exists already. Cell 0's steward asks them.
ALTER TABLE stores ADD adopts boolean;
ALTER TABLE stores ALTER adopts SET DEFAULT false;

ALTER TABLE dark_files ADD modified timestamptz;
