# A restore made a healthy primary step out

**Fixed.**

**Found by** the fault test, whose closing restore failed with seed 3603.

**How it showed.** Five seconds after the swap, the primary stepped out because the verifiers "reach its standby, but not it".

**Cause.** We first blamed the ending of the sessions. The logs showed something else: every process starts again after a swap, and on a busy machine those starts spread over two seconds.
We infer that at each look some role had reached the standby and not yet the primary, which counted as one lasting fault. A test with such a wave brings the same step-out.
So does a swap that keeps all sessions out of the primary for some seconds, since those at the standby go on.

**Fix.** A process is missed at the primary only once it has been connected to the standby for 5 s. None is missed during a swap, whose transaction says so by its session's name.

**Test.** `tests/launcher/test_needless_step_out.py`.
