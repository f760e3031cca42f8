# After a cancelled drain, a new rule for that store on a spread dataset always gets 500

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** crash or hang. **Promises:** HE5, CE1; stores.md: "If the new rule has the old one's very words, the old one gets `&*`".

**Trigger:** Plain use. Drain a store with `--move-rules`, cancel, and state the same rule again on a dataset with files in two cells. It depends on the rule's text: `S3` and `S4` fail, `S1` and `S2` do not. Random births serve only to spread the dataset.

**Expected:** The rule is accepted, and makes a copy at the store.

**Got:** 500 on each try. The API logs a unique violation of `rules_did`.

**Runs:** 2 of 2. **Control:** Passed. With all files in the dataset's own cell, all four are accepted.

**Cause:** `catalogue/parts/following.py:103`. The home rewords the old rule and then adds the new one (`policy/rules.py:246`). The part gets both in one statement, in no set order, apparently that of their text's MD5. If the new one is first, the old one still has its words.

**Same mistake elsewhere:** By reading, an undo or a subscription that meets such a twin.

**A fix to try:** Put the changed rules before the new ones.

**Test.** `tests/known/crossings/rule-after-cancelled-drain-gets-500.py`, which is expected to fail.
