# `rule remove` said that the last copy stays, and every copy was erased

**Found by:** an independent test of the clients, by a model.

**How it showed:** A dataset was erased, and then uploaded to again. The erasure waited for the upload's rule. When that was removed, the new files went too, and no command had named the erasure.

**Cause:** The command printed a fixed text, and the upload asked nothing.

**Fix:** `rule remove` and its dry run ask the forecast for the DID and what is beneath it. `upload` and `register` warn if their dataset is to be erased.

**Cost:** One more call for each of these commands. The Python client's `upload` and Rucio's give no warning.

**Test:** `cli/test_erasures_named.py`, `test_removing_a_rule_names_the_erasures_that_waited_for_it`. It failed without the fix.
