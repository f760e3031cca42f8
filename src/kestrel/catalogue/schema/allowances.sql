-- How several cells keep to one amount: an account's limit, or a store's capacity.

-- What this cell may have in all without asking another. Either every cell has such a row, and they add up to `whole`,
-- or none has. A row binds for its own stores even once the limit has others, or has gone, so it is never wrong.
CREATE TABLE allowances (
    payer      integer NOT NULL,  -- An account, or minus a store.
    expression text NOT NULL,  -- Empty for a store.
    stores     integer[],  -- In order. NULL for all.
    cells      integer NOT NULL,  -- How many there were.
    whole      bigint NOT NULL,
    bytes      bigint NOT NULL,
    margin     bigint NOT NULL,  -- What charges must leave free if they only share the payer's lock.
    provisional boolean NOT NULL DEFAULT false,  -- It was lent without some cell, whose row has older terms.
    PRIMARY KEY (payer, expression)
) WITH (fillfactor = 70);

-- All that counts against an allowance. At a store, that is all but `Occupancy.UNPAID`.
CREATE FUNCTION drawn_by(payer integer, stores integer[], with_held boolean) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF payer < 0 THEN
        RETURN (SELECT coalesce(sum(bytes), 0) FROM counters WHERE kind = 'stored' AND subject = -payer AND part <> 3);
    END IF;
    RETURN (SELECT coalesce(sum(bytes), 0) FROM charges_of(payer, stores IS NULL, with_held)
            WHERE stores IS NULL OR store = ANY(stores));
END $$;

-- Where this cell cannot commit by itself. `grown` has each payer's stores at which it has gained bytes, for any reason.
-- Each of the `claims` also needs an allowance for all its stores, and of no more. The `sharing` payers must leave their margins.
CREATE FUNCTION lacking_allowances(grown jsonb, claims jsonb, sharing integer[], parts bigint)
RETURNS TABLE (payer integer, expression text) LANGUAGE sql STABLE AS $$
    SELECT a.payer, a.expression FROM jsonb_to_recordset(grown) g (payer integer, stores integer[], added bigint),
        LATERAL (SELECT * FROM allowances a WHERE a.payer = g.payer AND coalesce(a.stores && g.stores, true) OFFSET 0) a
    WHERE a.payer = ANY(sharing) AND added > margin / parts
        OR drawn_by(a.payer, a.stores, true) > bytes - CASE WHEN a.payer = ANY(sharing) THEN margin ELSE 0 END
    UNION ALL
    SELECT c.payer, c.expression FROM jsonb_to_recordset(claims) c (payer integer, expression text, stores integer[], whole bigint)
    WHERE c.whole IS NOT NULL AND NOT EXISTS (
        SELECT FROM allowances a WHERE (a.payer, a.expression) = (c.payer, c.expression) AND a.whole <= c.whole
            AND coalesce(a.stores @> c.stores, a.stores IS NULL) AND a.cells = (SELECT count(*) FROM cells) OFFSET 0)
$$;

-- With several cells it stands in for `confirm_charges`, and lets small charges share a lock for the same reason.
-- `planned_on` has all the limits of the accounts that are charged.
CREATE FUNCTION confirm_allowances(grown jsonb, claims jsonb, planned_on jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    parts bigint := current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint;
    sharing integer[];
BEGIN
    SELECT coalesce(array_agg(payer) FILTER (WHERE small), '{}') INTO sharing FROM (
        SELECT payer, small, CASE WHEN small THEN pg_advisory_xact_lock_shared(4, payer) ELSE pg_advisory_xact_lock(4, payer) END
        FROM (SELECT g.payer, NOT EXISTS (
                  SELECT FROM (SELECT * FROM allowances a WHERE a.payer = g.payer AND coalesce(a.stores && g.stores, true) OFFSET 0) a
                  WHERE added > margin / parts OR drawn_by(a.payer, a.stores, true) > bytes - 2 * margin) AS small
              FROM jsonb_to_recordset(grown) g (payer integer, stores integer[], added bigint)
              ORDER BY 1 OFFSET 0) sorted OFFSET 0) locked;
    IF EXISTS (SELECT FROM jsonb_each(planned_on) seen
               WHERE value IS DISTINCT FROM (SELECT jsonb_object_agg(expression, bytes) FROM limits WHERE account = key::int)) THEN
        RAISE serialization_failure USING MESSAGE = 'a limit was changed meanwhile';
    ELSIF EXISTS (SELECT FROM lacking_allowances(grown, claims, sharing, parts)) THEN
        RAISE with_check_option_violation USING MESSAGE = 'this cell must borrow quota or room';
    END IF;
END $$;

-- In cell 0: what each cell last said that it has at the stores, as columns of `stored_elsewhere`. Cell -1 has the sums.
CREATE TABLE store_tallies (
    cell    integer PRIMARY KEY,
    stores  integer[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    used    bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    written bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    awaited bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}',
    files   bigint[] STORAGE EXTERNAL NOT NULL DEFAULT '{}'
) WITH (fillfactor = 50);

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

-- The sums of the other cells' tallies, some seconds old. They guide choices, and no promise rests on them.
CREATE TABLE stored_elsewhere (
    store   integer PRIMARY KEY,
    used    bigint NOT NULL,
    written bigint NOT NULL,  -- Of those bytes, the ones that are not merely on their way.
    awaited bigint NOT NULL,  -- Copies that rules have chosen it for, and have yet to make.
    files   bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 30);

-- In cell 0: what each process needs of the things that all cells share by turns, such as a store's slots, and may use.
CREATE TABLE shares (
    holder     bigint PRIMARY KEY,
    needs      jsonb NOT NULL,
    granted    jsonb NOT NULL DEFAULT '{}',
    told       jsonb NOT NULL DEFAULT '{}',  -- The grants that it last fetched, and may be using.
    heard_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    divided_at timestamptz  -- When it last did the dividing for all.
) WITH (fillfactor = 30);
