# The views of all files took hours once packing had emptied the loose tables

**Found by** `python -m benchmarks.big_rules --packed`, whose `SELECT count(*) FROM locks` did not end on 3 million files.

**Why.** The statistics said that `file_states` had no rows. So the planner compared each packed file with each row that it had gained since. A restore's digests read `all_dids`, which had the same form.

**The fix.** `all_dids` and `all_states` probe the index for each file, as the other doors do. `test_a_view_does_not_compare_each_packed_file_with_each_loose_one` checks their plans.
