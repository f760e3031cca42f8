# "Archive to Geneva or Chicago tape" was OK with no copy on tape

**Found by:** an independent test of rules, by a model

**How it showed:** It was stored as any store at Geneva, or CHICAGO_TAPE.

**Cause:** "Chicago tape" was folded into a store's name, which hid its medium.

**Fix:** Such a name is marked, and refused beside an alternative that does not name its own medium, in exclusions too. "Tier 0
and 1" and "1.000 days" are refused as well.

**Cost:** None.

**Test:** `tests/unit/test_sentence_meanings.py`, `test_a_sentence_with_no_one_meaning_is_refused`. Its new sentences were
accepted without the fix. The reproducing script now exits with 0.
