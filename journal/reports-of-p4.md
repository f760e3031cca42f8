# Were locked replicas deleted under overload?

**Status:** closed. No report that was traced was the deletion of a locked replica. The earlier, untraced ones cannot be judged.

Overloaded runs of the mix reported breaches of P4: 13 at first, and later 57 more at K = 140 and 180. The benchmark printed five a
run, and the catalogues were gone before anyone read the rest. We had a harmless explanation for those that we saw, and no proof.

The benchmark judged from the stores' logs alone. It saw a file that was at a store while a rule asked for it there, that was
deleted before the rule ended, and that never came back. Two harmless stories look the same from outside:

1. The copy landed, but the mover gave it up. It was never listed, and was cleaned up as a leftover.
2. An earlier rule's replica was handed to deletion before the new rule was acknowledged, and the DELETE landed late.

## The evidence
| Source | Verdict |
|---|---|
| The file's history | It is Kestrel's word, and says when a deletion was finished, not when it was decided |
| Looking up every file all the time | It would change the load, and still miss a short listing |
| A trigger on `replicas` | Chosen. PostgreSQL records each step towards deletion, when its transaction began, and whether a lock was there |

At first we used the trigger once, by hand, and left the benchmark alone: a run with such reports has missed other conditions anyway. That
was a mistake, since the next 57 reports could not be judged either. It is now part of every run. A report is cleared only by a whole
record of one of the two stories, never by a missing one. The trigger adds 13 µs to a row in an update of 50,000,
which is under 1% of a copy's cost.

The trigger also closed a hole. The old check passed a locked replica that was deleted and then copied again before its rule was seen to be OK. Two
planted bugs test the new one: a reaper that ignores locks, and a mover that calls a listed replica a leftover, so that its history sounds harmless.

## The runs
They had 12 shared cores, half a million files and 80 to 120 measured seconds. "Frozen" means that the reapers were stopped for 60 s, and then
half of the stand-ins at a time for 11 s, five times. The order matters: nothing is deleted while the reapers are frozen.

| Run | Copies written | Listed replicas doomed | Of them locked or asked for | Story 1 | Story 2 | Unexplained |
|---|---|---|---|---|---|---|
| K = 70 | 216,531 | 175,714 | 0 | 0 | 0 | 0 |
| K = 90 | 197,276 | 121,774 | 0 | 16 | 0 | 0 |
| K = 30, frozen | 364,428 | 125,442 | 0 | 65 | 0 | 0 |
| K = 30, frozen, after the fix below | 314,790 | 125,577 | 0 | 13 | 1 | 0 |

So P4 held, and the ledger was wrong to call these breaches. The trial by hand had found one report of the first story and six of the
second. The 70 old reports, and 29 from a run at K = 90 without the trigger, cannot be judged now. All that were read fit these stories.

## Why good copies were thrown away
We logged the mover's reason for each copy that had arrived whole and was given up, leaving out the hung store.

| Reason | K = 90 | Frozen | Frozen, after the fix |
|---|---|---|---|
| Its rule had ended | 673 | 39 | 111 |
| The mover stopped it after 7 s of silence, as a store was down or doubted | 394 | 209 | 241 |
| The destination reported success, and then did not answer the check | Not counted apart | 75 | 0 |

The last kind was needless, and would cost most for large files, whose checksums take longest. A test showed that a copy was also stopped if its
*source* went down during the check. Such an attempt now stays open, and the next try checks it as it would a dead mover's. After three
failures it is given up, since it may lie on a dead disk server that a new path would avoid.

We left the second kind. The mover has heard of no success, and most such copies never land: in the last run, 3,275 attempts were given up and 366 had arrived.
Keeping them all open would add a check of each at a store that has just come back, to save about one copy in a thousand.
