# A restore of an early release's backup dated the ends of rules in the future

**Found by** `test_its_backup_waits_no_longer_for_the_outages_since_the_upgrade`. No release had it.

**Cause.** A backup from before the catalogue had a clock is migrated by the time of day, and its new stamps are then put back. `stated_rules.ended_at` was not among them.
So `rules.keep_ids` would have kept those ids longer, by the outages since the upgrade.

**Fix.** It is put back with the others.
