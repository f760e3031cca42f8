# Files that join after several drains lack a copy for minutes

**Known issue (stuck or slow).** After several drains, a file that joins a dataset can lack a copy for some minutes, while rules that place files alone make way for one that keeps them together.

**Open.**

**Found by** an independent test of the fixes to heirs, by a model.

**How it shows.** Two rules that place files alone, and one that keeps them together, have left three drained stores. Later files get two copies of three, with needless ones in between, and the third rule is stuck. It heals after 2 to 3.5 minutes.

**Cause.** Not found. Probably the stuck rule is not woken once [a way is made](no-way-is-made-for-later-files.md). No fix was tried.

**Test.** `tests/known/records/later-file-sticks-dataset-rule.py`. It depends on timing: it showed for its finder, and not in one later run.
