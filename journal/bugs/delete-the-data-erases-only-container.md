# "Delete the data" on a container erases only its name

**Found by** an independent test of the manual, by a model.

**How it showed.** A rule on a container said "delete the data after 30 days". Then the name was spent, and all the data stayed.

**Cause.** The sentence's object was dropped, and a container's erasure takes nothing with it.

**Fix.** Words that name the data or the files are refused on a container, for a new rule and for a change. "Delete after" and "delete the container after" are as they were.

**Cost.** A program that sends such a sentence gets a refusal. Stored rules are unchanged.

**Not chosen.** Erasing the datasets. They may be in other containers, and may join after the order.

**Test.** `tests/cells/test_rule_routes.py`: `test_deleting_the_data_is_refused_on_a_container_whose_erasure_would_leave_it`.
