# Once a store gave an error for 21 paths of a dump, none of its dark files was cleaned up or held again

**Found by** an independent test of large and odd input, by a model.

**How it showed.** A folder that the server could not enter had 25 unlisted paths. Five other dark files stayed `confirmed` for good, and nothing said why.

**Cause.** The review waited until at most 20 paths were `sighted`, and a path stays so after an error.

**Fix.** It waits only for paths that have not been asked for. One that got an error still counts as dark, so in doubt the others are held for an operator. The audit shows the error while the newest dump has that path.

**Cost.** A store that fails many looks for a while can have its confirmed files held, where they would have gone later by themselves.

**Test.** `tests/audit/test_dark.py`, `test_paths_that_the_store_refuses_hold_up_no_other`. It failed without the fix.
