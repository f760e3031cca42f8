# An `api_name` that a later deployment added was in no certificate

**Found by** an independent test of the catalogue's machines, by a model.

**How it showed.** `kestrel deploy` succeeded, and every call to that name failed with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** Only the first of the API's URLs was named, and the old issuer keeps that place.

**Fix.** An API machine's certificate names each of them that is not another API machine's own.

**Cost.** None.

**Test.** `tests/launcher/test_deploy.py`, `test_an_api_name_that_is_added_later_is_in_the_certificates_of_the_api`.
