# The dump check that "did not end" waited out the three days of grace

**Fixed.**

**Found by** an independent test of large and odd input, by a model.

**How it showed.** `python -m benchmarks.peer audit=20000` had not ended after 150 s. The audit itself was sound.

**Cause.** The benchmark dates its dump four days back, but the grace runs from a dump's arrival. `benchmarks/audit.py` had the same wait.

**Fix.** Both set `audit.grace` to 0 s.

**Cost.** None. The comparison with Rucio still has no figure for that row, which needs a quiet machine.

**Test.** `tests/benchmarks/test_dump_step.py`. `benchmarks.audit lost` was run once at a small size, and `benchmarks.audit dump` was not run.
