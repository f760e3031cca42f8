# The numbered repeat of an upload's start attaches the file again and calls off its erasure

**Open.** No fix has been tried.

**Found by** an independent test of names and transactions, by a model.

**Harm:** answers wrongly (mild: acknowledged changes are undone). **Promises:** P12 (a write whose answer was lost is not carried out twice), P1. api.md's table of repeats does not name this route, but its text says that a repeat does no harm.

**Trigger:** One lost answer. `POST /v1/uploads` with `X-Kestrel-Try: CALL/0` takes effect. Another client detaches the file and erases it. Then `CALL/1` arrives; Kestrel's client repeats for 60 s.

**Got:** The file is in the dataset again, and the erasure has lapsed.

**Runs:** 2 of 2. **Control:** Passed: the repeat of a plain attachment changes nothing.

**Cause:** `api/routes/copies/uploads.py`, `start_uploads`, is neither `whole` nor `once`. So `catalogue/lifecycle/uploads.py` runs `_open` (which joins the dataset) and `windows.note_wanted` anew. A first try has no row in `tries` (`db/tries.py`, `merged`). K109 is about Rucio's client, which cannot number its tries.

**Same mistake elsewhere,** by reading: `POST /v1/registrations` and `POST /replicas`.

**Commit:** 198365fd, so 0.4 has it.

**Test.** `tests/known/names/repeated-upload-undoes-detach-and-erasure.py`, which is expected to fail.
