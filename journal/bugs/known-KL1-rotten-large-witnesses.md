# Two large witnesses that had rotted let the only good copy go

**Status:** fixed: [a witness on tape is recalled and read](../rotten-witness.md#a-witness-on-tape). That page proves what no fix can reach. The tests are in `tests/transfers/test_witnesses.py`. The rest is as of before that.

**Found by:** an independent test of deletion, by a model

**How it showed:** Both passed on their cached checksums.

**Cause:** Any two witnesses that passed were enough, unread.

**Fix:** One witness on disk must always have been read. A tape's checksum is still believed: only a recall for each deletion
could prove it.

**Cost:** A copy within a store for each deletion of a large file, also where several others remain.

**Test:** `tests/audit/test_lone_witness.py`, `test_two_that_rotted_behind_their_checksums_are_no_witnesses`. Seen to fail without
the fix. The reproducing script is clean.

**Tried and undone, for tape:** The reaper took a tape witness for a good copy only on a fresh reading, and the verifier recalled and read
it. The expected failure in `tests/audit/test_write_offs.py` then passed. But it bred a stall in plain use. A full cache must evict before a
recalled file can leave the tape's buffer, and each eviction now needed a recall of its own, which competes for that buffer. With
40 files of 100 bytes in the cache, 40 more wanted and a buffer for 10, the rule had 28 after 150 s. Without the change it was met in 2.8 s.
With no limit on the buffer it took 4.6 s against 1.5 s. Each was run once. We did not try keeping part of the buffer for witnesses, as the tape API
tells neither its size nor who else uses it. Nor would the reading be sound: while the buffer still has the file, as just after archiving, a recall
reads that and not the tape. So this stays open. A rule for two tape copies is the protection against one that rots.
