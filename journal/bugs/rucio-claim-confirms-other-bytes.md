# `rucio upload` succeeds although its name has passed to other bytes

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** Two jobs sent different bytes under one name. Both exited with 0, and the first one's bytes were at no store.

**Cause:** The claim has only the name, and was judged by the file that had it now.

**Fix:** Signed paths are kept by name, and the claim is judged by them. [The design](../claims-by-name.md) has the rule.

**Cost:** While a claim may be either job's, both are refused. The client attaches the name to its dataset even after a refusal.

**Test:** `tests/rucio/test_own_bytes.py`, `test_a_claim_fails_once_its_name_has_passed_to_other_bytes`. It failed without the fix.
