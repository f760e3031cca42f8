-- Where a store reports its free space, and what it last said.
ALTER TABLE stores ADD space_report text,  -- A URL, 'none', or NULL for the usual way of its kind.
    ADD reported_capacity bigint,  -- Its free space, and what Kestrel had there when it read that.
    ADD reported_at timestamptz,
    ADD report_problem text;
