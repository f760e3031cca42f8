# A machine's folder from while the count stood did not show as old

**Found by** a review, by a model, of what was left of [K7](k07-count-stands-while-member-runs.md).

**How it showed.** The third node was named while the standby was away, and confirmed a write. Its folder was then put back without its disk, to before the naming, and the primary died.
If the node's count had stood since that snapshot, its etcd member voted with the old standby's. That one led, and the write was lost.

**Cause.** Etcd does not wait for the count on the node's disk. So its log can go on while that stands, and a snapshot of the log from then matches it.

**Fix.** Only one entry of that log decides who may lead: the standby's name. So the name waits for the count, in place of all of etcd (`ha/counted.py`).
Each odometer watches its member's copy of that key, counts when it changes, and then writes the revision into etcd. The primary lets a name confirm commits once two nodes have done so.
Any two members include one of those. Its log has the name, or else is behind its count and does not vote. A later name is safe to forget only while it has confirmed nothing, which is the same rule.

| Option | Why not |
|---|---|
| A log that was not closed in good order votes only with both others | A node that crashes while a second is dead would never serve again |
| Pause the member while the count fails, as 0.5 did | It leaves the last half second, and a hung disk |
| Put the name's revision into the WAL, and let no member vote that is behind its disk | A sound member may lag, and would be shut out when it is needed |
| Two members on each machine, one on each disk | Every part that knows of three members would change |

**Cost.** Each naming takes two small synced writes and one more write to etcd. With one machine dead, a node whose disk takes no count cannot be named. Such a disk takes no WAL either.

**Test.** `test_a_folder_from_while_the_count_stood_takes_no_acknowledged_write_with_it` in `tests/launcher/test_returning_disks.py`, and `test_a_new_name_confirms_nothing_until_two_counts_have_passed_it` in `test_confirming.py`.
The expected failure before them let the count go on, and then set it back. That puts the node's disk back too, which is [the proven limit](kl6-short-step-back.md). Now the count really stands.
