# A campaign erased a dataset whose owner had said "delete after"

**Found by** a model that tested campaigns before any release had them.

**How it showed.** A dataset with "delete after 3000 days" was added to a campaign, and erased after its notice.

**Cause.** The campaign looked only for a row in `erasures`, which a "delete after" gets when it expires.

**Fix.** It asks `orders.in_force` too. A campaign's undo also gave back a later "delete after" without its order, and now arms it again, as a lapse does.

**Cost.** A few statements for each page of datasets.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_a_campaign_passes_over_a_dataset_whose_owner_has_said_delete_after`.
