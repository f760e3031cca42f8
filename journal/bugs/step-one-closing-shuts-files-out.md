# The steps after a restore, in their order, left a closed dataset without its newer files

**Found by** an independent test of restores, by a model.

**How it showed.** A dataset got more files after the backup, and was closed. Step 1 closed it again, and `kestrel recover` then refused its files.

**Cause.** Files went back into a closed dataset only with several cells, and only if the replaced catalogue had it closed.

**Fix.** They always do, since it was open when they joined. The special case is deleted.

**Cost.** A dataset that is closed between a restore and the recovery can still grow.

**Test.** `tests/launcher/test_recovering_as_it_was.py`.
