# The numbered repeat of an upload's start attached the file again and called off its erasure

**Found by** an independent test of names and transactions, by a model.

**How it showed.** `POST /v1/uploads` took effect, and its answer was lost. Another client detached the file and erased it. After the repeat it was in the dataset again, and the erasure had lapsed.

**Cause.** The call's answer has signed URLs, so it is not kept, and nothing else showed a repeat what its first try had done. `POST /v1/registrations` and `POST /replicas` had the same fault.

**Fix.** Each try records the files that it has dealt with, in their own cells and in the same transaction (`tries.FilesDone`). A repeat still gets a URL for such a file, but neither attaches it nor notes it as wanted.

**Cost.** One row for each numbered call and cell, kept as long as the history, and a week at least. It travels with the transaction's other writes. Only a repeat reads it.

**Test.** `tests/scenarios/test_late_tries.py`, `test_a_repeat_undoes_neither_a_detachment_nor_an_erasure_and_a_new_call_does`. It failed without the fix.
