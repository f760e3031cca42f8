# A proxy's repeat ordered an undone erasure anew

**Found by** a model that tested 0.6.

**How it showed.** HAProxy sent a call again whose answer was lost. An erasure that had been undone took the only copy, and a removed rule came back.

**Cause.** A call was marked as done only if its answer had no body, or its route asked for that.

**Fix.** Every route keeps its answer unless it says why it need not. Rules get ids that are derived from the call's.

**Cost.** See [calls act once](../calls-act-once.md).

**Test.** `tests/api/test_repeated_calls.py`.
