# An `api_name` that is added by a later deployment is in no certificate

**Open.** No fix has been tried.

**Found by** an independent test of the catalogue's machines, by a model.

**Harm:** broken promise. No client can reach Kestrel by that name, and nothing says why.

**Promise:** `docs/deployment.md`: `api_name` is "a DNS name or load balancer that leads to any API machine", and the cluster
file may be edited and deployed again (G5, X11).

**Takes:** plain use. Deploy without `api_name`. Later add it, deploy again, copy the folders and restart.

**Expected:** the API's certificates name it, or `kestrel deploy` refuses and says what to do.

**Got:** the command succeeds. Each call to that name fails with `CERTIFICATE_VERIFY_FAILED`.
`kestrel rotate certificates` does not mend it.

**Cause:** `launcher/credentials.py`, `issue_certificates`, adds only the host of `plan.api_url`, the first of `api_urls`.
`launcher/deployment.py`, `_issuer_first`, keeps the old issuer in that place. So the new name is never asked for.

**Repeated:** 2 of 2. The control has `api_name` from the first deployment, and its calls get 200.

**Test.** `tests/known/nodes/later-api-name-gets-no-certificate.py`, which is expected to fail.
