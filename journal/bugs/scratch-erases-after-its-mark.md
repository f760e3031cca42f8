# Scratch space erased a file that no mark covered any more

**Found by** a model that read and tried the new code, before any release.

**Cause.** Only sweeps called a mark's orders off, and they come up to an hour apart. A file that a rule had meanwhile brought to an unmarked store was erased there too. So was one whose mark was removed, if its window ended before a sweep reached it.

**Fix.** The transaction that makes such an order final asks the sweep's question again, while it holds the file. If no mark covers it, the order is called off.

**Cost.** A few more statements for each batch that has such an order, and none for any other.

**Test.** The last two of `tests/catalogue/test_scratch.py`.
