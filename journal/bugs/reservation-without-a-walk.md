# A rule that was placed again and stayed where it was could keep quota reserved

**Fixed.**

**Found by:** `tests/catalogue/test_revision_churn.py`, once, in a full run

**How it showed:** `kestrel check` reported a breach of "every reservation awaits pending work".

**Cause:** A reservation is refunded when its rule is announced, and a walk is what stirs the rule. Placing a rule again always wrote its reservation anew, but queued a walk only if something changed or was short.
Nothing is, if one evaluator retries a stuck rule that another has just mended. That left two ways to the breach, and the run's log does not say which it took.

| The new reservation | It lasted |
|---|---|
| Was for files that had just joined, and had no locks yet | Until those were evaluated |
| Carried over the old one's rest, while the announcer was refunding that. The `DELETE` waited for the old row and did not see the new | Until something else stirred the rule, which may be never. The account had that much less quota |

**Fix:** Placing a rule again stirs it whenever it reserves anything, in the same transaction. The other two writers of reservations, a new rule and a rebalance, always queue a walk. The check was right, and is unchanged.

**Test:** `tests/catalogue/test_refunds.py` forces both ways. Each failed with that breach without the fix.
