-- Matches know a rule by its digest. For one whose source a drain has widened: its first digest, by its present one.
ALTER TABLE subscriptions ADD former_digests jsonb NOT NULL DEFAULT '{}';
CREATE OR REPLACE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > now(), true);
