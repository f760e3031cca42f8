# A file that is recovered from its path alone is not in its dataset (K12)

**Assumed.** It needs the loss of every disk of a cell, and [no restore can do better](../what-only-lost-disks-knew.md).

**Narrowed.** Such a file is put in `SCOPE:recovered.OWNER.DATE`, where its owner finds it. That has no rule and no lifetime.

**Found by** a review of the documented limits, by a model.

**How it shows.** With no replaced catalogue, `kestrel recover` gives a file that is newer than the backup to the owner of its scope, outside its dataset. A name of 200 characters or more that 0.4 wrote comes back only as a dark file.

**Cause.** The attachment was written only in the catalogue that is lost. Backup and stores are the same whichever dataset it was, so no restore can tell. [Newer paths](k12-long-name-not-recovered.md) do hold the whole name.

**Tried.** Each upload went into a folder with its dataset's name, as it does on tape, and `kestrel recover` put the file back in that dataset. A file that had stayed in its dataset came back in it.
But another had been uploaded to `scratch`, attached to `keep`, and detached. It came back in `scratch` alone, **and was erased with that.** Today no erasure of either takes it.
No attachment or detachment writes to a store, so nothing there can tell those two files apart.

**Weighed.** A note beside each file, rewritten at each attachment, would make those calls wait for every store that has a copy. Waiting for the backup before each answer would let its folder stop the catalogue. Neither was built. With `backup.to`, only the last seconds' files are concerned.

**Test.** `test_a_file_that_is_recovered_without_the_replaced_catalogue_is_back_in_its_dataset` in `tests/known/test_restores_and_imports.py` is expected to fail.
`tests/launcher/test_what_only_lost_disks_knew.py` has the narrowing.
