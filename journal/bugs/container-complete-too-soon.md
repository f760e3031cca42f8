# A spread container's rule was complete while its last file lacked a copy

**Found by:** reading the code, and then forcing the case. No release had it.

**How it showed:** `rule.complete` came too soon, and so never when it was true. A poll of the rule could also say `complete`.

**Cause:** Parts are read at different moments, and the container's gates do not stop a change to a dataset beneath it. One cell was read, a dataset then gained a part and a file there and was closed, and only then was its home read. Each reading was complete.

**Fix:** A spread container's rule that seems complete is read again. All beneath it has then been seen closed, so its files were there before the second reading began. Rules on datasets are read once, as before.

**Test:** `cells/test_completion.py`, the two `test_a_last_file_and_a_close_...`. Both failed without the fix.
