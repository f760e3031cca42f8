# `kestrel register --account` passed the account's quota

**Found by:** an independent test of clients and connectors, by a model

**How it showed:** It took 10 kB under a limit of 3 kB with exit code 0. The rule was stuck, and second copies that got no lock
would have been deleted after `upload.keep`.

**Cause:** A registration looked at no quota, and its rule was stated on an empty dataset.

**Fix:** Each file is charged like an upload, to its owner and to the account of its dataset. One that does not fit is refused and
left as it is. An import and a recovery still take everything, and so does an account with no limit at that store.

**Cost:** One more read for each batch.

**A second round.** A second copy of another account's file was counted only once the evaluator had locked it, so batches in a row left the rule
stuck. Under a limit, the registration now makes the lock of the dataset's rule itself, and so does one of a file that the store has already.
`tests/catalogue/test_what_is_paid.py`, `test_registrations_in_a_row_of_anothers_files_stay_within_the_quota_of_the_datasets_rule` failed without that.

**Test:** `tests/audit/test_adoption.py`, `test_a_registration_stays_within_its_accounts_quota`. It failed without the fix.
