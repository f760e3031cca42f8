# The packer refused a rule that fitted (partly fixed)

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** Datasets of 40, 30 and 30 kB at A, and limits of 69 and 59 kB.

**Cause.** The tries differed only in luck, which ranks below where the data lies. And after a restore from a dump, a reservation no longer knew its files.

**Fix.** Later tries place a growing share of the datasets by luck alone, which can reach any arrangement. A restore gives reservations a new snapshot.

**Cost.** Up to 500 tries before a refusal. Exact packing is NP-hard, so a tight fit of many datasets can still be missed. A file that had joined before the dump was taken counts as reserved for.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_tight_fit_is_found_though_all_the_data_lies_at_one_store`, and `tests/catalogue/test_reservations.py`, `test_a_file_that_joins_after_a_restore_does_not_spend_the_reservation`. Seen to fail without the fix. The script that showed it now passes.

**A second round.** After those tries, `decisions/placing/tight_fits.py` searches. It fills one store at a time by an exact subset sum, and passes the rest on.
For a few datasets it then tries every arrangement. It is skipped if the limits together are too small, and above 5,000 datasets.
A refusal can take about 2 s longer. In `tests/catalogue/test_what_is_paid.py`, `test_an_exact_fit_of_many_datasets_is_found` was the expected failure.

One random case each, with datasets of 0.25 to 1 TB. The limits are those of a known arrangement, and some slack: 0, 1 MB, 100 MB, 1 GB or 10 GB.

| Datasets, stores, copies | Slack with which it was refused before | Now |
|---|---|---|
| 12, 3, 1 | Up to 1 GB | None |
| 20, 4, 1 | All | 100 MB |
| 50, 2, 1 | Up to 1 MB | 0 |
| 40, 5, 1 | Up to 1 GB | Up to 1 MB |
| 60, 10, 2 and 200, 30, 2 | All | 0 |

**Tried and failed.** Exact sums of 32 datasets alone used up the effort before the excess had found room among 30 stores, so rounds of 16 come first.

**Why some is left.** With two limits the question is the partition problem, which is NP-complete, and a call must end within 20 s. To accept what may
not fit would break the promise on quota. `tests/unit/test_tight_fits.py` has an expected failure, with 40 datasets at five stores.
