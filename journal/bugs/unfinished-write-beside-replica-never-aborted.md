# An unfinished multipart write is never found if an object has the same key

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** broken promise. **Promises:** s3.md ("A write that was begun and that no attempt knows shows in the dump, and is aborted as a dark file is deleted"), B10.

**Trigger:** Plain use. A site's own copy into the bucket broke off, and its repeat worked. The object is then registered. The store is audited three times (`audit.grace=2s`), and approved.

**Expected:** The old write is aborted, and the replica stays. **Got:** No dark file is shown, and the write keeps its parts. They take room, which the catalogue does not count, for as long as the replica is there.

**Runs:** 2 of 2, and once on three cells. **Control:** Under another key, the write is aborted.

**Cause:** `storage/s3/listings.py:59` drops each unfinished write whose key is also an object's. **Same mistake elsewhere:** None seen.

**A fix to try:** Handle such writes by their upload id: abort those that no attempt knows and that two dumps show, and leave the object. `abort_unless_made` says why that needs care. Or say in s3.md that they are left.

**Test.** `tests/known/field/unfinished-write-beside-replica-never-aborted.py`, which is expected to fail.
