# One stuck recall kept a line blocked for healthy tapes

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** A dataset that did not fit was never passed over, so a small one behind it waited at a half-empty disk.

**Cause.** Any granted dataset gave hope to those behind it, however long it had stood still.

**Fix.** A dataset that has gained no file for `transfer.relocate_after` reserves nothing and holds up no other, until it gains one. See [the design](../whole-recalls.md#a-line-holds-up-nothing-while-it-stands-still).

**Test.** `tests/transfers/test_lines_hold_nothing_up.py`.
