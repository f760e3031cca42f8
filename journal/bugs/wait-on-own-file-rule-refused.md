# The repeat of `rule add FILE --wait` was refused

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** While a file's bytes were on their way to A, `rule add FILE --where A --wait` ran out of time and exited with 75. The same command then exited with 1.

**Cause.** Such a rule counts as the upload's, since Rucio's client states its own in just that way. [An earlier fix](upload-rule-stands-in-then-erases.md) let no upload's rule pass for a repeat.

**Fix.** That holds only for collections. Asking whether the bytes are still on their way would refuse the repeat once they had arrived.

**Cost.** As in 0.2, `rule add FILE --wait` takes an upload's rule on that file for its own if their terms are the same, and a "delete after" on the file ends that rule.

**Test.** `test_a_rule_that_was_stated_while_its_file_was_on_its_way_can_be_repeated` in `tests/catalogue/test_twins.py`.
