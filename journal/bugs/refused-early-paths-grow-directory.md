# With several cells, refused calls for a path to write grow the directory

**Known issue (broken promise).** With several cells, each name for which Rucio's client is refused a path to write stays in the directory for good.

**Open.** It is what is left of [K25](k25-refused-calls-grow-directory.md).

**Found by** a reading of that fix, and then shown on a real API, by a model.

**How it shows.** An account with no quota asked `lfns2pfns` for 1,100 paths to write in its own scope. Each was refused, and left a row in the directory for good.

**Cause.** That call claims its name before the cell has judged it, and not on credit. By reading, so does an upload whose dataset needs a new part.

**Weighed, and not built.** Credit would bound it. But each row costs a call of its own, as an empty dataset does, which no quota bounds either.

**Test.** `test_refused_early_paths_leave_a_bounded_number_of_claims` in `tests/cells/test_names_api.py` is expected to fail.
