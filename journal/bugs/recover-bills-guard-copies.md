# `kestrel recover` made owners pay for guard copies, for a week

**Found by** an independent test of restores, by a model.

**How it showed.** A restore came while uploads still had guard copies. Afterwards their owner was over her limit, and her uploads were refused.

**Cause.** Every recovered copy got the `keep_until` of an upload.

**Fix.** One that had neither that nor a lock in the replaced catalogue gets none, unless a rule on its file had found no store.

**Cost.** A look at each recovered file's locks. A dark file's path does not say what it was, so that still counts as an upload.

**Test.** `tests/launcher/test_recovering_as_it_was.py`.
