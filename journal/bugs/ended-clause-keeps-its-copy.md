# When a clause ended, its copy could stay and the lasting one go

**Found by** an independent test of rules, by a model.

**How it showed.** With "one at A for 15 seconds plus one in Europe forever", where A is in Europe, 6 of 12 datasets lost their tape copy and stayed at A.

**Cause.** The rule was placed again with all its stores, and nothing said which clause had had which. Luck chose.

**Fix.** The ended clauses stay in the rule's moves until it is met again. The placer matches the old stores to all the clauses, and keeps those of the lasting ones. That holds for whole datasets and single files alike. Where either clause could have had the tape, the tape stays.

**Cost.** One more search for each dataset or file, at a clause's end.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_the_copy_that_goes_is_that_of_the_clause_that_ended`. Four of its six cases failed without the fix, and luck saved the others.

**Tried or weighed.** Storing each lock's clause was weighed. It would change the packed locks of every file, and say nothing of those that exist.
