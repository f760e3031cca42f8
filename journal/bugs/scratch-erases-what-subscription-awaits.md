# Scratch space erased files for which a subscription's rule was waiting

**Found by** a model that tested 0.6.

**How it showed.** A tape rule was refused for quota. Its files were erased at the mark's time, and the rule was then made on the empty dataset. `held erase` and "delete after" took such files too.

**Cause.** `subjects.load` knew only of rules that exist.

**Fix.** A match that waits is a rule above its files, and keeps what that rule would. Only a collection's home has its matches, so a part asks the home before it makes an erasure final.

**Cost.** Two more statements whenever a collection or a member is judged, and an index. With several cells, an erasure in a part needs the homes above it. The match of an inactive subscription holds erasures up until the subscription is removed.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_a_rule_that_a_subscription_owes_keeps_the_data_as_if_it_were_made`.
