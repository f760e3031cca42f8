# A claim did not stop an old cluster of 0.3

**Found by** an independent test of the known losses, by a model.

**How it showed.** The new cluster claimed the stores and locked a file. The old one erased it when its lifetime ended.

**Cause.** Version 0.3 looks for no notice, and cannot be changed.

**Fix.** A restore from such a backup records its `tokens.issuer` as `deletion.former_api`. While a release up to 0.3 answers there, resuming, uploading and registering are refused.

**Cost.** Up to 5 s for each such check. An old cluster whose API cannot be reached gives the same silence as one that has stopped. Until 0.7 that was taken for stopped. It now takes the operator's word, by emptying the setting.

**Test.** `tests/audit/test_renewed_markers.py`, `test_no_claim_is_made_while_a_release_answers_that_would_not_heed_it`.
