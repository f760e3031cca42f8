# A rule on a dataset with 30 parts was not accepted in ten seconds

**Found by:** [the mix at 903 million files](../where-the-time-goes.md), whose big rule never began. Version 0.5 has it too.

**How it showed:** The load stated the rule once, in the second in which all other load began, and did not say why that failed. With 20 cells on one busy machine the same happened.

**Cause:** The home dealt with its parts one after another: it opened each, read its totals, made it follow, and asked about its allowance. That was 13 round trips for each part, and as many to remove the rule.
A round trip took 18 ms on those machines, so 30 parts needed 7 s before any wait for a busy API process, a new connection or a lock. The runs kept no record of that call, so that this was their cause is inferred.

**Fix:** Each of those steps goes to all parts at once, and they share the home's answers. Changes with several homes, or of over 2,000 collections, still go in turn.
The load now says why the rule was refused, and states it again so that the other work runs beside it. Its condition is missed all the same.

**Test:** `cells/test_many_parts.py` counts rounds of statements. Six cells took 182 against 106 for three, and now take no more than ten more.
