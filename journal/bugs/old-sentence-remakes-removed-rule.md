# Going back to a subscription's sentence from 0.2 remakes a removed rule

**Found by** an independent test of the fixes to subscriptions, by a model, from reading.

**How it shows.** A rule that a subscription made under 0.2 is removed. The subscription gets another sentence and is applied, then gets the first one back and is applied again. The rule is back.

**Cause.** Version 0.2 did not record what a finished match had made. `apply` reads it from the history into `stated`, once, and that is cleared when the match is served.

**Tried.** Keeping `stated` ends it, but the history has a rule's copies and places, and not its lifetime. A dataset that once had "one copy at B for 1 day" then
got no rule from a later "one copy at B". A missing rule is worse than a spare one, so that was not kept.

**Fix.** The upgrade fills `made` once, and weighs how long each rule lasted. `stated` is gone. See [decide once](../decide-once.md).

**Test.** `tests/catalogue/test_old_matches.py`.
