# After one cell was restored alone, a carousel's rules belonged to no carousel

**Found by** a model that tested the work after release 0.6.

**How it showed.** They kept disk and quota for good. A dataset whose rule was lost was freed without its user's word.

**Cause.** A turn is in cell 0 and its rule at the dataset's home, and the mending did not compare them.

**Fix.** A rule's comment names its carousel. The mending gives it back to a turn that waits, and ends it if it has come back after its turn. A turn whose rule is unknown waits again. A rule whose whole carousel is lost stays, and is listed.
Copies that the restored cell had made since its backup are dark files, as after any restore. They take disk beside the carousel's until the operator has them cleaned up.

**Cost.** A mending reads the rules of each restored cell, and of all if cell 0 went back.

**Test.** `tests/cells/test_mending_requests.py`
