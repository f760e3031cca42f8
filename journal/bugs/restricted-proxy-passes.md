# A restricted proxy could pass for one with its signer's rights

**Found by** a model that read and tried the new code, before any release.

**Cause.** Only the end of the proxy's extension was compared. A restricted proxy ends with its policy's text, which could be those same bytes. Only its signer could have made it so.

**Fix.** The whole extension is compared.

**Cost.** None.

**Test.** `test_each_other_refusal_says_why` in `tests/rucio/test_certificates.py`.
