# "On different continents" was dropped from a sentence that divided its copies up

**Found by:** an independent test of rules, by a model

**How it showed:** The rule was OK with both copies in Europe after the grid changed.

**Cause:** The parts were judged to lie apart by today's stores, and the bond was then dropped.

**Fix:** Each part must itself name values of that attribute, or stores, sites or continents, that keep it apart from the others.

**Cost:** None.

**Test:** `tests/unit/test_sentence_meanings.py`, `test_a_sentence_with_no_one_meaning_is_refused`. Its new sentences were
accepted without the fix. The reproducing script now exits with 0.
