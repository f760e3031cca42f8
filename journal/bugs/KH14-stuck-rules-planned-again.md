# Stuck rules were all planned again whenever their room grew, however little

**Found by** the project's own measurements of [crowds](../crowds.md).

**How it showed.** Ten raises of a quota by one byte gave a rule that lacked 1,000 bytes ten tries. With 10,000 rules, each round takes two cores for 20 s.

**Cause.** Any growth counted as hope, and nothing remembered that it had been in vain.

**Fix.** After four tries in a row that placed nothing, a little more room earns a try only after a rest, which doubles from 10 s to 5 minutes. The try is still owed
if nothing changes any more. Room for all that the rule lacks, another store, or a smaller lack earn one at once.

**Cost.** Such a rule may take up room for a part of its files up to 5 minutes later. Its account's stuck rules are still read at each change.

**Test.** `tests/catalogue/test_crowds.py`, `test_a_stuck_rule_rests_while_its_room_grows_by_too_little`. Seen to fail without the fix. The 10,000 rules were not measured again.
