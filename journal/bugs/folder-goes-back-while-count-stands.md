# A machine's folder from while the count stood does not show as old

**Known issue (loss).** A catalogue machine's folder that is put back without the node's disk can cost acknowledged writes, if a second node is down and the third has been away since. The snapshot must be from the last half second before a power cut, or from while that disk took no writes. Remove `catalogue-N.etcd/` from a folder that you put back.

**Open.** It is what is left of [K7](k07-count-stands-while-member-runs.md), on the other disk.

**Cause.** Etcd does not wait for the count on the node's disk. So its log can go on while that stands, and a snapshot of the log from then matches it.

**Why a fix exists.** The proof of [KL6](kl6-short-step-back.md) needs the whole machine to go back. Here the node's disk is the latest, and has the write.

| Option | Why it is not built |
|---|---|
| A log that was not closed in good order votes only with both others | It closes the window, since a start counts before the member runs. But a node that crashes while a second is dead would never serve again |
| Pause the member while the count fails, as 0.5 did | It leaves the half second, and a hung disk. A node with a full disk must still vote |
| A standby that was stopped in good order compares its disk with the third node's before it leads | The third is often ahead by what nobody confirmed, so it would have to lend its WAL or lead. And a standby that was only cut off never starts again |
| Two members on each machine, one on each disk | It is exact, but every part that knows of three members would change |

**Test.** `test_a_folder_from_while_the_count_stood_does_not_vote_with_a_node_that_was_away_since` in `tests/known/test_catalogue_nodes.py` is expected to fail. It sets the count back, rather than hang the disk.
