# Disk copies of archived files went 30 times more slowly than the tape delivered

**Found by** an independent test of deletion under load, by a model.

**How it showed.** Rules had recalled 4,000 files in 7 s, with 40 mounts. 90 s after they ended, 1,600 of the copies had gone, with 390 mounts.

**Cause.** Each witness had a stage request and a commit of its own, made under one lock for the store. A cartridge's queue ran dry between them.

**Fix.** Whoever has the store's turn asks for all the files that wait for it, up to 500. The files of one task ask together, and tend to be of one dataset. They share their polls and releases, and the last to leave ends the request. The verifier's recalls go the same way.

**Cost.** A process that stops between a request and its record leaves up to 500 files pinned for two minutes, where it left one. A reaper may have about 2,000 files in recall at a tape, where it had 500.

**Test.** `tests/transfers/test_tape_witnesses.py`, `test_the_witnesses_of_a_dataset_share_requests_and_pass_through_a_small_buffer`. A test in `test_read_backs.py` counted twelve requests for twelve files, and now counts twelve files asked for.
