-- When it was last made inactive. It still takes the collections that were offered before that.
ALTER TABLE subscriptions ADD active_until timestamptz;
CREATE OR REPLACE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > now(), true);
