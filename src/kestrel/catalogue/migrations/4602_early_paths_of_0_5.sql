-- Each has about a day's paths, so they are gone through while the cluster serves.
SELECT fill_later('unregistered writes to keep', 'loose_paths', protects => true);
SELECT fill_later('unregistered writes to look at', 'early_paths');
