# A restarted machine migrated the catalogue when the older processes paused

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** A pause of 6 s at the API's machine ended all processes of 0.5, with no way back.

**Cause.** Two seconds without a heartbeat were taken for their end.

**Fix.** A start that has seen them beat waits for their rows to go, or for a command. One that has not waits for three minutes in which it can commit. A cell that does not answer counts as such a row.

**Cost.** After a crash of other machines, the first start of a new release waits three minutes, or for `kestrel migrate`.

**Test.** `tests/catalogue/test_migrating.py`: `test_a_start_takes_no_lull_for_the_end_of_older_processes`.
