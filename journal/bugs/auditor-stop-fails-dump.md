# Stopping an auditor during a comparison counted as the dump's failure

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** SIGTERM made `Comparison.close` raise DuckDB's `ResourceInUseException`. It was logged as an internal error, and the
store's chore was set aside. By the code, it also counted towards the five failures after which a dump is refused.

**Cause:** `close` waited only for the statements that load the two sides. The others ran on the main connection, or on a cursor that it did
not know.

**Fix:** Every statement runs on a cursor that `close` knows, and it interrupts them again and again until none is left.

**Cost:** None.

**Test:** `tests/audit/test_stopping.py`, `test_closing_ends_a_comparison_that_is_under_way`, which failed without the fix.
