# A restore's list of removed rules compared two clocks

**Found by** a test that failed once test catalogues were set apart from the time of day.

**How it showed.** A rule that had been removed since the backup came back, and was not listed.

**Cause.** Its stamp is by the catalogue's clock, and was compared with `deletion.restored_at`, a time of day.

**Fix.** The setting is converted first.

**Test.** `test_what_was_removed_since_and_comes_back_is_listed` in `tests/launcher/test_restore_keeps.py`.
