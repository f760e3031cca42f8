-- The collection's metadata when it was offered, which may change again before the subscriptions look.
ALTER TABLE unmatched ADD metadata jsonb;

-- A match that was made under an earlier filter is tried against today's before it makes a rule.
ALTER TABLE subscriptions ADD filter_version integer NOT NULL DEFAULT 0;
ALTER TABLE matches ADD filter_version integer NOT NULL DEFAULT 0;
CREATE OR REPLACE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > now(), true);
