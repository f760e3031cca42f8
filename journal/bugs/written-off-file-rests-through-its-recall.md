# A written-off file on tape never comes back

**Found by** rerunning the script of [an earlier bug](write-off-unread-after-an-hour.md), which an independent test by a model had written.

**How it showed.** A file was written off while its tape's API was down. A day later the store showed the good bytes, and the file stayed written off. Nothing was deleted.

**Cause.** A fix bred it. Version 0.4 listed such a file again on the tape's checksum. Since the rescue reads the bytes, it needs a recall first.
The rescue of a written-off file turned every wait into its long rest: 6.5 hours in this run. By then the recall had ended, and the next look began another.

**Fix.** A wait for a recall that is going well has its own kind, `Recalling`, and the rescue keeps its delay. Failures still rest, and show as no problem.

**Cost.** A written-off file that has rotted on tape behind its checksum is recalled and read at each look, at most daily once it is old.

**Test.** `tests/audit/test_write_offs.py`, `test_the_rescue_of_a_written_off_file_does_not_rest_in_the_middle_of_a_recall`. Seen to fail without the fix.

**Weighed and left.** Keeping the delay of every wait that blames no store. A store that is closed for reading would then have each written-off file looked at twice a minute, for ever.
