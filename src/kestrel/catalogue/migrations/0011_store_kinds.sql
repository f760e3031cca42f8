-- A store's kind says how far its word is believed. One that was never stated is NULL, and is believed least.
ALTER TABLE stores ADD kind text, ADD downtimes timestamptz[] NOT NULL DEFAULT '{}';  -- Pairs of start and end, in order.
UPDATE stores SET downtimes = ARRAY[[down_from, down_until]] WHERE down_from IS NOT NULL;
ALTER TABLE stores DROP down_from, DROP down_until;

-- For how long the verifier has seen the replica fail in a way that may pass, and when it last did.
ALTER TABLE probes ADD failing_for interval NOT NULL DEFAULT '0', ADD failed_at timestamptz;

-- When each of an account's allowances for reporting replicas will be whole again.
CREATE TABLE reporters (
    account    integer PRIMARY KEY REFERENCES accounts ON DELETE CASCADE,
    urgent_at  timestamptz NOT NULL DEFAULT now(),
    reading_at timestamptz NOT NULL DEFAULT now()
);

UPDATE outages SET until = now() + '30 days' WHERE until > now() + '30 days';

-- Whether a dump's missing and differing replicas have been handed to the verifier.
ALTER TABLE dumps ADD searched boolean NOT NULL DEFAULT false;
