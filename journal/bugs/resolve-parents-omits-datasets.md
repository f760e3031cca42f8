# `list_replicas(resolve_parents=True)` names only the collections that were asked for, so a file in two datasets is said to have no parent

**Known issue (wrong answer).** `list_replicas(resolve_parents=True)` names only the collections that were asked for, so a file in two datasets is said to have no parent.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** a file is in `demo:run` and `demo:selection`, and `demo:run` in the container `demo:year`. Asked for the file, `parents` is `[]`. Asked for the container, it is `["demo:year"]`, with no dataset.

**Cause.** `FileReplicas.parents` in `api/routes/copies/lookups.py` has only "those of the collections asked for that hold it". That is all that Rucio's downloader needs, and it is older than 0.6.

**Test.** `tests/known/outside/resolve-parents-omits-datasets.py`, which `make known` runs.
