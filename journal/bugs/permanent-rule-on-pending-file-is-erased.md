# A permanent rule on a file that was being uploaded was taken for the upload's

**Found by:** an independent test of the fix for [uploads' rules](stated-rule-taken-for-uploads.md), by a model.

**How it showed:** "One permanent copy at A" was said while the upload to A was open. A later "delete after" ended it, and erased the file.

**Cause:** Every one-copy rule at such a store was marked, since Rucio's client states its rule at that moment.

**Fix:** That is no longer guessed for Kestrel's own route, a subscription, or a rule that comes back.

**Cost:** None. The same rule through Rucio's route cannot be told from its client's.

**Test:** `cells/test_uploads_rule.py`, `test_only_rucios_call_states_an_uploads_rule_on_a_file_that_is_on_its_way`. It failed without the fix.
