# A restore trusted again an issuer that had been switched off

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** After the restore, a fresh token of that issuer signed in as root.

**Cause:** Settings went back with the backup, also those that say whose word on a caller is believed.

**Fix:** If a replaced catalogue has another issuer, audience or scope, the issuer is switched off in the swap, and likewise
`api.proxies`. The newer values are listed and not taken over, since an intruder may have set them.

**Cost:** After such a restore an operator must set them again.

**Test:** `launcher/test_restore_keeps.py`, `test_an_issuer_or_a_proxy_that_is_no_longer_trusted_as_it_was_is_switched_off`, which
failed without the fix.
