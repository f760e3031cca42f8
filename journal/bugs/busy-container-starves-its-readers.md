# Changes beneath a spread container kept its readers out

**Fixed.** It came with [the fix for half-counted changes](k34-figures-of-cells-are-stale.md), and was never released.

**Found by** an independent test on three real cells, by a model.

**How it showed.** While eight clients attached and detached files across cells, the container's totals took up to 9 s, its metadata 18 s, and a long search of its scope 11 s. Changes that always overlap gave a 503.

**Cause.** A reader had to find a moment at which no change beneath it was committing, and did nothing to bring one about. A change also took its gate at its first sending, long before its commit.

**Fix.** A change takes its gate once, after its work. A reader that has lost a try [holds new changes back](../whole-answers.md#totals-over-several-cells) until the others have committed, for at most 0.15 s.
Under the same load each of those calls took at most 0.5 s. That is one run of each, on a busy machine, and the two changes were not measured apart.

**Cost.** One more message to each cell of such a change. Beside a stranded branch, each try of a reader can delay it by 0.15 s. If commits overlap and each takes longer than that, a reader can still lose every try.

**Test.** `tests/cells/test_totals.py`, `test_changes_that_always_overlap_keep_no_reader_out`. It failed without the fix.
