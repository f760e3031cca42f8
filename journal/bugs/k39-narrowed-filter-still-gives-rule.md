# A narrowed subscription still gives a waiting match its rule

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A match that waits, as for quota, still gets its rule after the subscription's filter was narrowed by metadata to leave it out.

**Cause.** [A match is final](../decide-once.md), since judging its metadata again had lost rules.

**Test.** `tests/known/test_one_catalogue.py`: `test_a_waiting_match_gets_no_rule_from_a_filter_that_never_took_it` is expected to fail. It does not cover the spare rules and waits after an upgrade, which that page describes.
