# Repeating an interrupted `rucio upload` did not finish it

**Fixed.** Where the connection is not kept, the listing of scopes is noted in the catalogue for 5 s, by the client's token, program and address. Tests: `test_an_upload_is_told_by_its_listing_of_scopes_where_no_connection_is_kept`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the clients, by a model

**How it showed:** A file that another dataset had stayed out of the new one. A new file with no dataset stayed without its rule.

**Cause:** The client skips a file that it finds at its URL, and Kestrel gave it a new URL only for a file in no dataset. It
states a file's rule only in the run that registers the file.

**Fix:** Each URL that is signed for that client is recorded for a day, with the file's datasets. A signed path is never handed
out again, and its writer gets a new one until the file joins a dataset or is locked there. It also does while the only copy has yet to settle,
so that the repeat waits and does not say that the file exists.

Only "no such file" from `get_metadata` makes the client state a rule, and only the client knows that rule's lifetime. So that is the answer
to an upload's own look at its account's upload with no dataset, rule or erasure (`api/uploads/rucio_repeats.py`). The registration that follows still refuses
other bytes. Other callers find the file. The command names itself in a header, and the Python class has just listed its account's scopes on the
same connection.

**What is left:** Behind a proxy that does not keep connections, the Python class and `rucio -v upload` show neither sign. Hiding the file
from every caller would break programs that register a file and then ask for it. The file is kept as a held copy.

**Cost:** One more write and three more reads for each `rucio upload`. For a day, that account must pass `operation="read"` to
`lfns2pfns` for such a file. A script that lists its scopes and at once asks for such a file does not find it. Behind a proxy that shares
connections the listing [may be another client's](pooled-metadata-not-found.md).

**Test:** `tests/rucio/test_daily_work.py`, `test_repeating_an_upload_of_a_file_that_another_dataset_has_attaches_it`, and `tests/rucio/test_repeats.py`.
They failed without the fix, and the reproducing script exits 0. For what is left: `tests/known/clients/rucio-upload-repeat-does-not-finish.py`.
