# A replaced cluster deletes while the claimed stores are slow

**Open.** It can lose data, if the old cluster is left running.

**Found by** the writer of [the claims](../markers.md#claiming-the-stores), and reproduced by another model.

**How it showed.** The only claimed store answered after 4 s. The old cluster had by then deleted a file at a store that still showed its marker.

**Cause.** A deletion waits 2 s for the stores' answers, though a request has 10 s. A late notice stops only later deletions. By reading, a store that refuses one look as too many is passed over too.

**A way out,** not tried: wait as long as for any request, unless the store already counts as down. A hung store would then hold up all deletion for 10 s at first, and
delete tokens with a short life would expire meanwhile. [The proof for silent stores](unheard-claim.md) shows that some limit is needed, not that it must be 2 s.

**Test.** `tests/audit/test_renewed_markers.py`, `test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent`, whose first case is expected to fail.
