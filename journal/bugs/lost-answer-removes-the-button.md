# A lost answer took away the button that makes a rule

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** The page said that Kestrel was not answering, and the rule existed.

**Cause.** Every failure was shown as a refusal.

**Fix.** It says that the rule may have been made, and keeps the button, whose request has the same id.

**Test.** `tests/dashboard/test_whole_answers.py`, `test_a_rule_whose_answer_is_lost_can_be_made_again_and_is_made_once`.
