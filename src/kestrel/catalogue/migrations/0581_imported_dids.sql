CREATE TABLE imported_dids (
    did        bigint PRIMARY KEY,
    created_at timestamptz,  -- In Rucio, and so for users. `dids.created_at` tells a restore what is newer than its backup.
    metadata   jsonb NOT NULL  -- As an import last found it, so that a repeat can tell which side has changed a key.
);
