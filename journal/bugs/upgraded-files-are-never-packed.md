# The files of an upgraded catalogue were never packed

**Found by** reading the packer beside the migration from 0.5, by a model, before any release had packs.

**How it showed.** With `files.pack_after` set, every file from 0.5 stayed loose until something changed it. Those are the files at rest, so an archive gained nothing.

**Cause.** The packer took only files that are `counted`. The upgrade leaves all uncounted, and its backfill changes only those that have a copy kept waiting.

**Fix.** The packer asks what the backfill asks. A file with no such copy has no charge to come, and is packed.

**Test.** `tests/catalogue/test_waiting_copies.py::test_a_file_of_05_is_packed_unless_a_charge_for_it_is_still_to_come`.
