# An administrator could set the wait after a restore away

**Found by** a model that reviewed the design.

**How it showed.** `kestrel settings set deletion.resume_after=never` let deletion resume while the old catalogue's delete tokens were alive.

**Cause.** What a restore records was kept among the ordinary settings.

**Fix.** The API and `--set` refuse the keys in `SAFEGUARDS`, and a grid file's values for them are passed over.

**Test.** `tests/api/test_safeguards.py`.
