# The import stated Rucio's rules on another account's dataset of the same name

**Found by:** an independent test of the operator's tools, by a model, as a lead.

**How it showed:** A dataset that was another's in Kestrel was reported and left out, but Rucio's rule on that name was made,
and counted as imported.

**Cause:** The import of rules did not know which names had been left out.

**Fix:** It is told, and reports such a rule. One that an earlier run made is still extended and locked as in Rucio.

**Cost:** A new rule on a collection that has changed hands in Kestrel waits until the owners agree.

**Test:** `audit/test_import_again.py`, `test_no_rule_is_stated_on_anothers_dataset_of_that_name`, which failed without the
fix.
