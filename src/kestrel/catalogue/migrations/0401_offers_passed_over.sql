-- The ids in `unmatched` that came while it was inactive or had expired, as noted when it was next changed.
ALTER TABLE subscriptions ADD passed_over int8multirange NOT NULL DEFAULT '{}';
