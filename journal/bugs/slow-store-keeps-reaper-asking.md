# One slow store keeps a reaper asking all stores for ever

**Fixed.** It only wasted requests.

**Found by** a model that ran 100 stores, of which one answered in 0.6 s. Half a minute after its only deletion, the reaper still sent 165 requests a second, against 5.

**Cause.** [So that no deletion waits for a slow round](slow-claim-is-missed.md), any round of questions about successors that took over half a second was followed by another at once.

**Fix.** That is needed only after a round of over 5 s, since the next deletion starts one that early. Such rounds go on for a minute after the last deletion, or for as long as they are slow if one has outlasted a token.
A round also begins when a store goes down, so that the first deletion after that seldom waits for it.

**Cost.** While a store hangs, the first deletion after a quiet minute waits up to 10 s. A process that is deleting still asks every store every 5 s.

**Test.** `tests/audit/test_renewed_markers.py`: `test_a_slow_store_keeps_nobody_asking_once_deletions_have_ended`, and the one after it.
