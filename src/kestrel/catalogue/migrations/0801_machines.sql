-- What each machine's supervisor has seen of it.
CREATE TABLE machines (
    host             text PRIMARY KEY,
    seen_at          timestamptz NOT NULL,
    certificates_end timestamptz NOT NULL,  -- The first of them, by the time of day.
    disks            jsonb NOT NULL  -- Of its catalogue nodes.
);
