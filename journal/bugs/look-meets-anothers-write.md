# One `rucio upload` job's look for its file meets another job's write

**Known issue (broken promise).** If several `rucio upload` jobs send one file to one store at once, one can fail with the store's 423. It loses nothing, and can be repeated.

**Open.**

**Found by** CI, once, in `test_thirteen_jobs_register_one_file_and_leave_one_copy`.

**How it showed.** A job exited with 79, after "423 the file is being written".

**Cause.** `lfns2pfns` gives an upload's path to every job that asks until a write to it is signed, since each job asks several times. The writes get a path each, but a job first looks for the file at the shared one.

**Weighed.** Signing the look for another path, once a write has been signed, leaves the order in which the look is signed first.

**Left to try.** Give the job its mark with the path, and give an unused path only to the job with that mark. The path that `add_replicas` opens needs the same.

**Rucio.** Its client looks for the file twice before it writes, and gives up unless it gets 404. With signed URLs all jobs share one path there, so by the client's code they fail alike. Rucio's server was not run.
A look that gets 200 fails too, at the second with "Unable to remove temporary file".

**The test that met it** left to chance whether jobs began during another's registration, and so whether this bug showed. Its thirteen jobs now all write, and then register at once. One more follows alone.

**Test.** `test_a_jobs_look_for_its_file_does_not_meet_another_jobs_write` in `tests/rucio/test_unregistered.py` is expected to fail. It lets the write end first, so the look gets 200 and not 423.
