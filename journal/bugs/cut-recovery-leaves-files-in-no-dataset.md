# A recovery that is cut short can leave files in no dataset

**Known issue (broken promise).** If `kestrel recover` dies just after it has registered a page of dark files, its repeat does not put those in `SCOPE:recovered.OWNER.DATE`. They are registered and kept, in no dataset, and nobody is told their names.

**Found by** the model that built [that dataset](k12-recovered-file-loses-its-dataset.md), by reading. An independent test by a model showed it.

**Cause.** Registering and gathering are two transactions, and a repeat gathers only the files that it has registered itself.

**Weighed.** A registration can name a dataset, but that one's name has the file's cell, which is not known beforehand.

**Test.** `test_a_recovery_that_was_cut_short_gathers_its_files_at_the_repeat` in `tests/known/test_restores_and_imports.py` is expected to fail.
