# An etcd member whose folder was a link never joined afresh

**Found by** a model, from reading, and shown by a unit test.

**How it showed.** With `catalogue-N/etcd` a symbolic link, a member with an old disk was removed from the group and added again without end, and never started. No data was lost.

**Cause.** `shutil.rmtree` refuses a link, and its errors were ignored. So the old log stayed. The odometer itself works through a link, and rightly kept calling that log old.

**Fix.** Only `member/` and the count are removed, within the folder. The link stays, and so does whatever else lies at its target.

**Cost.** None.

**Test.** `test_a_member_whose_folder_is_a_link_joins_afresh_and_leaves_its_neighbours` in `tests/unit/test_etcd_member.py`. It failed without the fix.
