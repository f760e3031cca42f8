# A machine with a new folder founded an empty catalogue over a dropped database

**Found by** a reading of the code, by a model.

**How it showed.** `kestrel up` succeeded, and the empty catalogue was served.

**Cause.** Only each machine's `catalogue.id` said that there had been a catalogue.

**Fix.** The server says so too, in a comment on the role `kestrel`, which outlives the database. A new folder takes that over, and refuses
like the others. The operator's consent is still the removal of `catalogue.id`: `catalogue.known` stays, and tells that from a new folder.

**Cost.** With `--database-url` Kestrel keeps nothing outside its database. A dropped one is an error there, and an empty one that was made
in its place is founded by a new folder, as it must be at a first start.

**Test.** `tests/launcher/test_belonging.py`, `test_a_new_machine_folder_founds_nothing_over_a_dropped_database`. Seen to fail without the fix.
