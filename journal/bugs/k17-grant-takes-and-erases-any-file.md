# A right to register in one scope let its holder take and erase another group's file

**Fixed.**

**Found by** a reading of the manual's warnings, and then shown on real processes, by a model. mei registered a file that waited to be adopted under her own name, and erased its only copy.

**Cause.** A grant named a scope and a store, and no folder.

**Fix.** A grant has folders, by default the scope's own. The path is checked before the store is asked, so a refusal tells nothing of the file, and again as it is listed. Earlier grants get the default.

**Cost.** A grant for files elsewhere must be given again with `--under`.

**Test.** `test_a_grant_reaches_only_its_folders` in `tests/operations/test_workflows.py`, which fails without the fix.
