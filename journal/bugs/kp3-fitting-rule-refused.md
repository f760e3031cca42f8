# The packer refused a rule that fitted

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** Datasets of 40, 30 and 30 kB at A, and limits of 69 and 59 kB.

**Cause.** The tries differed only in luck, which ranks below where the data lies. And after a restore from a dump, a reservation no longer knew its files.

**Fix.** Later tries place a growing share of the datasets by luck alone, which can reach any arrangement. A restore gives reservations a new snapshot.

**Cost.** Up to 500 tries before a refusal. Exact packing is NP-hard, so a tight fit of many datasets can still be missed. A file that had joined before the dump was taken counts as reserved for.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_tight_fit_is_found_though_all_the_data_lies_at_one_store`, and `tests/catalogue/test_reservations.py`, `test_a_file_that_joins_after_a_restore_does_not_spend_the_reservation`. Seen to fail without the fix. The script that showed it now passes.
`test_an_exact_fit_of_many_datasets_is_found` shows what is left, as an expected failure, with 30 datasets.
