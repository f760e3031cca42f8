# A drain waited for another store that was dead

**Found by** a model that read the code.

**How it showed.** In a test of the reaper's decision only: a spare copy at the draining store was kept as the source of a copy to a dead store, though the file was on tape.

**Cause.** A disk copy was always kept rather than leave tape as the only source.

**Fix.** At a draining store it is kept only while some store that wants the file takes copies.

**Cost.** A recall, when the dead store returns.

**Test.** `tests/unit/test_dooming.py`, `test_a_drain_does_not_keep_a_source_beside_tape_for_a_dead_store`. Seen to fail without the fix.
