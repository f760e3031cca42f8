# An API machine forgot a take-over when it restarted

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** While the survivor was down, it answered from the two old nodes. It denied 20 rules, and acknowledged 20 that were then given up.

**Cause.** The latest era was kept only in memory.

**Fix.** Each process and command records it in `eras/` in the machine's folder, by the catalogue's system identifier, before it uses that server. On
a full disk it goes on, and tries again at each look.

**Cost.** Going back to the old nodes on purpose takes removing that folder.

**Test.** `test_a_machine_that_restarts_goes_back_to_no_earlier_era_or_interim` in `tests/launcher/test_trusting_disks.py`.
