# A rule that leaves a dead, full, failing or changed store can change its copy's medium

**Known issue (loss).** A rule that allows both media moves a disk copy to tape if no disk can take it, and replaces a dead tape's copy on disk if no tape can. Neither goes back by itself.

**Partly fixed.** No such move gives up a copy on a live tape for one on disk any more.

**Found by** the model that made [the medium binding in drains](drain-changes-medium-among-own-stores.md).

**How it showed.** A rule for `tier=1` had its copy on a tape. The tape lost that attribute, and only a disk had it still. The copy went to the disk, the tape's was deleted, and the rule said OK.
Likewise, a dataset that filled its tape went to a disk as a whole.

**Cause.** `Placer.place` bound the medium only for a copy at a draining store.

**Fix.** It binds every tape in `Placer.tapes_left`: one that has some of the unit, and is draining, full, failing or outside the rule's terms. [One function](changed-heir-sends-tape-copy-to-disk.md) says how many tapes that takes.
- At a changed tape the rule is stuck, and says why. That includes a tape that changes while it drains, and several that change at once.
- At a full or failing tape the dataset is divided at once. What is on the tape stays, and the rest goes where it can.
- A rule that is too wide to be counted takes every store that it is leaving to have some of its data.

**Cost.** Such a rule waits for an operator or its owner, or no longer keeps its files together. Placing a rule again reads the tapes' pending changes.

**Still open.** A disk copy goes to its rule's tape if no disk can take it, since [waiting kept drains from ending](disk-drain-waits-beside-its-rules-tape.md). A dead tape's copy is replaced on disk if no tape can take it, since waiting would leave a copy fewer.
Neither goes back when it could: no record says which medium a copy had. That was not tried.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_tape_copy_stays_on_tape_when_its_store_stops_matching`, the two after it, and `test_what_is_on_a_full_tape_stays_on_tape_and_the_rest_gets_its_copy`.
`test_a_dead_tapes_copy_returns_to_tape_once_there_is_one` is expected to fail. The wide rule has no test.
