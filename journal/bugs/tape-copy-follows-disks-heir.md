# A rule's only copy leaves tape for the heir of a disk that never had it

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule for one copy at a site kept it on tape. The drains of the site's disk and tape were blocked, and were repeated with `--move-rules`, the disk's first. The file ended at the disk's heir alone.

**Cause.** A clause's heirs are pooled. They were bounded by the stores that it names, while the medium of the copy that was really given up was only a preference. A stuck rule also drops the draining store from its record, so its next plan did not know that medium.

**Fix.** An heir fills only a vacancy of its own medium, both in its clause and among the copies of the dataset or file (`Placer._media_fit`). The search for a tight fit and the last try, with everything in one place, are held to that too. A stuck dataset's vacancies are at the stores that its rule is leaving and that have its bytes. If those leave the medium in doubt, the planner counts the locks.

**Cost.** The rule is stuck, and keeps its old copy, until an heir of that medium can take it. A plan in doubt counts its files.

**Left.** The count gives the account's locks, not the rule's, and a large rule is not counted. So a container's rule that is stuck at a disk and a tape, for different datasets, may still take either medium for a dataset that lies at both: if the rule is that large, or if its account locks both copies. This is by reading: two tries with both copies locked did not show it, and no large rule was tried.

**Not chosen.** Keeping the draining store on the record. The evaluator takes a full record for a rule that has its stores.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_no_copy_follows_the_heir_of_a_store_of_the_other_medium`, `test_nor_does_it_for_lack_of_quota` and `test_each_dataset_of_an_older_rule_keeps_its_own_medium`.
