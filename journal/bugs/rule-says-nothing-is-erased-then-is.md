# A rule was answered "Nothing is erased then", and at its end all was

**Found by:** an independent test of erasure, by a model.

**How it showed:** The dataset's erasure had begun. The rule only made it wait, and the answer had no word of it.

**Cause:** The wording looked only at the rule itself.

**Fix:** It asks the forecast, for the DID, the datasets with which it goes, and what lies beneath. It names each order, says whether that ends the rule or waits for it, and how to cancel it. A rule without a sentence gets the same in `notes`.

**Cost:** Some reads for each sentence. Orders on single files may be missed if there are over 10,000 files beneath the DID and over 10,000 orders in their cell. A real call without a sentence looks beneath only if the DID has an order itself.

**Test:** `cli/test_erasures_named.py`, `test_a_rule_is_told_of_the_orders_on_above_and_beneath_its_did`. It failed without the fix.
