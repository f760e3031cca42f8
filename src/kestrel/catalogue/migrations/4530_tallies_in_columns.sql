DROP FUNCTION exchange_tallies, tallies_less;

ALTER TABLE store_tallies
    ADD stores integer[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    ADD used bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    ADD written bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    ADD awaited bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    ADD files bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}';
UPDATE store_tallies SET (stores, used, written, awaited, files) = (
    SELECT array_agg((one -> 0)::int), array_agg((one -> 1)::bigint), array_agg((one -> 2)::bigint), array_agg((one -> 3)::bigint),
        array_agg((one -> 4)::bigint)
    FROM jsonb_array_elements(tallies) one)
WHERE tallies <> '[]';
ALTER TABLE store_tallies DROP tallies;

-- The first, with `sign` times the second added. Stores that have nothing are left out.
CREATE FUNCTION tallies_plus(one store_tallies, sign integer, other store_tallies) RETURNS store_tallies
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (
        SELECT (one.cell, coalesce(array_agg(store), '{}'), coalesce(array_agg(u), '{}'), coalesce(array_agg(w), '{}'),
            coalesce(array_agg(a), '{}'), coalesce(array_agg(f), '{}'))::store_tallies
        FROM (SELECT store, sum(u)::bigint AS u, sum(w)::bigint AS w, sum(a)::bigint AS a, sum(f)::bigint AS f FROM (
            SELECT unnest(one.stores), unnest(one.used), unnest(one.written), unnest(one.awaited), unnest(one.files)
            UNION ALL SELECT unnest(other.stores), sign * unnest(other.used), sign * unnest(other.written),
                sign * unnest(other.awaited), sign * unnest(other.files)) every (store, u, w, a, f) GROUP BY store) sums
        WHERE (u, w, a, f) <> (0, 0, 0, 0));
END $$;

-- Returns the sums. Their row, which all cells share, is held only to add what has changed.
CREATE FUNCTION exchange_tallies(latest store_tallies) RETURNS store_tallies LANGUAGE plpgsql AS $$
DECLARE
    change store_tallies;
    whole store_tallies;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    INSERT INTO store_tallies SELECT unnest(ARRAY[-1, latest.cell]) EXCEPT SELECT cell FROM store_tallies ORDER BY 1 ON CONFLICT DO NOTHING;
    SELECT * INTO change FROM store_tallies WHERE cell = latest.cell FOR UPDATE;
    change := tallies_plus(latest, -1, change);
    IF change.stores = '{}' THEN
        RETURN (SELECT t FROM store_tallies t WHERE cell = -1);
    END IF;
    UPDATE store_tallies SET (stores, used, written, awaited, files) = (latest.stores, latest.used, latest.written, latest.awaited, latest.files)
    WHERE cell = latest.cell;
    SELECT * INTO whole FROM store_tallies WHERE cell = -1 FOR UPDATE;
    whole := tallies_plus(whole, 1, change);
    UPDATE store_tallies SET (stores, used, written, awaited, files) = (whole.stores, whole.used, whole.written, whole.awaited, whole.files)
    WHERE cell = -1;
    RETURN whole;
END $$;
