# One storage under two names goes unseen if neither was ever writable

**Open.**

**Found by** the project's own list of known bugs, and shown in a test by a model.

**How it showed.** One file was registered at both names, and so had two copies in the catalogue. The reaper deleted neither.

**Cause.** Only a marker tells two names of one storage from two stores, and a marker must be written.

**Tried and failed.** Sizes, dates and listings were considered instead. A mirror that keeps dates looks the same in all of them, so sound registrations at read-only stores would be refused.
Where one store is a folder of another that its URL does not name, the survey misses it too, and a rule can put both its copies there. Registration and deletion do see that case, by the markers.

**Test.** `tests/audit/test_overlap.py`: `test_one_copy_does_not_count_as_two_where_neither_name_has_a_marker` is expected to fail, and `test_a_copy_is_no_witness_for_itself_where_neither_name_has_a_marker` passes.
