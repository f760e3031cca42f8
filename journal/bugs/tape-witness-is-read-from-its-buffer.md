# A witness on tape is read from its buffer

**Known issue (loss).** A tape copy that is still in its store's buffer is read from there. If the write to tape was bad, the disk's copy is deleted all the same. Two tape copies protect against that.

**Open.**

**Found by** a model that read the manual and the code.

**Not built.** To wait a while for the buffer to drop the file, and then recall it. [No wait closes the gap](../rotten-witness.md#what-no-fix-can-reach) at a site that keeps its buffer, but it would at the others. It needs a stored fact, that the copy has been seen out of the buffer, or each pin of a mover would hold deletions up.

**Test.** `tests/known/test_unread_witnesses.py`.
