# The undo of a wide rule without a number deleted tape copies

**Found by** a model that read how an undo finds [the number of tapes](../number-of-tapes.md), before any release had it.

**How it showed.** An old rule had datasets on disk and on tape. It was erased and brought back, with the limit on recorded choices lowered. The tape's dataset went to disk, and its tape copy was deleted.

**Cause.** An erasure records at most 100,000 choices. The undo took them for all, and they were all on disk.

**Fix.** For a rule without a number, the erasure also records one choice for each set of tapes and each length.

**Cost.** The erasure reads all of such a rule's choices once. One that an earlier release made still has only its first 100,000.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_an_undo_costs_no_tape_copy_of_the_datasets_beyond_those_on_record`.
