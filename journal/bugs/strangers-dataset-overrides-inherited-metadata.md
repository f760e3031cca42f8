# Any account can override the metadata that another's file inherits, by putting the file into a dataset of its own

**Known issue (wrong answer).** Any account can override the metadata that another's file inherits, by putting the file into a dataset of its own.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Mei's container has `quality=bad`, and her file lies in a dataset beneath it. Omar makes a dataset with `quality=good` and attaches her file.
`POST /dids/bulkmeta` with `inherit` then gives `quality=good` for her file, to her too. She cannot detach it (403), and the answer does not say where the value is from.

**Cause.** `_inherited` in `api/routes/names/did_metadata.py` goes by distance over all parents, whoever owns them.

**Test.** `tests/known/access/strangers-dataset-overrides-inherited-metadata.py`, which `make known` runs.
