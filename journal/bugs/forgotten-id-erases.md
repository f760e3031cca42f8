# A repeat after a year brought back a removed rule that erases

**Found by** a model that read the change against the released promise that a repeat never makes a second rule. No release had it.

**How it showed.** A rule that ends with "delete the data" was stated under a chosen id, and removed to spare the data. A year later the same request made it again, with its erasure.
A repeated import would likewise have brought back a rule that was removed in Kestrel. Imported rules erase nothing, but one may purge its copies when it ends.

**Cause.** `rules.keep_ids` was a year by default. The id is the only record that the rule was removed.

**Weighed.** Keeping only the ids of rules that erase or purge would free most of the room. But a row does not say what its request asked, a rule's terms can change, and the promise would still be narrower than the released one.

**Fix.** The default is `never`. The setting's help and the manual say what a period risks.

**Cost.** `stated_rules` grows by about 100 bytes a rule: an estimated 53 GB a year at K = 10.

**Test.** `test_by_default_no_repeat_however_late_brings_back_a_removed_rule_that_erases` in `tests/catalogue/test_ended_rule_ids.py`.
