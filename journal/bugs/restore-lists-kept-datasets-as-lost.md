# With several cells, a restore said that the backup lacked datasets that it had

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** A dataset got its first file in another cell after the backup. The list of losses named the dataset.

**Cause.** A new part was taken for a new name, [as with attachments](restore-drops-old-containers-member-unlisted.md).

**Fix.** The name is looked for in all cells.

**Cost.** A look-up in the directory for each page of newer names.

**Test.** `tests/cells/test_mending.py`, `test_what_joined_a_collection_in_a_new_part_is_listed_and_the_collection_is_not`.
