# Deletions whose witness was on tape paused for 30 s after every 500 files

**Found by** an independent test of tape, by a model.

**How it showed.** 4,000 files of 1 kB took 226 s, while the tape was idle.

**Cause.** A file that found the store's requests full was put off for 30 s, although they ended a few seconds later.

**Fix.** It comes back as the files in recall do: soon while the store brings files, and ever later while it brings none.

**Cost.** More looks at files that wait. They still back off to 100 a second.

**Test.** `tests/transfers/test_tape_witnesses.py`, `test_a_witness_that_finds_the_requests_full_comes_back_as_soon_as_the_others`.
