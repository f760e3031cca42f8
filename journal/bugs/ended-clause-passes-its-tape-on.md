# A clause that ended sent another clause's copy to tape

**Found by** a model that tested [the number of tapes](../number-of-tapes.md), before any release had it.

**How it showed.** A rule kept one copy at `B|T` for a day, on the tape T, and one at `C|U`, on the disk C. When the day was over it wrote a copy to the tape U, and deleted both old ones.

**Cause.** The number fell only by the words, and those allowed the ended copy to have been on disk.

**Fix.** It also falls by the chosen tapes that only the ended clause allows, as far as the other clauses have their stores.

**Cost.** A rule with too many single files to count still goes by its words, and moves that copy.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_clause_that_ends_moves_no_other_clauses_copy` and the next.
