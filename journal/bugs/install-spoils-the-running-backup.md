# Installing 0.6 over a running 0.5 stopped its backup

**Fixed.**

**Found by** an upgrade by hand, by a model, with `pip install` over the environment that ran.

**How it showed.** Between the install and `kestrel upgrade`, the backup of each of three cells marked its sound base as damaged, failed to take another, and was reported as behind.
No other program of PostgreSQL's could have been started then either.

**Cause.** A process of 0.5 starts those through `launcher/tether.py`, by its path, and 0.6 had moved that file. The tests run each release from a folder of its own, so they never saw it.

**Fix.** The file is back where it was. A second trial then met the seconds in which pip has removed it, so a process now keeps the file's text, and runs that.

**What remains.** A process of 0.5 still needs the file. If it reads the backup back in those seconds, it marks the base, and takes a new one. A restore judges a marked base for itself, and one from it was whole.
By the code, it would also set aside the segments of WAL that it tests just then. That was not seen. So [the upgrade steps](../../docs/upgrading.md#before) stop the backup meanwhile. In a trial, a moment during that stop could be restored.

**Test.** `tests/launcher/test_last_release.py`, `test_the_scripts_that_its_processes_start_are_where_they_were`. And `tests/launcher/test_tether.py`. Each failed without its fix.
