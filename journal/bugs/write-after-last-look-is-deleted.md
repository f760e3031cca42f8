# What a site wrote between the last look and the DELETE was deleted

**Fixed.**

**Found by** a reading of [the last look](../last-look.md), and then shown with the reaper's own steps, by a model.

**How it showed.** An adopted copy was spare. Its site wrote other bytes at that path after Kestrel had looked at its size and date, and before the DELETE landed. They went. The audit's deletions of dark files took the same steps.

**Cause.** The look and the deletion are two requests, and WebDAV has no DELETE on condition that all our stores heed.

**Fix.** Kestrel sends no DELETE to a path that it did not name, unless the store is [marked exclusive](../exclusive-stores.md).

**Cost.** Without the mark those bytes stay.

**Test.** `tests/audit/test_exclusive_stores.py`, and `test_the_reaper_leaves_what_is_written_just_before_its_delete` in `tests/audit/test_last_look.py`.
