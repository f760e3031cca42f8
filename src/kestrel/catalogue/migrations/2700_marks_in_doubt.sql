-- Up to 0.4, an owner's own rule could be marked as an upload's, and nothing stored tells it from a true one. So every
-- mark goes. Only a lone cell that 0.5 founded knows that it has none in doubt: any other may hold a part of an old home.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM cells) AND (SELECT count(DISTINCT applied_at) FROM migrations WHERE name < '2021') = 1 THEN
        RETURN;
    END IF;

    -- This reads no rule, and every cell does it, so no part can bring a mark back to its home.
    ALTER TABLE rules DROP by_upload, ADD by_upload boolean NOT NULL DEFAULT false;

    -- Likewise for the rules that would come back from an erasure. A "delete after" should have waited for them.
    -- With no giver it lapses.
    PERFORM set_config('kestrel.following', 'on', true);
    WITH freed AS (
        UPDATE erasures SET giver = CASE cause WHEN 'delete after' THEN 0 ELSE giver END, ended = (
            SELECT jsonb_agg(one || '{"by_upload": false}' ORDER BY n)
            FROM jsonb_array_elements(ended) WITH ORDINALITY each (one, n))
        WHERE stage IN ('waiting', 'window') AND ended @> '[{"by_upload": true}]' RETURNING did, account, cause),
    queued AS (
        UPDATE queued_orders SET giver = 0 WHERE did IN (SELECT did FROM freed) AND cause = 'delete after' RETURNING account)
    INSERT INTO order_reviews (account) SELECT account FROM freed WHERE cause = 'delete after' UNION TABLE queued;
    PERFORM set_config('kestrel.following', '', true);
END $$;
