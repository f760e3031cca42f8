-- What `with_held` adds to `charges_of`.
CREATE FUNCTION held_by(payer integer, in_total boolean) RETURNS TABLE (store integer, bytes bigint)
LANGUAGE sql STABLE AS $$
    SELECT NULL::int, bytes FROM counters WHERE in_total AND kind = 'charged' AND subject = payer AND part > 0
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND kind IN ('held', 'fresh') AND subject = payer
$$;

-- Locks the accounts, and fails unless each of these limits still exists and holds. `stores` is NULL for all, and
-- `known` has the expressions of all the account's limits when the charge was planned. The sum may pass the limit by `excess`.
--
-- A small charge only shares its account's lock, so it cannot see the others that are committing. But there is at most one
-- for each connection, and they are so small that all together fit into an eighth of the limit, which it must leave free.
-- Any other charge, and any change of a limit, waits for them all.
CREATE OR REPLACE FUNCTION confirm_charges(charged jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    parts bigint := 8 * current_setting('max_connections')::bigint;
    sharing integer[];
BEGIN
    SELECT coalesce(array_agg(account) FILTER (WHERE small), '{}') INTO sharing FROM (
        SELECT account, small,
            CASE WHEN small THEN pg_advisory_xact_lock_shared(4, account) ELSE pg_advisory_xact_lock(4, account) END
        FROM (SELECT c.account, bool_and(roomy AND coalesce(added <= l.bytes / parts, true)) AS small
              FROM jsonb_to_recordset(charged) c (account integer, expression text, roomy boolean, added bigint)
              LEFT JOIN limits l ON (l.account, l.expression) = (c.account, c.expression)
              GROUP BY 1 ORDER BY 1 OFFSET 0) sorted OFFSET 0) locked;
    IF EXISTS (
        SELECT FROM jsonb_to_recordset(charged)
                c (account integer, expression text, stores integer[], with_held boolean, known text[], added bigint, excess bigint),
            LATERAL (SELECT bool_and(l.expression = ANY(known)) AND bool_or(l.expression = c.expression) AS unchanged,
                         min(bytes) FILTER (WHERE l.expression = c.expression) AS most
                     FROM limits l WHERE l.account = c.account) own
        WHERE unchanged IS NOT TRUE OR c.account = ANY(sharing) AND added > most / parts
            OR most - CASE WHEN c.account = ANY(sharing) THEN most / 8 ELSE 0 END < (
                SELECT sum(bytes) - coalesce(excess, 0) FROM charges_of(c.account, stores IS NULL, with_held)
                WHERE stores IS NULL OR store = ANY(stores)))
    THEN
        RAISE serialization_failure USING MESSAGE = 'another change took the quota first';
    END IF;
END $$;
