# An added tape clause took another clause's tape

**Found by** a model that tested 0.6.

**How it showed.** "One copy in Europe" lay on a tape. Adding "one on tape in Asia" recalled the European copy to a disk and deleted it from its tape.

**Cause.** A change of clauses could only lower the number of tapes.

**Fix.** `media.beside_added` raises it by the added copies that cannot be on disk, beside the tapes of the clauses that stay. If no further tape can be had, it falls back to the old number. A number for each clause was not built: 0.6 reads and writes the same rows during an upgrade, and would leave those numbers stale.

**Cost.** A change that adds a tape copy reads the rule's choices once more. Where a clause that goes and one that stays both name a tape, and there are too many files to count, that tape is taken for the one that goes.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_change_keeps_each_copy_whose_clause_stays`.
