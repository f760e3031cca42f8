# A rule without a number made no copy on disk while it waited for a tape

**Found by** a model that played random histories beneath rules without [a number of tapes](../number-of-tapes.md), before any release had it.

**How it showed.** An old rule for `B|T` waited for a tape. A new file got no copy from it, and a dead tape's copy was not replaced, although the disk was free.

**Cause.** The placer counted the tape that was being left, and so chose no disk. The stopgap counted only the chosen stores, and so saw no tape missing.

**Fix.** It counts the tapes that the rule is leaving too.

**Cost.** Where each file goes alone, [that copy can stay on disk](rule-without-number-changes-medium.md).

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_new_file_gets_a_stopgap_while_an_older_rule_waits_for_a_tape` and the next, and `test_media_model.py`.
