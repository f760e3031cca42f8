# New words moved more of a rule's copies to marked stores

**Found by** a model that tested approvals before any release had them.

**How it showed.** An approved rule for one marked copy and one other was changed to two marked ones, with no approval.

**Cause.** `approving.check_change` compared only the total of copies and the set of marked stores.

**Fix.** It also compares the most copies that can lie at marked stores.

**Cost.** None.

**Test.** `tests/rucio/test_approvals.py`, `test_no_new_words_put_more_of_a_rules_copies_at_marked_stores`.
