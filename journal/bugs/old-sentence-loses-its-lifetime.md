# After an upgrade from 0.1, a subscription's lifetime covered only one clause

**Found by:** an independent test of the operator's tools, by a model.

**How it showed:** "one copy at A for 30 days, one copy at B" ended the whole rule under 0.1. After the upgrade its rules had
no end, and `subscription apply` gave older datasets a second rule.

**Cause:** The migration that rewords 0.1's sentences left the lifetime where it stood, where it is now one clause's.

**Fix:** It moves the lifetime to the end, after a comma. Words that may be part of a store's name or attribute are not
moved, so that no rule gains an end. A first "another" becomes "one".

**Cost:** None. A catalogue that has run under 0.2 keeps that release's reading.

**Test:** `catalogue/test_old_sentences.py`, `test_a_lifetime_of_the_first_release_is_for_all_clauses_wherever_it_stands`,
which failed without the fix. Of about 20,000 generated sentences that 0.1's parser takes, none has another lifetime after
the migration, or is refused for it.

Some of them also [named other stores](old-sentence-names-other-stores.md).
