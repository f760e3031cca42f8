ALTER TABLE stored_elsewhere ADD COLUMN files bigint NOT NULL DEFAULT 0;

DELETE FROM store_tallies;

CREATE FUNCTION tallies_less(tallies jsonb, less jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN (
    SELECT coalesce(jsonb_agg(sums), '[]') FROM (
        SELECT jsonb_build_array((one -> 0)::int, sum(sign * (one -> 1)::bigint), sum(sign * (one -> 2)::bigint),
            sum(sign * (one -> 3)::bigint), sum(sign * (one -> 4)::bigint)) AS sums
        FROM (SELECT 1, jsonb_array_elements(tallies) UNION ALL SELECT -1, jsonb_array_elements(less)) every (sign, one)
        GROUP BY (one -> 0)::int) stores
    WHERE sums - 0 <> '[0, 0, 0, 0]');

-- Returns the sums of the other cells. Row -1 has those of all, so that this takes no longer with more cells.
CREATE FUNCTION exchange_tallies(own integer, latest jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    whole jsonb;
    was jsonb;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    INSERT INTO store_tallies VALUES (-1, '[]'), (own, '[]') ON CONFLICT DO NOTHING;
    SELECT tallies INTO whole FROM store_tallies WHERE cell = -1 FOR UPDATE;
    SELECT tallies INTO was FROM store_tallies WHERE cell = own;
    IF latest <> was THEN
        UPDATE store_tallies SET tallies = CASE cell WHEN own THEN latest ELSE tallies_less(whole || latest, was) END
        WHERE cell IN (-1, own);
    END IF;
    RETURN tallies_less(whole, was);
END $$;
