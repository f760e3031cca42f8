# A short rule did not start a scratch file's time anew

**Found by** a model that tested 0.6.

**How it showed.** A file that gained a rule and lost it between two sweeps was erased by its old date.

**Cause.** Only sweeps called such orders off, and they see only the present.

**Fix.** `files.hold` withdraws a mark's order when the file gains its first lock or loses its last.

**Cost.** One probe of an index for each such file in scratch space. A rule that ends before the evaluator has locked the file still renews nothing.

**Test.** `tests/catalogue/test_scratch.py`, `test_a_rule_that_comes_and_goes_between_two_sweeps_starts_the_time_anew`.
