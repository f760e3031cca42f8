# A failing tape kept an empty disk reserved

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** While a tape's API was down, another account's copy from a healthy disk waited without end.

**Cause.** Each retry renewed the dataset's room, and nothing took it back.

**Fix.** A dataset that has gained no file for `transfer.relocate_after` reserves nothing and holds up no other, until it gains one. See [the design](../whole-recalls.md#a-line-holds-up-nothing-while-it-stands-still).

**Cost.** The room is still held for `transfer.relocate_after`, 12 hours by default. After a longer outage of a tape its datasets are asked for together, so some files may be recalled twice.

**Test.** `tests/transfers/test_lines_hold_nothing_up.py`.
