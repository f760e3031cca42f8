-- A collection's whole metadata at a time when it matched those subscriptions. It stays while one of the matches waits.
CREATE TABLE matched_states (
    id            bigint GENERATED ALWAYS AS IDENTITY,
    did           bigint NOT NULL,
    subscriptions bigint[] NOT NULL,
    metadata      jsonb NOT NULL,
    PRIMARY KEY (did, id)
);

INSERT INTO matched_states (did, subscriptions, metadata)
SELECT did, array_agg(subscription), state FROM matches, jsonb_array_elements(seen) state WHERE due IS NOT NULL GROUP BY did, state;

ALTER TABLE matches ADD on_record boolean NOT NULL DEFAULT true;
UPDATE matches SET on_record = false WHERE due IS NOT NULL AND seen IS NULL;
ALTER TABLE matches DROP seen;
