# Copies from a store deep beneath its token base failed at a redirector

**Found by:** an independent test of the connectors, by a model

**How it showed:** They failed with 400, and the store was called sick.

**Cause:** A shared token's length was counted without the folder that stands before each path.

**Fix:** It is counted.

**Cost:** More tokens at such stores.

**Test:** `tests/drivers/test_redirector_limits.py`, `test_a_shared_token_is_no_longer_for_a_store_deep_beneath_its_token_base`. It
failed without the fix, and the reproducing script no longer shows the bug.
