# A single server whose folder was missing served an empty catalogue

**Found by** a model that followed the leads of other tests.

**How it showed.** With the mount absent, `kestrel up` said that all was well, and an acknowledged dataset did not exist.

**Cause.** `initdb` ran whenever the data folder was missing.

**Fix.** `catalogue.id` records the catalogue, and a missing or other one is refused, at each start of the server. A folder of an
earlier release counts as founded if its roster has an API process. The file also says that the database has been filled. From then on
one that was dropped, or an empty one at `--database-url`, is refused before anything is written to it.

**Cost.** After a lost disk, a move to another server, or a restart with the database dropped, the operator removes that file before
restoring. A machine with a new folder [asks the server](new-folder-founds-over-dropped-database.md).

**Test.** `tests/launcher/test_belonging.py`, `test_a_single_server_starts_only_on_its_own_folder_until_that_is_given_up`, seen to
fail without the comparison of identifiers. `test_last_release.py` covers old folders. The reproducing script is clean.
`test_a_database_that_was_dropped_is_not_founded_anew_unasked` and `test_an_empty_database_at_another_url_is_not_founded` were both seen to fail without the record.
