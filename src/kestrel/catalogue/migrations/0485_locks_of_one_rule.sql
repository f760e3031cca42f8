-- The part of a file's packed locks that is one rule's. They are sorted by rule, so a popular file's need not be unpacked.
CREATE FUNCTION locks_of_rule(packed bytea, rule bigint) RETURNS bytea LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    whole constant bytea := packed || '';  -- Or each look at it would fetch it again.
    wanted constant bytea := int8send(rule);
    low integer := 0;
    high integer := length(whole) / 17;
BEGIN
    WHILE low < high LOOP
        IF substr(whole, (low + high) / 2 * 17 + 1, 8) < wanted THEN
            low := (low + high) / 2 + 1;
        ELSE
            high := (low + high) / 2;
        END IF;
    END LOOP;
    WHILE substr(whole, high * 17 + 1, 8) = wanted LOOP
        high := high + 1;
    END LOOP;
    RETURN substr(whole, low * 17 + 1, (high - low) * 17);
END $$;
