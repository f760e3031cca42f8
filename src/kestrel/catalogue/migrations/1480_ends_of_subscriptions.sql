ALTER TABLE subscriptions ADD expired boolean;

DROP VIEW live_subscriptions;

-- A subscription's end, unless this cell has yet to hear that cell 0's clock has reached it.
CREATE FUNCTION known_end(expires_at timestamptz, expired boolean) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN expired OR (SELECT id FROM this_cell) = 0 THEN expires_at END;
END $$;

CREATE VIEW live_subscriptions AS
SELECT * FROM subscriptions WHERE active AND coalesce(known_end(expires_at, expired) > catalogue_now(), true);
