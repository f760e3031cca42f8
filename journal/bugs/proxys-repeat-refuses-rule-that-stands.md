# A proxy's repeat was refused as the duplicate of its own rule

**Found by** a model that tested 0.6.

**How it showed.** A rule that was stated once, with no `id`, got `DuplicateRule`, and stood.

**Cause.** Each try drew a new id.

**Fix.** All tries of a call derive the same id.

**Cost.** See [calls act once](../calls-act-once.md).

**Test.** `tests/api/test_repeated_calls.py`.
