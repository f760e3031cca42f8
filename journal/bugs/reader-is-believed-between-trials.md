# A reader is believed between its trials

**Known issue (loss).** A [reader](../../docs/readers.md) that passes its trials, and otherwise answers with its store's cached checksums, lets a good copy go on a rotten witness.

**Open.**

**Found by** a model that read the manual and the code.

**Not built.** Reading a share of its files again. Such a reader is right about every sound file, so that would catch it only on a rotten one that happens to be in the share. A fix must make each answer depend on the bytes: the order could name a random range, whose sum Kestrel then reads for itself. That changes the readers' protocol.

**Test.** `tests/known/test_unread_witnesses.py`.
