# A rule that leaves a dead, full, failing or changed store can change its copy's medium

**Open.**

**Found by** the model that made [the medium binding in drains](drain-changes-medium-among-own-stores.md).

**How it shows.** A rule for `tier=1` has its copy on a tape. The tape loses that attribute, and only a disk has it still. The copy goes to the disk, the tape's is deleted, and the rule says OK.

**Cause.** `Placer.place` binds the medium only for a copy that can wait at a draining store. For any other move it is a preference among the rule's own stores.

**Not built.** A rule that waited at a dead, full or failing store would have a copy fewer meanwhile. A fix must take the other medium for the time being, and go back when it can. No record says today which medium a copy had.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_tape_copy_stays_on_tape_when_its_store_stops_matching` is expected to fail. It covers only the changed store.
