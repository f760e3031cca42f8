# "One on Geneva tape and one at Chicago" was OK with one copy on tape

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** So was "archive to Chicago" with none.

**Cause:** A medium within a store's name was not seen by the checks between clauses, and "archive" was read as "copy".

**Fix:** Those checks see it, and "archive to" needs a medium or a store.

**Cost:** None.

**Test:** `tests/unit/test_sentence_meanings.py`, `test_a_sentence_with_no_one_meaning_is_refused`. It failed without the fix. The
reproducing script now exits with 0.
