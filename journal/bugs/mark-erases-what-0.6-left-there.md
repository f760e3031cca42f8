# A store's mark erased files that had come there before any record was kept

**Found by** the model that made marks go by origins, and shown by another.

**How it showed.** Under 0.6 a drain moved a held file to a marked store. After the upgrade the mark erased it.

**Cause.** A file with no record counted as sent by its owner.

**Fix.** It counts so only if its owner's rule or its history shows that. An order that 0.6 gave for any other lapses. See [the record of origins](../scratch-origins.md).

**Cost.** A new mark leaves uploads that are older than `history.keep`. The sweeps' further reads were not timed. An expirer of 0.6 still erases such files until it is replaced.

**Test.** `tests/catalogue/test_scratch.py`, `test_a_file_with_no_record_goes_only_if_it_is_shown_to_have_been_sent` and `test_an_order_of_0_6_lapses_if_nothing_shows_that_its_file_was_sent`.
