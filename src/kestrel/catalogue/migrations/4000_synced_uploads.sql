ALTER TABLE stores ADD sync text CHECK (sync IN ('trusted', 'off')),
    ADD syncs_on_request boolean NOT NULL DEFAULT false, ADD sync_problem text;
