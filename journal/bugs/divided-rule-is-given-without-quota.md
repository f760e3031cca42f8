# A rule with a divided dataset was given to an account with no quota where its copies were

**Found by** an independent test of rules, by a model.

**How it showed.** With 10 files at B and 5 at A, the rule went to an account whose limit at A was 0. It was then stuck, and the giver went on paying.

**Cause.** A divided dataset keeps one store on record, and the plan charged all its files there.

**Fix.** A rule that changes hands is charged by its real locks, unless it is met and undivided (`plans.with_given`).

**Cost.** Such a change counts the rule's files, if the new account has any limit. If that takes over 15 s it goes by the totals, and the evaluator pays for each lock.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_whoever_gets_a_divided_rule_needs_quota_where_its_copies_lie`. It failed without the fix.
