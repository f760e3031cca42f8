# Checks and witnesses' recalls are capped for each process, not for the cluster (K68)

**Known issue (broken promise).** [Short requests](../../docs/storage.md#what-a-site-sees), and the recalls of verifiers and reapers, are capped for each process. A store's load grows with their number.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** With the cap on a tape's open stage requests set to 2, two instances of what each verifier and reaper has opened 4. The real cap is 500 requests and 2,000 files for each process, beside `transfer.recalls`.
By reading, the cap on short requests multiplies in the same way. Nothing is lost: a request that a store refuses is made again.

**Cause.** Each process counts only its own. `max_inbound` and `max_outbound` count copies, and `transfer.recalls` the movers' recalls.

**Weighed, and not built.** The shares of `runner/shares.py` could serve, but one cell does not use them. Every check of an upload would then wait for a share, and stop with cell 0.

**Test.** `test_two_processes_together_keep_to_a_tapes_number_of_open_requests` in `tests/known/test_caps.py` is expected to fail.
