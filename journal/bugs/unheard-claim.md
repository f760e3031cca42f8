# A replaced cluster deletes while it reaches no claimed store

**Assumed not to happen:** an old cluster is left running after a restore, and is cut off from every store that the new one could [claim](../markers.md#claiming-the-stores).

**Found by** the writer of the claims, and reproduced by another model.

**How it showed.** The only claimed store hung. The old cluster deleted a file at a store that the backup had closed for writing and deletion.

**No fix can exist** that lets deletion at one store go on through an outage of the others:

1. A backup has store A closed for writing and deletion, and B open. Later A is opened, and a file whose only copy is there is erased.
2. Suppose that nothing is restored, and B is down for good. The cluster must delete that file, after some finite wait.
3. Suppose instead that the backup is restored elsewhere, and B is cut off from the old cluster alone. The new one lists the file. It may change nothing at A, and need not be able to reach the old one's machines.
4. The old cluster gets the same answers from A, and the same silence from B, as in 2. So it deletes the file.

The same holds if A is newer than the backup, since the new cluster does not know of it. A lease or an arbiter outside the stores is another B: if the cluster must hear from it,
its outage stops all deletion, and if not, the loss stays. [A store that answers slowly](slow-claim-is-missed.md) is waited for.

**Test.** `tests/audit/test_renewed_markers.py`, `test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent`, whose second case is expected to fail.
