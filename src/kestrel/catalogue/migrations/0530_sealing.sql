-- The operator's choice of how uploads are put out of their writers' reach. NULL for the usual way of the store's kind.
ALTER TABLE stores ADD seal text CHECK (seal IN ('move', 'copy'));

-- The site's word that each checksum comes from a reading of the file.
ALTER TABLE stores ADD fresh_sums boolean NOT NULL DEFAULT false;

-- What the last trial found: whether a move shuts a writer out, at which data servers if it is a cluster, and else
-- why not. A store with neither has not been tried. `syncs` says that Kestrel's checksum program answered.
ALTER TABLE stores ADD moves_safely boolean NOT NULL DEFAULT false, ADD moving_servers text[] NOT NULL DEFAULT '{}',
    ADD move_problem text, ADD syncs boolean NOT NULL DEFAULT false;

UPDATE stores SET moves_safely = true WHERE kind = 'standin';
