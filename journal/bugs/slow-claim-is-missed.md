# A replaced cluster deletes while the claimed stores are slow

**Fixed.** It could lose data, if the old cluster was left running. No release has it.

**Found by** the writer of [the claims](../markers.md#claiming-the-stores), and reproduced by another model.

**How it showed.** The only claimed store answered after 4 s. The old cluster had by then deleted a file at a store that still showed its marker.

**Cause.** A deletion waits 2 s for the stores' answers, though a request has 10 s. A late notice stops only later deletions. By reading, a store that refuses one look as too many is passed over too.

**Fix.** Each store has the 10 s of any request, and a look that it refuses as too many is repeated within them. Time for which the process itself was paused does not count.
[The proof for silent stores](unheard-claim.md) shows that some limit is needed.

The first idea was to pass over stores that count as down. That is wrong: a claimed store lacks its marker, and so counts as down.

A wait of 10 s outlasts a short delete token, and each repeat after a rest would meet the same wait. So while any store takes over half a second, one round follows another
whether or not anything is to be deleted. Only a process's first deletion then waits. If its token has expired it is tried again, and no store is blamed.

**Test.** `tests/audit/test_renewed_markers.py`: `test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent`, and the two after it.
