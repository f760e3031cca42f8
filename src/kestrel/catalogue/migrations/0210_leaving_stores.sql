ALTER TABLE stores
    ADD full_with bigint,  -- The bytes that Kestrel had there when it last refused a copy for lack of room.
    ADD full_limit bigint,  -- Its capacity then.
    ADD reopened_at timestamptz;  -- When the last downtime ended that is no longer in `downtimes`.

-- The copies of each rule that lie in the buffer of a tape store that is down. The evaluator counts them again and again.
CREATE TABLE buffered (
    rule  bigint NOT NULL,
    store integer NOT NULL,
    files bigint NOT NULL,
    bytes bigint NOT NULL,
    PRIMARY KEY (rule, store)
);
