-- The ids in `unmatched` that came while it was inactive or had expired, as noted when it was next changed.
ALTER TABLE subscriptions ADD passed_over int8multirange NOT NULL DEFAULT '{}';

-- Earlier releases did not note when it was switched off, which was no later than its last change.
-- The offers of 0.1 have the time of the other migration for their own.
UPDATE subscriptions SET active_until = greatest(updated_at, (SELECT applied_at FROM migrations WHERE name = '0014_waiting_times'))
WHERE NOT active AND active_until IS NULL;
