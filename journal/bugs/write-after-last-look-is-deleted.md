# What a site writes between the last look and the DELETE is deleted

**Known issue (loss).** What a site writes at an adopted or dark path, between Kestrel's last look and its DELETE, is deleted.

**Open.**

**Found by** a reading of [the last look](../last-look.md), and then shown with the reaper's own steps, by a model.

**How it shows.** An adopted copy is spare. Its site writes other bytes at that path after Kestrel has looked at its size and date, and before the DELETE lands. They go. The audit's deletions of dark files take the same steps.

**Cause.** The look and the deletion are two requests, and WebDAV has no DELETE on condition that all our stores heed.

**Weighed, and not built.** To rename the path first, and look again under the new name. A crash in between would leave a site's file under a name of ours.

**Test.** `test_the_reaper_leaves_what_is_written_just_before_its_delete` in `tests/audit/test_last_look.py` is expected to fail.
