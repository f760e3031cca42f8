# The moments after a new tablespace cannot be restored

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** The moments from the making of a tablespace to the end of the next base cannot be restored.

**Cause.** Replaying the making of a tablespace would write into its live folder, so the restore refuses.

**Test.** `tests/known/test_restores_and_imports.py`: `test_a_moment_between_a_new_tablespace_and_the_next_base_can_be_restored` is expected to fail.
