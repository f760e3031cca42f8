# The repeat of an attachment with a store acted again

**Found by** a model that tested 0.6.

**How it showed.** It got `FileAlreadyExists`, or undid a detachment.

**Cause.** A call that registered files first was never marked as done.

**Fix.** The registration is `leading_up`, and the attachment ends the call. `/dirac/addfiles` ends with a write in cell 0.

**Cost.** See [calls act once](../calls-act-once.md).

**Test.** `tests/api/test_repeated_calls.py`.
