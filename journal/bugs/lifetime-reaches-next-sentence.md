# A lifetime in one sentence ended the copies that another asked for

**Found by:** an independent test of rules, by a model

**How it showed:** "For 30 days, keep one copy on disk. Keep one copy on tape." ended the tape copy too.

**Cause:** A full stop was read as a semicolon, ". And" passed for the end of a list, and a leading lifetime was never checked
against later clauses.

**Fix:** The full stop is a token. A lifetime for all is refused if some clause stands apart from it, unless it is the last item
of a list with semicolons, or says to delete "the data".

**Cost:** "one on tape; and another anywhere, keep for 7d", which a test accepted, is now refused.

**Test:** `tests/unit/test_sentence_meanings.py`, `test_a_sentence_with_no_one_meaning_is_refused`. Its new sentences were
accepted without the fix. The reproducing script now exits with 0.
