# Of two containers that are as near to a file, `inherit` can take the newer one's value

**Known issue (wrong answer).** Of two containers that are as near to a file, `inherit` can take the newer one's value.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** a file is in two datasets. The older dataset is in the newer container, and the newer dataset in the older one. Both containers have the key. `get_metadata_bulk(inherit=True)` gives the newer container's value.

**Cause.** `gathered` in `_inherited` (api/routes/names/did_metadata.py) orders each higher level by the path that led there. Only the first level is in order of age.

**Test.** `tests/known/clients/inherit-takes-newer-of-two.py`, which `make known` runs.
