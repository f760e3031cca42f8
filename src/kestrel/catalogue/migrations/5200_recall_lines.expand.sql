-- The datasets that are to be recalled to stores that have a capacity. Rows that have ended show how fast a line moves.
CREATE TABLE recall_turns (
    store      integer NOT NULL,
    dataset    bigint NOT NULL,
    rule       bigint NOT NULL,
    since      timestamptz NOT NULL,  -- When the rule was stated, by the time of day, since it may be any cell's.
    ends       timestamptz,  -- Likewise, when it expires.
    entered_at timestamptz NOT NULL DEFAULT catalogue_now(),
    asked_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    granted_at timestamptz,
    reserved   bigint NOT NULL DEFAULT 0,  -- The bytes that it needed then.
    files      bigint NOT NULL DEFAULT 0,  -- With `needs`, what it lacked at the last look.
    needs      bigint,
    ended      boolean NOT NULL DEFAULT false,
    PRIMARY KEY (store, dataset, rule)
) WITH (fillfactor = 70);
CREATE INDEX recall_turns_open ON recall_turns (store, since) WHERE NOT ended;
CREATE INDEX recall_turns_rule ON recall_turns (rule) WHERE NOT ended;

CREATE TABLE recall_lines (
    store     integer PRIMARY KEY,
    most_room bigint NOT NULL,  -- That was neither used nor reserved, since the last dataset began.
    moved_at  timestamptz NOT NULL DEFAULT catalogue_now()
) WITH (fillfactor = 50);
