-- Pending work that failed or overran is tried alone, then in parts, and then at growing intervals.
ALTER TABLE pending
    ADD failures integer NOT NULL DEFAULT 0,
    ADD error text,
    ADD not_before timestamptz;
