# A stopgap was never recalled to a disk with a capacity

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** A new file kept one copy of two while a tape was missing.

**Cause.** A stopgap lies beside its dataset's placement, so the line dropped the dataset, and the file waited for a place for ever.

**Fix.** A file asks for all its datasets beneath the rule. It waits only if one of them is in the line and none may go. See [the design](../whole-recalls.md#a-line-holds-up-nothing-while-it-stands-still).

**Test.** `tests/transfers/test_lines_hold_nothing_up.py`.
