# An upload can join the hidden one of two datasets with one name

**Open.**

**Found by:** an independent test of the last fixes to restores, by a model

**How it shows:** A dataset's name [was made twice](name-made-twice-hides-the-first.md), and cell 0 was restored. A confirmed upload that is born in the hidden dataset's cell joins that one.
It is not listed, and lacks a copy while the rule is OK. After `--trust-backup`, the hidden dataset's lifetime erased it.

**Cause:** By reading: an upload finds its dataset by name in its own cell. [A fix](name-made-twice-keeps-cell-0-closed.md) lets the cells open in this state, where every cell stayed closed for good before.

**Why it stays:** It was found too late, and no code was tried. Closing the hidden collections and calling off their lifetimes is the fix to try.

**Test:** `tests/known/records/upload-joins-hidden-dataset.py`.
