# A stopgap uses up the quota of the tape's copy

**Known issue (stuck or slow).** A rule that only just fits its quota stays stuck after its tape is back, since the disk copies made in the tape's stead have used that quota. Raise the limit until the rule is met.

**Found by** a model that tested 0.6.

**Cause.** A stopgap is charged until the tape has the file, and the tape's copy is charged beside it.

**What was tried.**

| Option | Outcome |
|---|---|
| Make a stopgap only where there is quota for both copies | Not built. Files that join later use that room up all the same, and a file would be left with one copy |
| Give up the stopgap's lock once only quota keeps the rule from its tape, and let its copy stay as a held one | Built and taken out. A stuck rule spares only a number of disk copies, so beside another rule's copy the stopgap was deleted before the tape had the file. That trades a wait for a lost copy |

What is left is a lock that keeps its copy and is not charged under the limits that cover the tape too.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_stopgaps_give_their_quota_to_the_tape_and_stay_until_it_has_the_files`, which is expected to fail.
