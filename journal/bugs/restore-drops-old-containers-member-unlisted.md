# With several cells, a restore lost an attachment and did not list it

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** After the backup, an old container got its first member of another cell. After the restore it was empty again, and the list of losses was too.

**Cause.** Each cell was compared with its former self alone. The member's cell had no part of the container in the backup, so it took the container for a new one.

**Fix.** Whether a collection exists is asked of all cells, as a look-up does. One probe replaces two.

**Cost.** A look-up for each page that has differences.

**Test.** `tests/cells/test_mending.py`, `test_what_joined_a_collection_in_a_new_part_is_listed_and_the_collection_is_not`.
