# `held erase` counted files that it then passed over

**Found by:** an independent test of plain use, by a model.

**How it showed:** It would erase 2 files, and with `--yes` said "Erasing 0 held files", with no reason.

**Cause:** Only the act left out files under a rule, and those of another owner.

**Fix:** The list gives each file's `kept_by`. The preview and the act both go by it, and name what they leave out.

**Cost:** With `--yes` the command lists the files first.

**Test:** `cli/test_erasures_named.py`, `test_held_erase_counts_what_it_does_and_says_what_it_leaves`. It failed without the fix.
