# A long store name, times the files of a call, froze the API

**Found by:** an independent test of the API, by a model

**How it showed:** The process answered nobody, and its memory grew.

**Cause:** Each item's refusal quoted the name and searched for a like one.

**Fix:** Any text that stands beside a list in a body may have 2,000 characters. No hint is sought for a word that is longer than
any name, and a call seeks one for a store only once.

**Cost:** None.

**Test:** `tests/api/test_true_answers.py`, `test_a_long_text_is_not_worked_on_once_for_each_item`. It failed without the fix. The
reproducing script now exits with 0.
