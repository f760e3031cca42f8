# An erased file's history lost the rules above it

**Found by** an independent test of rules and quota, by a model.

**How it showed.** Only its replicas' events were left.

**Cause.** The history followed the memberships of today.

**Fix.** Triggers note each membership that ends, and the history follows those too, up to their end. Rules that had ended before the file was made are left out.

**Cost.** A row for each ended membership, kept as long as events. Those that ended before the upgrade are unknown. A file that is attached late still shows the rules that ended between its making and then.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_file_keeps_the_history_of_the_rules_that_were_above_it`. Seen to fail without the fix. The script that showed it now passes.
