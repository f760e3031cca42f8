# Files that fitted a nearly full store were all written, and none could be copied

**Known issue (broken promise).** At a store that [seals by a copy](../../docs/storage.md#sealing) and has `--no-delete`, each upload stays twice.

**The wait is fixed. The second copy at a store with `--no-delete` is open.**

The verifier now carries a sole pending upload to a store that takes guard copies, reads it there and lists it (`verification/refuges.py`). The upload then fails like any other
that has no room, and its bytes go. That costs one pass through Kestrel and a reading. With no such store it still waits for room. `test_a_pending_upload_ends_although_its_store_has_no_room_for_its_copy` shows it.

We see no fix for the second copy. A client can write its own path, so that cannot be listed. The store moves nothing safely, so another must be written. And its operator forbids deleting the first.
That holds for any upload that its client writes at that store. Writing it to another store, or through Kestrel, would leave one copy. Neither was tried.

A store that moves needs no room for a copy, and keeps each upload once. Tests: `test_an_upload_that_is_moved_needs_its_room_once_and_lies_once_where_nothing_is_deleted`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** Four files of 1 MB stayed pending at a store with 4.5 MB free and no known capacity.

**Cause:** A copy that found no room was tried again without end, and nothing was freed.

**Fix:** Such an upload fails with that reason and its bytes go at once. **What is left:** one that was already answered
`pending`, and is its file's only copy, is never deleted. It waits for room, or for an upload elsewhere, and shows as lost after
`verify.patience`.

**Why that stays:** With no room for a second copy at the store, such an upload can end in three ways. Its own bytes can be listed, in place or
renamed, but a PUT that is held open [goes on writing them](open-put-changes-verified-file.md), however long ago its token expired. They can be deleted,
but they are the only ones of a file that Kestrel has undertaken to finish. Or they can be copied to another store, which need not exist, and for
which nobody has asked or has quota. That was not tried. A true `capacity` prevents the wait, since an upload then has room for its copy from its start.

**Cost:** Files that 0.2 would have taken are refused. At a `--no-delete` store the client's path stays for good: the only other
way is to list a path that a client can still write.

**Test:** `tests/transfers/test_upload_troubles.py`,
`test_an_upload_with_no_room_for_its_copy_fails_and_goes_unless_it_is_pending`. It failed without the fix. The reproducing script asks
for all four files, which would need 5 MB. A copy that asks for a clear failure, nothing pending and the room back passes.
`test_unbooked_bytes.py` shows the wait, and the second copy at a `--no-delete` store, as expected failures.
