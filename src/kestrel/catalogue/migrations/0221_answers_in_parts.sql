-- For a call that commits in steps: what each has answered, so that a repeat can say it again.
CREATE TABLE try_parts (
    call   uuid REFERENCES tries ON DELETE CASCADE,
    part   bigint,
    answer bytea NOT NULL,
    PRIMARY KEY (call, part)
);
ALTER TABLE tries DROP reached;
