# The dump check that "did not end" is the benchmark's fault: it waits out the three days of grace

**Open.** No fix has been tried.

**Found by** an independent test of large and odd input, by a model.

**Harm:** hang, in the benchmark only. The audit is sound. `docs/performance/rucio.md` has no figure for the row, and leaves the cause open.

**Promise:** none of the product's. The published command does not end.

**It takes:** `python -m benchmarks.peer audit=N`, at any size.

**Expected:** a figure. **Got:** no end in 150 s with 20,000 lines.
With `--set audit.grace=0s`, **2 million lines took 6.2 s**, and the 2,000 lost and 2,000 dark files were exactly those planted.
That was one run on a shared machine, with one process of each role, so it is not a figure for the table.

**Cause:** `benchmarks/peer/measurements.py`, `audit`, dates the dump four days back and waits for the state `judged`.
The grace period now runs from a dump's arrival (`catalogue/audit/dumps.sql`, `start_judging`), and `SETTINGS` in
`benchmarks/peer/__main__.py` leaves `audit.grace` at 3 days. `benchmarks/audit.py` has the same wait in `until_judged`, for both
of its commands (read, not run).

**Repeated:** 2 of 2. The control (`audit.grace=0s`) passes.

**Test.** `tests/known/stress/dump-benchmark-waits-three-days.py`, which is expected to fail.
