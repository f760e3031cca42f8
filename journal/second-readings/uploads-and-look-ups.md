# Second reading: the tests of uploads and look-ups, and the real grid's judges

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| The guard in the check's commit, in `test_second_sites.py` | It had lost the bound on how long an upload is left alone. That is back, and it is otherwise stricter |
| Unregistered writes, in `test_quota.py` | Weaker than the expected failure, which demanded the refusal at once. The manual states the delay. It tried only the order of cells that needs one round, and now tries four, with cell 0 |
| `test_registrars.py` | It had come to send only whole requests. A small write whose head and body come apart is tested again. Such a look-up can miss the finder, which costs only time |
| `test_many_lanes.py` | More destinations had also raised the lanes that a tick may look at, from 1,500 to 2,250. It is 1,500 again |
| The two expected failures of miscounted accounts | Their heirs are stricter: they demand exact counts. That of reads kills no process, but finds each read in the catalogue at its answer |
| `test_accounting.py`'s helpers, `test_families.py`, `test_fitting.py` | As strict |
| The silent cell in `test_paths.py` | As strict for a cell that has the content. For one that has not, the behaviour changed on purpose, and has a test |
| `support/deposed.py` | As strict. A replicated primary always names a standby |

## The judge of uploads

It is right to date the settling from the seal. The rest is [easier than the condition](../guards-while-sealing.md#the-judge), so its share is an estimate, and only the share by the letter is measured.

- **It excused too much.** Any write to XRootD counted as a guard under way, even the upload's own seal or a copy that had long ended. So from 750 kB on, an upload whose sync never came was in time after waiting out the settling.
  Now it is excused only if that sync could not have ended sooner. The 99.6% at K = 1.5 is from before this, and may be a little high.
- **It infers a sync and a sum on idle disks,** while the busiest were 99% used. It cannot see such a sync queue or fail.
- **Their load is missing too.** Files over 1.3 MB are 4% of all, and 30% of the bytes.
- An upload that settled is left out if the run ends before its limit and no guard has ended, even if none had begun.

A run whose settling outlasts the largest file's limit would need none of this.

## The model, and the witness

| Change | Verdict |
|---|---|
| On the tenfold grid, dCache and StoRM run 1,000 copies at once | Easier, and stated. It assumes that sites raise their limits as Kestrel's are raised. Today's grid is unchanged |
| Jobs and readers have addresses of their own | Fair for dCache's limit on each address, unless a site's jobs share one with Kestrel |
| Deletions that end after the run are not judged for their witness | Fair, since the logs are then incomplete. Every earlier one is judged as before |

## On real processes

Six readers made 18,222 look-ups on three cells while APIs and the finder were killed 33 times. In one run each cell failed over, and in the other, without standbys, the servers were paused and killed.
No answer was wrong, and none lacked a copy that an earlier answer had shown. Every dataset counted at least its answers, and at most those and the calls that were cut off.
