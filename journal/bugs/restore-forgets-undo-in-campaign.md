# A restore forgot that a dataset was spared from a campaign

**Found by** a model that tested the work after release 0.6.

**How it showed.** The campaign was newer than the backup. When it was started again, it took the dataset that its owner had spared.

**Cause.** What makes that undo last is the row in `campaign_members`, and nothing carried it over.

**Fix.** The comparison copies the members that have no order of their campaign, by name. It copies approved exceptions too. Those of a dataset that is newer than the backup are only listed.

**Cost.** One pass over each replaced catalogue's members.

**Test.** `tests/catalogue/test_careful_sides.py`, `test_a_dataset_that_was_spared_stays_out_of_a_campaign_that_the_backup_lacks`
