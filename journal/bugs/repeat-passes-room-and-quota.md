# A repeat by Rucio's client wrote at a store with no look at room or quota

**Found by:** a reading of the code, by a model

**How it showed:** In a test, none of ten repeats was refused at a full `--no-delete` store, where each leaves a copy. One at a store where nothing paid for the file
took its owner past a limit, and any number could be open at once.

**Cause:** `uploads.redo` opened a path with none of the checks of an upload's start.

**Fix:** It shares those of the store and of the number of attempts. Where nothing pays for the file, it takes quota and room as a new upload does.
Elsewhere it needs no quota, and is refused only at a store that is overdrawn, so an upload that just fitted can still be repeated.

**Cost:** A refusal ends the client's whole command, with its reason. Each client can still overdraw by the one file that it is writing.

**Test:** `tests/transfers/test_upload_safety.py`, the three with `once_more` in their names. They failed without the fix.
