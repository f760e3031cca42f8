# A restore gave a removed approver their right back

**Found by** a model that tested the work after release 0.6.

**How it showed.** It also took `requires_approval` off a store, and said nothing of either.

**Cause.** Both are attributes, which a restore only listed.

**Fix.** Their [careful sides](../careful-sides.md) are the approvers that both catalogues name, and the mark if either has it.

**Cost.** A restore with no replaced catalogue withdraws all approvers.

**Test.** `tests/catalogue/test_careful_sides.py`
