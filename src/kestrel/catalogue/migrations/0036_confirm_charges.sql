-- What an account pays for, by store. With `in_total`, its totals will do, and have no store.
-- `with_held` adds the uploads and last copies that no lock pays for.
CREATE FUNCTION charges_of(payer integer, in_total boolean, with_held boolean) RETURNS TABLE (store integer, bytes bigint)
LANGUAGE sql STABLE AS $$
    SELECT NULL::int, bytes FROM counters WHERE in_total AND kind = 'charged' AND subject = payer AND (part = 0 OR with_held)
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND kind = 'usage' AND subject = payer
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND with_held AND kind IN ('held', 'fresh') AND subject = payer
    UNION ALL SELECT store, bytes FROM reservations WHERE account = payer
$$;

-- Locks the accounts, and fails unless each of these limits still exists and holds. `stores` is NULL for all, and
-- `known` has the expressions of all the account's limits when the charge was planned.
CREATE FUNCTION confirm_charges(charged jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(4, account)
    FROM (SELECT DISTINCT account FROM jsonb_to_recordset(charged) c (account integer) ORDER BY 1) sorted;
    IF EXISTS (
        SELECT FROM jsonb_to_recordset(charged) c (account integer, expression text, stores integer[], with_held boolean, known text[]),
            LATERAL (SELECT bool_and(l.expression = ANY(known)) AND bool_or(l.expression = c.expression) AS unchanged,
                         min(bytes) FILTER (WHERE l.expression = c.expression) AS most
                     FROM limits l WHERE l.account = c.account) own
        WHERE unchanged IS NOT TRUE OR most < (
            SELECT sum(bytes) FROM charges_of(c.account, stores IS NULL, with_held) WHERE stores IS NULL OR store = ANY(stores)))
    THEN
        RAISE serialization_failure USING MESSAGE = 'another change took the quota first';
    END IF;
END $$;
