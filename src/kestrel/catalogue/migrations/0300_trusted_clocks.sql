-- What a machine's processes take the time to be, so that one which restarts still doubts a leap. See net/clock.py.
CREATE TABLE trusted_clocks (
    boot          text PRIMARY KEY,
    origin        float8 NOT NULL,  -- The cluster's time when the machine started.
    doubted_since float8  -- Seconds from then until a leap that has not yet lasted.
);
