-- The stores that have been removed since its rules were given, so that words which name them can still be read.
ALTER TABLE subscriptions ADD former_stores jsonb NOT NULL DEFAULT '[]';
CREATE OR REPLACE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > now(), true);
