-- It has about a day's paths, so they are gone through while the cluster serves.
SELECT fill_later('unregistered writes to keep', 'early_paths', protects => true);
