# Version 0.2's upload exited with 1, and not 75, while a store was down

**Fixed.** Kestrel's own clients from before 0.3.0 are refused. Other programs get the same path again at a store that is down, however often they ask. Tests: `test_kestrels_own_clients_from_before_0_3_are_refused`, `test_a_program_gets_one_path_at_a_store_that_is_down_however_often_it_asks`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the last release's programs, by a model.

**How it showed:** Three runs against a store that was down gave 75, 1 and 1. Against a server of 0.2 all gave 75.

**Cause:** [Repeats at such a store were refused](upload-retries-lock-out.md) in the ticket's `error`, which programs of 0.2 take as final.

**Fix:** By default `POST /v1/uploads` gives a new URL again, so a program learns from the store that it is away. It stops at 40 open attempts, which
keeps 10 for the store's return. Kestrel's client sends `unless_down` and is refused at once, as Rucio's is.

**Cost:** A field in the request. Other programs leave up to 40 open attempts to be cleared away.

**What is left:** The refusal after 40 attempts, about 13 runs within `upload.window`, is still final to them. So was 0.2's own, after 50. From reading, so is the
error that says that no data server of an XRootD cluster could be chosen.

**Not taken:** The open attempt's URL cannot be given again: a cut write may lie there, and a second writer could spoil the first's. A 503 fails the call's other files.

**Test:** `transfers/test_upload_copies.py`, `test_a_program_gets_urls_at_a_store_that_is_down_but_cannot_use_up_its_attempts`, which failed without the fix.
An expected failure follows it. The reproducing script gave 75 three times.
