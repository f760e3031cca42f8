# With several cells, refused calls for a path to write grow the directory

**Fixed.** It was what was left of [K25](k25-refused-calls-grow-directory.md).

**Found by** a reading of that fix, and then shown on a real API, by a model.

**How it shows.** An account with no quota asked `lfns2pfns` for 1,100 paths to write in its own scope. Each was refused, and left a row in the directory for good.

**Cause.** That call claims its name before the cell has judged it, and not on credit. By reading, so does an upload whose dataset needs a new part.

**Fix.** A path to write is claimed on credit. Beyond that, only the cell that accepts it claims the name.

**Test.** `test_refused_early_paths_leave_a_bounded_number_of_claims` in `tests/cells/test_names_api.py`.
