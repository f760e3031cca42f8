CREATE TABLE imported_dids (
    did        bigint PRIMARY KEY,
    created_at timestamptz,  -- The time of day in Rucio, which users see. A restore goes by `dids.created_at`.
    metadata   jsonb NOT NULL  -- As an import last found it, so that a repeat can tell which side has changed a key.
);
