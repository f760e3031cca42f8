# A take-over never ended if the survivor held a prepared crossing

**Found by** an independent test of failover, by a model.

**How it showed.** The command waited for ever, and calls got 503.

**Cause.** What must be in force before the first call needed a row that the branch had locked. No steward can reach the private server, and crossings
were settled only afterwards.

**Fix.** When a prepared branch holds that work up, each branch is settled by its leader. If that is silent for 10 s, or has gone back itself, the
branch is rolled back. The cell then counts as lacking a write, and is mended as after a restore, whose dump has no branches either.

**Cost.** A survivor that was complete may then have to wait for all cells. It keeps its erasures and accounts, since nobody was told of that write.

**Test.** `test_a_prepared_crossing_does_not_hold_up_a_take_over` in `tests/launcher/test_take_over.py`.

**Not built.** Waiting for the leader: a lost site takes two nodes of every cell, and two survivors can each hold a branch of the other's.
