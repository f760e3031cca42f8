CREATE OR REPLACE FUNCTION lacking_allowances(grown jsonb, claims jsonb, sharing integer[], parts bigint)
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
