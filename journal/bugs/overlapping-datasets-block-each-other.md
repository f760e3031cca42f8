# Two datasets that share a file waited for each other's room

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** Both fitted in an empty disk, and the shared file was not recalled.

**Cause.** The newer had room for the shared file. The file asked only for the older, which needed the same bytes again.

**Fix.** A file asks for all its datasets beneath the rule. It waits only if one of them is in the line and none may go. See [the design](../whole-recalls.md#a-line-holds-up-nothing-while-it-stands-still).

**Test.** `tests/transfers/test_lines_hold_nothing_up.py`.
