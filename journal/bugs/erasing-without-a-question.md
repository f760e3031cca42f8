# Several commands erased data, or lifted a pause, without asking

**Found by** an independent test of the manual, by a model.

**How it showed.** With no terminal, `kestrel erase` and `kestrel apply` needed no `--yes`. "Delete after" and `dataset lifetime` never asked, and a lifetime of 0 erased at once, though elsewhere 0 means never. The guide's `rule update --lifetime 30d` brought an erasure forward. A grid file with `deletion.paused = false` lifted an emergency pause.

**Cause.** Each had a sentence in the manual in place of a safe default.

**Fix.** `erase`, `apply` and a lifetime that brings an erasure forward ask, and need `--yes` in a script. "Delete after" and `dataset lifetime` ask at a terminal, and the latter refuses 0. No grid file resumes deletion.

**Cost.** Scripts must add `--yes`.

**Test.** Five tests in `tests/operations/test_erasing.py`, from `test_a_script_erases_only_with_yes` on. They failed without the fix.

**Tried or weighed.** Needing `--yes` in scripts for "delete after" and `dataset lifetime` too was weighed. Their words already say what they do, and nothing goes at once, so that would break workflows for no gain.
