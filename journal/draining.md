# Draining a store

**Status:** in use. What is not worth moving is now decided by [the one decision on a file's end](ending.md), and `--move-rules` no longer rewords rules: see [heirs](heirs.md).

**Problem.** Rules leave a draining store by themselves. A held last copy has no rule, and only a lock causes a copy.

| Option | Verdict |
|---|---|
| The drain copies by itself | Needs its own tape recalls, breakers, space and fair share. Not built |
| One hidden dataset with one rule | A file in a second dataset survives the erasure of its first. Not built |
| Locks with no rule | Breaks an invariant of `kestrel check`, and the evaluator would release them. Not built |
| A short-lived rule on each file | Chosen: 980 files a second from start to empty, and no new way to delete |

The rule must outlive the copy. If it ended at `OK`, both replicas would be spare and the reaper could take the new one.
A rule on a file also saves it from its dataset's erasure, so the drain leaves alone what is being erased.

**Finding the replicas.** No index leads from a store to its replicas, and one would slow every copy for the sake of a
rare task. A drain reads the table in ranges, in passes, and keeps no state that the next pass could not find again.

**A wrong guess.** `--move-rules` first found the rules that name only this store through the locks of the files there.
The test with a dead store failed: the replicas were forgotten, the drain was done, and their rule stayed stuck. A rule
can be pinned to a store at which it has nothing. Such rules are now found among those that could not be placed.

**How much the rules cost.** The breadth table had 102 s for 41,000 files, and blamed the rule on each. Most of that was the
machine's load: the same code took 43 s at a load of about 50. `auto_explain` did show two bad plans, both made while the tables were small.
The look for a duplicate rule used the index of accounts, and read 3,700 rules for each new one. The review of moves hashed a
subquery, and so read all replicas for each page. A drain also rested after its first pass for as long as that had taken, even once the
store was empty. With all three mended it took 41 s, which is no gain in that run: whether the plans occur is chance, and the one
mover sets the pace. That mover used 0.7 ms for each of these copies, against 0.5 ms under one large rule, so a rule for each
batch of files would gain a third or so. It needs the hidden dataset, and is still not built.
