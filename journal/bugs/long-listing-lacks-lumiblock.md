# `list_files(long=True)` drops its option, so no file has the `lumiblocknr` that PanDA then reads

**Known issue (wrong answer).** `list_files(long=True)` drops its option, so no file has the `lumiblocknr` that PanDA then reads.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** register a file with `meta={"lumiblocknr": 17}`, and list its dataset with `long=True`. The key is absent. PanDA's listing of a dataset's files takes that key without a default whenever it asks for the long form, so it would raise KeyError. PanDA itself was not run.

**Cause.** `Long` and `FileInfo` in api/routes/names/contents.py. The comment says that every field is always given.

**Test.** `tests/known/clients/long-listing-lacks-lumiblock.py`, which `make known` runs.
