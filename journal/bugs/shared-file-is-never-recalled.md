# A file of two datasets was never recalled to the second one's store

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** A container's datasets went from tape to two disks with a capacity. A file that they shared reached only the oldest's disk.

**Cause.** The file asked for its oldest dataset, which the other disk's line dropped as placed elsewhere. With no place in the line, it waited for one for ever.

**Fix.** A file asks for all its datasets beneath the rule. It waits only if one of them is in the line and none may go. See [the design](../whole-recalls.md#a-line-holds-up-nothing-while-it-stands-still).

**Test.** `tests/transfers/test_lines_hold_nothing_up.py`.
