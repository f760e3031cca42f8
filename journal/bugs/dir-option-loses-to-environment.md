# `--dir X` acted on another catalogue

**Found by** a model that tested the operator's tools, as a lead, and shown by another that tested the clients.

**How it showed.** With `KESTREL_DATABASE_URL` set, `migrate`, `rotate keys`, `backup` and `recover` used that, whatever folder
was named.

**Cause.** The variable was looked at first.

**Fix.** A folder on the command line decides, and must hold a cluster. `kestrel run` is as before.

**Cost.** None.

**Test.** `tests/launcher/test_operators_slips.py`, `test_a_folder_that_is_named_outweighs_the_environments_catalogue`. Seen to
fail without the fix. The reproducing script is clean.
