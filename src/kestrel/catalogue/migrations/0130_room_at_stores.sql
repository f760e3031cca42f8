ALTER TABLE stores
    ADD full_until timestamptz,  -- It has refused copies for lack of room, and counts as full until then.
    ADD report_stamp float8;  -- The last space report's own timestamp, which tells it from the next.
