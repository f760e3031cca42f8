# Deploying without the first API machine stopped every upload and copy

**Found by:** [a run with 900 million files](../nine-hundred-million.md#mistakes), which it made void.

**How it showed:** The stores answered that they could not get the keys of our tokens.

**Cause:** Without `api_name`, the first API machine is the tokens' issuer, and the catalogue keeps that. `kestrel deploy` dropped it in silence.

**Fix:** Deploying again keeps the issuer first, and refuses a file without it unless that states another.

**Test:** `launcher/test_deploy.py`, `test_deploying_again_keeps_the_issuer_unless_another_is_stated`.
