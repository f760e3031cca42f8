# Ordinary restarts of a mover left healthy copies resting for up to an hour

**Found by:** an independent test of the fixes to the mover, by a model

**How it showed:** After 12 restarts during the copy of one dataset, its last two files were STUCK for 9 minutes with every store well.

**Cause:** The movers that found a copy cut short were counted for the task. So a file that was cut once was charged with every restart
since its task began.

**Fix:** They are counted for each file, in `tasks.cut_files` beside `found_cut_by`.

**Cost:** A column. A clean stop still counts like a death, so one file whose own copy is cut five times rests, for 10 s at first.

**Test:** `tests/transfers/test_failed_copies.py`, `test_a_file_is_not_charged_with_the_movers_that_cut_others_of_its_task`. It plants the
earlier cuts through the changed function, so it cannot be run on the old code. With that function counting by task again it fails, also if only the
real mover's call counts so.
