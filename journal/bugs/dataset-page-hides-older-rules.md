# A dataset's page showed 50 rules as if they were all

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** With 55 rules, the owner's upload rule was missing.

**Cause.** The page dropped the answer's `next`.

**Fix.** It says so, and links to the older ones.

**Test.** `tests/dashboard/test_whole_answers.py`, `test_a_dataset_with_more_rules_than_a_page_leads_to_the_others`.
